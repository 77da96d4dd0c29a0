"""Dividing a fleet into cells, and its cells among the pairs of brokers. The enrolment authority does this.

A small fleet is one cell. In a larger one, cell 0 has the generators and the large hosts, and each other host
has a cell that was drawn by lot, so that nobody can choose to be beside a victim. So has a host with a
generator and too few homes to hide each other among all the generators, which are no cover. A host leaves
such a cell only for a new one, or for cell 0. The old cell stays on its pair, even if it is empty, and tells
any host that comes looking.
"""

from dataclasses import replace

import numpy as np

from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.market.units import Flags, Index, Ints

CELLS_A_PAIR = 6
"""Of the usual size. One server must be able to hold all the hosts of its pair."""
LARGEST_CELL = 1.6  # times the usual size
_LARGE_HOST_AGENTS = 500
_HOMES_A_GENERATOR = 5  # then ten of a home's twelve neighbours are homes, even with no other host of them up


def divide(directory: FlatDirectory, lot: np.random.Generator) -> FlatDirectory:
    """Gives new hosts a cell, splits cells that have grown too large, and relieves pairs that are full."""
    fleet = directory.fleet
    is_small = len(fleet.carrying) <= LARGEST_CELL * directory.cell_hosts
    if fleet.host_cell is None and (is_small or fleet.links is not None):
        return directory
    generating = np.bincount(fleet.host[fleet.generator], minlength=fleet.hosts) > 0
    homes = np.bincount(fleet.host[~fleet.generator], minlength=fleet.hosts)
    are_too_few = (homes > 0) & (homes < _HOMES_A_GENERATOR * fleet.generator.sum())
    cells = _Cells(directory, lot)
    cells.place(central=(generating & ~are_too_few) | (fleet.ever_on_host >= _LARGE_HOST_AGENTS))
    cells.split()
    cells.relieve_pairs()
    versions = fleet.cell_versions + (0,) * (len(cells.pairs) - len(fleet.cell_versions))
    fleet = replace(fleet, host_cell=cells.of_host, cell_versions=versions)
    return replace(directory, fleet=fleet, cell_pairs=tuple(cells.pairs))


def overfull_pairs(directory: FlatDirectory) -> list[int]:
    """Those that have more hosts than they should, for want of another pair."""
    loads = _Cells(directory, np.random.default_rng()).loads()
    return np.flatnonzero(loads > CELLS_A_PAIR * directory.cell_hosts).tolist()


class _Cells:
    def __init__(self, directory: FlatDirectory, lot: np.random.Generator) -> None:
        fleet = directory.fleet
        self.of_host: Index = np.zeros(fleet.hosts, np.int32)
        if fleet.host_cell is not None:
            self.of_host[:] = fleet.host_cell
        self.pairs = list(directory.cell_pairs or [0])
        self._counts = fleet.host_sizes > 0
        self._pair_count = max(1, len(directory.brokers))
        self._usual = directory.cell_hosts
        self._lot = lot

    def sizes(self) -> Ints:
        return np.bincount(self.of_host[self._counts], minlength=len(self.pairs))

    def loads(self) -> Ints:
        return np.bincount(self.pairs, self.sizes(), self._pair_count).astype(np.int64)

    def place(self, central: Flags) -> None:
        """So many newcomers as would fill a cell get cells of their own."""
        self.of_host[central] = 0
        newcomers = np.flatnonzero((self.of_host == 0) & ~central)
        in_use = np.flatnonzero(self.sizes()[1:]) + 1
        if len(in_use) and len(newcomers) < self._usual:
            self.of_host[newcomers] = self._lot.choice(in_use, len(newcomers))
        elif len(newcomers):
            self._found(self._lots(newcomers))

    def split(self) -> None:
        for cell in np.flatnonzero(self.sizes()[1:] > LARGEST_CELL * self._usual) + 1:
            self._found(self._lots(np.flatnonzero(self.of_host == cell))[1:])

    def relieve_pairs(self) -> None:
        most = CELLS_A_PAIR * self._usual
        for cell in reversed(range(1, len(self.pairs))):
            loads, size = self.loads(), self.sizes()[cell]
            is_crowded = loads[self.pairs[cell]] > most or (self.pairs[cell] == 0 and self._pair_count > 1)
            if size and is_crowded and loads[self._emptiest_pair()] + size <= most:
                self._found([np.flatnonzero(self.of_host == cell)])

    def _lots(self, hosts: Ints) -> list[Ints]:
        count = max(1, round(int(self._counts[hosts].sum()) / self._usual))
        return np.array_split(self._lot.permutation(hosts), count)

    def _found(self, new_cells: list[Ints]) -> None:
        self.of_host[np.concatenate(new_cells)] = 0  # which is on a pair that gets none of them
        for hosts in new_cells:
            self.pairs.append(self._emptiest_pair())
            self.of_host[hosts] = len(self.pairs) - 1

    def _emptiest_pair(self) -> int:
        """The first is left to cell 0, if there is another."""
        return 1 + int(self.loads()[1:].argmin()) if self._pair_count > 1 else 0
