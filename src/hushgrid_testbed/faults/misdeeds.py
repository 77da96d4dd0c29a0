"""Ways in which a home with valid keys can misbehave: an honest host, with what it sends altered.

None of them falsifies its power with a checksum to match, which only an inspection can catch.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from typing import Literal, get_args

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.faults.injection import Relay

Misdeed = Literal[
    "never_sends", "never_answers", "never_reports", "holds_up_the_rounds", "never_acknowledges",
    "spoils_every_edge", "spoils_one_link", "spoils_open_rounds", "spoils_and_hides", "false_masked_input",
    "false_answer", "false_report", "short_arrays", "claims_a_replay", "accuses_everyone", "false_hello",
    "cuts_itself_off", "false_repair", "false_canaries",
]  # fmt: skip
MISDEEDS: tuple[Misdeed, ...] = get_args(Misdeed)

Build = Callable[[World], Node]

_NOISE = 0x1234_5678_9ABC
_STUCK_AT_ROUND: dict[Misdeed | None, int] = {
    "never_sends": 0,
    "cuts_itself_off": 0,
    "holds_up_the_rounds": m.FIRST_OPEN_ROUND,
}
_SPOILED_PHASE: dict[Misdeed | None, str] = {
    "spoils_every_edge": "secret",
    "spoils_one_link": "secret",
    "spoils_and_hides": "secret",
    "false_repair": "secret",
    "false_canaries": "secret",
    "false_masked_input": "masked_input",
    "spoils_open_rounds": "open",
}
SPOILERS = {*_SPOILED_PHASE, "false_answer", "false_report"}
"""Those that can make a certificate fail."""


class Misbehaving(Relay):
    def __init__(self, world: World, misdeed: Misdeed | None, hits: Counter[str] | None = None) -> None:
        """`hits` counts, by misdeed, the messages that it has altered or dropped."""
        super().__init__(world)
        self._hits = Counter[str]() if hits is None else hits
        self.misdeed = misdeed
        """It may be changed while the host runs."""
        self._victim: tuple[int, Peer | None] = -1, None
        """A pass, and the first neighbour sent to in it."""

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            altered = self._alter(peer, message)
            if self.misdeed and altered is not message:
                self._hits[self.misdeed] += 1
            if altered is not None:
                self.world.send([peer], altered)

    def _alter(self, peer: Peer, message: m.Message) -> m.Message | None:
        """None drops it."""
        misdeed = self.misdeed
        match message:
            case m.Shares():
                return self._alter_shares(peer, message)
            case m.Present():
                return _altered_present(misdeed, message)
            case m.Report():
                return _altered_report(misdeed, message)
            case m.RecoveryReply() if misdeed == "false_answer":
                return replace(message, rows=[_spoiled(rows) for rows in message.rows])
            case m.RepairReply():
                return _altered_repair(misdeed, message)
            case m.Acted() if misdeed == "never_acknowledges":
                return None
            case m.Hello() if misdeed == "false_hello":
                interval = message.standing.next_interval
                return replace(message, pass_interval=interval, pass_number=m.MAX_PASSES, gate_closed_at=0.0)
        return message

    def _alter_shares(self, peer: Peer, shares: m.Shares) -> m.Shares | None:
        if self.misdeed in _STUCK_AT_ROUND and shares.round >= _STUCK_AT_ROUND[self.misdeed]:
            return None
        if shares.pass_id != self._victim[0]:
            self._victim = shares.pass_id, peer
        spared = self.misdeed == "spoils_one_link" and peer != self._victim[1]
        if _SPOILED_PHASE.get(self.misdeed) == shares.phase and not spared:
            return replace(shares, totals=_spoiled(shares.totals))
        return shares


def _altered_present(misdeed: Misdeed | None, present: m.Present) -> m.Message | None:
    match misdeed:
        case "never_sends" | "never_answers":
            return None
        case "claims_a_replay":
            return m.Refusal(present.pass_id, "replayed_announcement", 2**31 - 1)
        case "accuses_everyone" | "cuts_itself_off":
            return replace(present, heard=_zeros(present.heard))
    return present


def _altered_report(misdeed: Misdeed | None, report: m.Report) -> m.Message | None:
    match misdeed:
        case "never_reports":
            return None
        case "false_masked_input":  # so that its masked input is used
            return replace(report, alive=_zeros(report.alive))
        case "false_answer":  # so that it is asked for its mass
            return replace(report, holding=m.pack(np.ones(len(report.alive), np.bool_)))
        case "false_report":
            return replace(report, holding=_zeros(report.holding), heard=_zeros(report.heard))
        case "short_arrays":
            return replace(report, sent=report.sent[1:])
    return report


def _altered_repair(misdeed: Misdeed | None, reply: m.RepairReply) -> m.Message | None:
    match misdeed:
        case "spoils_and_hides":
            return None
        case "false_repair":
            return replace(reply, masked_inputs=_spoiled(reply.masked_inputs))
        case "false_canaries":  # as its neighbours heard them, so that no edge is in dispute
            return replace(reply, sent=_spoiled(reply.sent))
    return reply


def misbehaving(liar: Peer, misdeed: Misdeed) -> Callable[[Peer, World, Build], Node]:
    """For the simulator's `Setup.wrap`."""
    return lambda peer, world, build: build(Misbehaving(world, misdeed) if peer == liar else world)


def _spoiled(rows: memoryview) -> memoryview:
    return m.pack(m.view(rows, np.int64) + _NOISE)


def _zeros(data: memoryview) -> memoryview:
    return memoryview(bytes(len(data)))
