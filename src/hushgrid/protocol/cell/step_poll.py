"""Asks the hosts of a cell's generators for their steps: see `protocol.steps`."""

from collections.abc import Set

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work


class StepPoll:
    def __init__(self, context: Context, request: m.AskSteps) -> None:
        self._context = context
        self._request = request
        self._awaited = set(request.hosts)
        self._answers: dict[int, m.Steps] = {}

    def hear(self, host: int, said: m.Steps) -> None:
        if host in self._awaited and said.interval == self._request.interval:
            self._awaited.remove(host)
            if said.setpoints_kw:
                self._answers[host] = said

    def run(self, connected: Set[int]) -> Work[m.CellSteps]:
        give_up_at, again = self._context.now() + self._request.wait_s, Resend()
        while (awaited := self._awaited & connected) and (now := self._context.now()) < give_up_at:
            if now >= again.due_at:
                again.sent(now)
                self._context.send([Peer("host", host) for host in sorted(awaited)], self._request)
            yield
        return m.CellSteps(self._answers)
