"""The leader's requests that a host has had in one pass, and its newest reply, in case that is lost."""

from collections.abc import Callable

from hushgrid.protocol import messages as m


class Replies:
    def __init__(self, announce: m.Announce, send: Callable[[m.Message], None]) -> None:
        self._pass_id = announce.pass_id
        self._send = send
        self._turns = [m.turn_of(announce)]
        self._reply: m.Reply | None = None

    @property
    def owing(self) -> bool:
        return self._reply is None

    def has(self, turn: m.Turn) -> bool:
        return turn in self._turns

    def owe(self, request: m.Request) -> None:
        self._turns.append(m.turn_of(request))
        self._reply = None

    def give(self, reply: m.Reply) -> None:
        self._reply = reply
        self.repeat(self._turns[-1])

    def repeat(self, turn: m.Turn) -> None:
        if self._reply is not None and turn == self._turns[-1]:
            self._send(self._reply)
            self._send(m.Progress(self._pass_id, turn, "answered"))

    def heartbeat(self, on_disk: bool, waiting_for: list[int]) -> None:
        if self.owing:
            self._send(
                m.Progress(self._pass_id, self._turns[-1], "on_disk" if on_disk else "working", waiting_for)
            )
        else:
            self._send(m.Progress(self._pass_id, self._turns[-1], "answered"))
