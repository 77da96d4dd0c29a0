"""A host's link to the leader in one pass: which requests it has had, its newest reply, and its heartbeats.

It also notices when the host has stalled. A masked input that arrives after its device's eviction would
expose that device, so after a stall the host asks whether its roll call still stands, and sends none until it
does.
"""

import math

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Context


class LeaderLink:
    def __init__(self, context: Context, leader: Peer, announce: m.Announce) -> None:
        self._context = context
        self._leader = leader
        self._announce = announce
        self._turns = [m.turn_of(announce)]
        self._reply: m.Reply | None = None
        self.spoke_at = -math.inf
        self._stalls = 0
        self._stalls_excused = 0
        self._recheck_at = -math.inf

    @property
    def owing(self) -> bool:
        return self._reply is None

    def has(self, turn: m.Turn) -> bool:
        return turn in self._turns

    def owe(self, request: m.Request) -> None:
        self._turns.append(m.turn_of(request))
        self._reply = None
        self.spoke_at = self._context.now()

    def give(self, reply: m.Reply) -> None:
        self._reply = reply
        self.repeat(self._turns[-1])

    def repeat(self, turn: m.Turn) -> None:
        if self._reply is not None and turn == self._turns[-1]:
            self.send(self._reply)
            self.send(m.Progress(self._announce.pass_id, turn, "answered"))

    def heartbeat(self, on_disk: bool, waiting_for: list[int]) -> None:
        if not self.owing:
            self.send(m.Progress(self._announce.pass_id, self._turns[-1], "answered"))
        else:
            self.send(
                m.Progress(
                    self._announce.pass_id, self._turns[-1], "on_disk" if on_disk else "working", waiting_for
                )
            )

    def send(self, message: m.Message) -> None:
        if self.owing and self.is_stall(self._context.now() - self.spoke_at):
            self.note_stall()
        self.spoke_at = self._context.now()
        self._context.send([self._leader], message)

    def is_stall(self, seconds: float) -> bool:
        return seconds > timeouts.HEARTBEATS_IN_A_STALL * self._announce.heartbeat_s

    def note_stall(self) -> None:
        """It matters once the host has said that it is present, since the roll call may then be out."""
        if len(self._turns) > 1 or not self.owing:
            self._stalls += 1
            self._recheck_at = -math.inf

    def roll_stands(self) -> bool:
        """If that is in doubt, ask. The question may be lost, and so may its echo."""
        if self._stalls_excused < self._stalls and self._context.now() >= self._recheck_at:
            self._recheck_at = self._context.now() + self._announce.heartbeat_s
            self.send(m.Recheck(self._announce.pass_id, self._stalls))
        return self._stalls_excused == self._stalls

    def echoed(self, recheck: m.Recheck) -> None:
        if recheck.nonce == self._stalls:
            self._stalls_excused = self._stalls
