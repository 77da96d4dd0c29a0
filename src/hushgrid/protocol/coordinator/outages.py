"""What the leader knows of outages, which outlast an interval.

A cell that does not answer makes the interval stale. But if a deadline has passed so, and the cell has been
cut off from its hosts ever since, it is *in an outage*. Later intervals then go on without its homes.

While too few homes are in reach, no interval can clear. When that ends, the hosts that are still missing get
as long as any host needs to find its way back.
"""

import math
from collections.abc import Iterable, Mapping

from hushgrid.protocol import messages as m


class Outages:
    def __init__(self) -> None:
        self.too_few_at = -math.inf
        """When too few homes were last in reach for the market to clear, if no pass has had totals since."""
        self._missed: set[int] = set()
        """The cells that a deadline has found with no answer, and that have reached no host since."""

    def note_a_deadline(self, unanswered: Iterable[int]) -> None:
        self._missed.update(unanswered)

    def hear(self, cell: int, state: m.CellState) -> None:
        if state.has_heard_enough and not (state.unheard_s or state.is_cut_off):
            self._missed.discard(cell)

    def cells(self, states: Mapping[int, m.CellState], runners: Mapping[int, int]) -> set[int]:
        """Returns those that are in an outage. A cell that has just moved has yet to show that."""
        return {
            cell
            for cell in self._missed
            if cell not in runners or (cell in states and states[cell].is_cut_off)
        }

    def back_by(self, way_back_s: float, deadline_at: float) -> float:
        """Returns until when the hosts that an outage of the whole market took are waited for."""
        return self.too_few_at + min(way_back_s, (deadline_at - self.too_few_at) / 2)
