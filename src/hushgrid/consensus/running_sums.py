"""A message holds the running sum of all that its edge has carried, and a round number. The receiver
keeps the newest. Loss, duplication and reordering then can't create or destroy mass: they only leave some on
the edge.
"""

import numpy as np

from hushgrid.consensus.rows import EdgeRows, enter
from hushgrid.fleet.wiring import Side
from hushgrid.market.units import Index, Ints


class HeardSums:
    def __init__(self, side: Side, columns: int) -> None:
        self._local_index = side.local_index
        self.total = EdgeRows(len(side), columns)
        self.round = np.full(len(side), -1, np.int16)

    def hear(self, round_number: int, edges: Index, totals: Ints, mass: Ints) -> None:
        """Enter what is new, and add it to the receivers' `mass`."""
        newer = self.round[edges] < round_number
        if np.count_nonzero(newer) < len(edges):
            edges, totals = edges[newer], totals[newer]
        places = self.total.places(edges)
        enter(self.total.stored, places, totals, mass, self._local_index[edges])
        self.round[edges] = round_number
