"""How hosts behaved in the latest interval, and which are therefore *suspected* in the next."""

from collections.abc import Callable, Set

import numpy as np

from hushgrid.protocol.coordinator.clearing import Clearing
from hushgrid.protocol.coordinator.delivery import Delivery
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.tuning import Tuning

_GUILTY_NAMED = 100
_KEEPS_OTHERS_WAITING: tuple[Complaint, ...] = ("overdue", "slow_to_send", "bids_or_disk_hang")


class Conduct:
    def __init__(self, delivery: Delivery, tuning: Tuning) -> None:
        self._delivery = delivery
        self._tuning = tuning
        self.complaints: dict[int, Complaint] = {}
        self.guilty: list[int] = []
        """Some of the agents that spoiled a total."""
        self._suspected: set[int] = set()

    def note(self, clearing: Clearing, restarted: Callable[[int], bool]) -> None:
        """A host that has restarted begins afresh, unless it lied."""
        offenders = clearing.roster.offenders
        complaints = clearing.complaints.items()
        self.complaints = {
            host: why for host, why in complaints if host in offenders.complaints or not restarted(host)
        }
        self.guilty = np.flatnonzero(offenders.guilty)[:_GUILTY_NAMED].tolist()

    def forget(self, host: int) -> None:
        self.complaints.pop(host, None)

    def suspect(self) -> Set[int]:
        """At a gate. The set shrinks if a host then says that it runs freely."""
        self._suspected = {host for host in self.complaints if self._likely_to_stall(host)}
        return self._suspected

    def reconsider(self, host: int) -> None:
        if host in self._suspected and not self._likely_to_stall(host):
            self._suspected.discard(host)

    def _likely_to_stall(self, host: int) -> bool:
        standing = self._delivery.hosts.get(host)
        return standing is not None and (
            self.complaints.get(host) in _KEEPS_OTHERS_WAITING
            or standing.acted < standing.told
            or Timeouts.is_stall(standing.said.stall_s, self._tuning.silence_s)
        )
