"""How hosts behaved in the latest interval, and which are therefore *suspected* in the next."""

from collections.abc import Callable, Mapping

import numpy as np

from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.clearing import Clearing
from hushgrid.protocol.coordinator.delivery import Delivery
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.health import KEEPS_OTHERS_WAITING, Complaint
from hushgrid.protocol.coordinator.tuning import Tuning

_GUILTY_NAMED = 100


class Conduct:
    def __init__(self, delivery: Delivery, tuning: Tuning) -> None:
        self._delivery = delivery
        self._tuning = tuning
        self.complaints: dict[int, Complaint] = {}
        self.guilty: list[int] = []
        """Some of the agents that spoiled a total."""
        self._times_running: dict[int, int] = {}
        """For how many intervals there has been a complaint against each."""
        self._suspected: dict[int, Complaint] = {}

    def note(self, clearing: Clearing, restarted: Callable[[int], bool]) -> None:
        """A host that has restarted begins afresh, unless it lied."""
        offenders = clearing.roster.offenders
        complaints = clearing.complaints.items()
        before = {host: self._times_running[host] for host in self.complaints}
        self._times_running = {host: before.get(host, 0) + 1 for host in clearing.complaints}
        self.complaints = {
            host: why for host, why in complaints if host in offenders.complaints or not restarted(host)
        }
        self.guilty = np.flatnonzero(offenders.guilty)[:_GUILTY_NAMED].tolist()

    def forget(self, host: int) -> None:
        self.complaints.pop(host, None)

    def suspect(self) -> Mapping[int, Complaint]:
        """At a gate. It shrinks if a host then says that it runs freely."""
        self._suspected = {host: why for host, why in self.complaints.items() if self._likely_to_stall(host)}
        return self._suspected

    def reconsider(self, host: int) -> None:
        if host in self._suspected and not self._likely_to_stall(host):
            del self._suspected[host]

    def _likely_to_stall(self, host: int) -> bool:
        """A single silence proves nothing: it may have crashed, and its word since may be on its way."""
        standing = self._delivery.hosts.get(host)
        times = self._times_running.get(host, 0)
        return standing is not None and (
            (self.complaints.get(host) in KEEPS_OTHERS_WAITING and times % timeouts.FULL_TIMEOUT_EVERY > 0)
            or (standing.acted < standing.told and times > 1)
            or Timeouts.is_stall(standing.said.stall_s, self._tuning.silence_s)
        )
