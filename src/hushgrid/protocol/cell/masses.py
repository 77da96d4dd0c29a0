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
        self._have_asked: set[int] = set()
        """Those that asked too soon. They are answered as it spreads, since their next ask may be lost."""
        self._pass_id: int | None = None

    def choose(self, pass_id: int, hosts: Iterable[int]) -> None:
        """Picks the few hosts that will add up that pass's masses, and pass them on."""
        listed = sorted(hosts)
        self._pass_id, self._have_asked = pass_id, set()
        self._first_to = [Peer("host", host) for host in listed[:: 1 + len(listed) // _HOSTS_GIVEN_THEM]]

    def spread(self) -> None:
        if self._first_to and self.masses and self.masses.pass_id == self._pass_id:
            self._context.send(self._first_to, self.masses)
            self._first_to = []
            self._send_their_sum(self.masses, sorted(self._have_asked))

    def answer(self, host: int, ask: m.AskMasses) -> None:
        """Until the neighbours have had their turn, it is too soon."""
        if self._first_to and self._pass_id == ask.pass_id:
            self._have_asked.add(host)
        elif self.masses and self.masses.pass_id == ask.pass_id:
            self._send_their_sum(self.masses, [host])

    def _send_their_sum(self, masses: m.Masses, hosts: list[int]) -> None:
        if hosts:
            whole = m.Masses(masses.pass_id, [Mass.sum(map(Mass.read, masses.cells)).to_bytes()])
            self._context.send([Peer("host", host) for host in hosts], whole)
