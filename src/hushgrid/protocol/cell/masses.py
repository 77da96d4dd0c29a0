"""Giving a cell's hosts the cells' sealed masses, once the record has gone out. See `device.own_ratio`."""

from collections.abc import Iterable

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.step import Context

_HOSTS_GIVEN_THEM = 8


class MassesToSpread:
    def __init__(self, context: Context) -> None:
        self.masses: m.Masses | None = None
        self._context = context
        self._first_to: list[Peer] = []
        self._pass_id: int | None = None

    def choose(self, pass_id: int, hosts: Iterable[int]) -> None:
        """Picks the few hosts that will add up that pass's masses, and pass them on."""
        listed = sorted(hosts)
        self._pass_id = pass_id
        self._first_to = [Peer("host", host) for host in listed[:: 1 + len(listed) // _HOSTS_GIVEN_THEM]]

    def spread(self) -> None:
        if self._first_to and self.masses and self.masses.pass_id == self._pass_id:
            self._context.send(self._first_to, self.masses)
            self._first_to = []

    def answer(self, host: int, ask: m.AskMasses) -> None:
        """Until the neighbours have had their turn, it is too soon."""
        if self.masses and self.masses.pass_id == ask.pass_id and not self._first_to:
            whole = Mass.sum(map(Mass.read, self.masses.cells))
            self._context.send([Peer("host", host)], m.Masses(ask.pass_id, [whole.to_bytes()]))
