"""Giving a cell's hosts the cells' sealed masses, once the record has gone out. See `device.own_ratio`.

Each home passes the ratio to its first out-neighbour, so homes stand in chains. The cell starts each chain,
and starts it again every few homes, so that a lost message leaves few to ask for theirs.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.step import Context

_HOSTS_THAT_ADD_UP = 8
_HOMES_IN_A_CHAIN = 8

Chains = Mapping[int, int | None]
"""By host: the one that it passes the ratio to."""


class MassesToSpread:
    def __init__(self, context: Context) -> None:
        self.masses: m.Masses | None = None
        self._context = context
        self._chains: Callable[[], Chains] | None = None
        """Until the masses have been spread."""
        self._have_asked: set[int] = set()
        """Those that asked too soon. They are answered as it spreads, since their next ask may be lost."""
        self._pass_id: int | None = None

    def expect(self, pass_id: int, chains: Callable[[], Chains]) -> None:
        """`chains` is called only when they are spread, so it can leave out the hosts that have died."""
        self._pass_id, self._chains, self._have_asked = pass_id, chains, set()

    def spread(self) -> None:
        if self._chains and self.masses and self.masses.pass_id == self._pass_id:
            heads, self._chains = [*heads_of(self._chains())], None
            self._context.send([Peer("host", host) for host in heads[:_HOSTS_THAT_ADD_UP]], self.masses)
            self._send_their_sum(self.masses, [*heads[_HOSTS_THAT_ADD_UP:], *sorted(self._have_asked)])

    def answer(self, host: int, ask: m.AskMasses) -> None:
        """Until the neighbours have had their turn, it is too soon."""
        if self._chains and self._pass_id == ask.pass_id:
            self._have_asked.add(host)
        elif self.masses and self.masses.pass_id == ask.pass_id:
            self._send_their_sum(self.masses, [host])

    def _send_their_sum(self, masses: m.Masses, hosts: list[int]) -> None:
        if hosts:
            whole = m.Masses(masses.pass_id, [_sum_of(*masses.cells)])
            self._context.send([Peer("host", host) for host in hosts], whole)


@lru_cache(maxsize=1)  # under overload every host asks for it
def _sum_of(*masses: bytes) -> bytes:
    return Mass.sum(map(Mass.read, masses)).to_bytes()


def heads_of(chains: Chains) -> Iterator[int]:
    """Yields hosts from which every other is fewer than `_HOMES_IN_A_CHAIN` steps away."""
    left = dict(chains)
    for first in [*sorted(left.keys() - left.values()), *sorted(left)]:
        host: int | None = first
        steps = 0
        while host is not None and host in left:
            if steps % _HOMES_IN_A_CHAIN == 0:
                yield host
            host, steps = left.pop(host), steps + 1
