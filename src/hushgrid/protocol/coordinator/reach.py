"""How many agents a coordinator can reach.

A link that is up proves little: TCP takes seconds to notice a silent cut, and never notices a stalled host.
So a host that is in doubt is pinged, and stops counting if it does not answer.
"""

from collections.abc import Iterable

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership


class Reach:
    def __init__(self, context: Context, membership: Membership, connected: set[int]) -> None:
        self._context = context
        self._membership = membership
        self._connected = connected
        self._unanswered_since: dict[int, float] = {}
        self._pinged_at = context.now()

    @property
    def enrolled(self) -> int:
        return int(self._membership.fleet.host_sizes.sum())

    def agents(self) -> int:
        overdue_at = self._context.now() - timeouts.PING_ANSWER_S
        silent = {host for host, since in self._unanswered_since.items() if since <= overdue_at}
        return self.agents_on(self._connected - silent)

    def agents_on(self, hosts: Iterable[int]) -> int:
        sizes = self._membership.fleet.host_sizes
        return int(sizes[[host for host in hosts if host < len(sizes)]].sum())

    def check(self) -> None:
        """Ping every host. `agents` is exact once `PING_ANSWER_S` has passed."""
        for host in self._connected:
            self._unanswered_since.setdefault(host, self._context.now())
        self._ping()

    def heard(self, host: int) -> None:
        self._unanswered_since.pop(host, None)

    def tend(self) -> None:
        """A ping or its answer may have been lost."""
        if self._context.now() - self._pinged_at >= timeouts.PING_AGAIN_S:
            self._ping()

    def _ping(self) -> None:
        self._pinged_at = self._context.now()
        if hosts := self._connected & self._unanswered_since.keys():
            self._context.send([Peer("host", host) for host in sorted(hosts)], m.Ping())
