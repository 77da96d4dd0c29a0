"""When the leader does without a cell. Time for which a server was away counts against none.

So a cell's time starts again whenever the auditor is back, the leader wakes, a cell moves, or a cell says
that it is held up. The last two rest on a concentrator's word, and count only for as long as a cell's grace.

Nor does time count in which too few homes were in reach. When such an *outage* ends, the hosts that are still
missing get as long as any host needs to find its way back.
"""

import math

from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.resources import Resources
from hushgrid.protocol.coordinator.verdict import Gate


class Lateness:
    """Lasts for one interval."""

    def __init__(self, resources: Resources, cells: Cells, gate: Gate) -> None:
        self._resources = resources
        self._now = resources.context.now
        self._cells = cells
        self._deadline_at = gate.deadline_at
        self._first_asked_at = math.inf
        self._since = -math.inf
        self._grace_ends_at = -math.inf

    def begin_a_pass(self) -> None:
        self._since = now = self._now()
        self._first_asked_at = min(self._first_asked_at, now)
        self._grace_ends_at = now + timeouts.GRACE_SHARE * (self._deadline_at - now)

    def start_again(self) -> None:
        self._since = self._now()

    def tick(self) -> None:
        if self._now() < self._grace_ends_at and self._cells.held_up():
            self.start_again()

    def back_by(self) -> float:
        """Returns until when the hosts that an outage took are waited for."""
        outage_at = self._cells.outage_at
        way_back_s = self._resources.concentrator.route_to(0).way_back_s
        return outage_at + min(way_back_s, timeouts.longest_grace_s(self._deadline_at - outage_at))

    def late_at(self) -> float:
        resources, share = self._resources, timeouts.LATE_CELL_SHARE
        moved_at = min(self._cells.moved_at, self._grace_ends_at)
        since = max(self._since, moved_at, self._cells.woke_at, resources.auditor_for_terms.missed_at)
        usual_s = min(timeouts.LATE_CELL_S * resources.tuning.silence_s, share * (self._deadline_at - since))
        least_s = min(timeouts.LEAST_LATE_CELL_S, share * resources.timetable.deadline_s)
        return max(self._first_asked_at + least_s, since + usual_s)
