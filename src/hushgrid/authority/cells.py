"""Divides a fleet into cells, and its cells among the pairs of brokers, and numbers each cell's new agents.

A small fleet is one cell. In a larger one, cell 0 has the generators and the large hosts, and each other host
has a cell that was drawn by lot, so that nobody can choose to be beside a victim. So has a host with a
generator and too few homes to hide each other among all the generators, which are no cover. A host leaves
such a cell only for a new one, or for cell 0. The old cell stays on its pair, even if it is empty, and tells
any host that comes looking.

A record lists a cell's agents as runs of numbers. So an agent gets its number after its cell, from a block
that only this cell draws on, and a cell is split by a lot among whole runs.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from hushgrid.authority.members import UNNUMBERED, Members
from hushgrid.market.units import Flags, Index, Ints

CELLS_A_PAIR = 6
"""Of the usual size. One server must be able to hold all the hosts of its pair."""
LARGEST_CELL = 1.6  # times the usual size
MOST_CELLS_A_CHANGE = 32
"""Hosts that come together draw among so many cells, which are themselves drawn by lot. Each costs a roll, so
this bounds the work of a batch. Two such hosts share a cell as often as in a fleet of that many."""
_LARGE_HOST_AGENTS = 500
_HOMES_A_GENERATOR = 5  # then ten of a home's twelve neighbours are homes, even with no other host of them up
_BLOCKS_A_CELL = 10
_RUNS_A_CELL = 50


class Outline(NamedTuple):
    """All that is needed of a cell that does not change."""

    pair: int
    size: int
    generators: int


class Cells:
    """It opens only the cells that it changes, and cell 0."""

    def __init__(
        self,
        outlines: Sequence[Outline],
        open_cell: Callable[[int], Members],
        is_divided: bool,
        usual: int,
        lot: np.random.Generator,
    ) -> None:
        self.outlines = list(outlines)
        self.is_divided = is_divided
        self.changed: set[int] = set()
        self.grown: set[int] = set()
        """Those of the changed cells that have gained an agent."""
        self.arrivals: list[tuple[Index, int]] = []
        """Hosts, and the cell that they have come to, oldest first. Its reader empties it."""
        self._open_cell = open_cell
        self.opened: dict[int, Members] = {}
        self._usual = usual
        self._lot = lot

    def __len__(self) -> int:
        return len(self.outlines)

    def __getitem__(self, cell: int) -> Members:
        if cell not in self.opened:
            self.opened[cell] = self._open_cell(cell)
        return self.opened[cell]

    def __setitem__(self, cell: int, members: Members) -> None:
        if cell not in self.opened or members.agents is not self.opened[cell].agents:
            generators = np.count_nonzero(members.agents["generator"] & members.agents["active"])
            self.outlines[cell] = Outline(self.outlines[cell].pair, members.size, int(generators))
        self.opened[cell] = members
        self.changed.add(cell)

    def settle(self, newcomers: Members, pairs: Sequence[int], grown: Sequence[int] = ()) -> None:
        """Gives new hosts a cell, splits cells that have grown too large, and relieves pairs that are full.

        `pairs` may be given cells. Hosts of the `grown` cells have gained agents, and may belong in cell 0.
        """
        if not self.is_divided and self.outlines[0].size + newcomers.size <= LARGEST_CELL * self._usual:
            return self._add(0, newcomers)
        if not self.is_divided:
            self.is_divided = True
            self.changed.add(0)
        generators = sum(each.generators for each in self.outlines) + int(newcomers.agents["generator"].sum())
        for cell in filter(None, grown):
            self._add(0, self._take(cell, _are_central(self[cell], generators)))
        others, central = newcomers.parted(_are_central(newcomers, generators).astype(np.int64), 2)
        self._add(0, central)
        self._deal(self._take(0, ~_are_central(self[0], generators)) + others, pairs)
        for cell in range(1, len(self)):
            if self.outlines[cell].size > LARGEST_CELL * self._usual:
                self[cell], *rest = self._lots(self[cell])
                self._found(rest, pairs)
        self._relieve(pairs)

    def number_new_agents(self, first_unused: int, is_taken: Callable[[int], bool]) -> dict[int, range]:
        """Returns the numbers that each cell's have got. They are one run, and one cohort.

        A block is filled from its start, so if one of its numbers is free, then so are those after it.
        """
        block, given = max(1, self._usual // _BLOCKS_A_CELL), {}
        for cell in sorted(self.changed):
            agents = self[cell].agents
            old, new = np.split(agents["number"], [agents["number"].searchsorted(np.int32(UNNUMBERED))])
            if not len(new):
                continue
            first = int(old[-1]) + 1 if len(old) else 0
            if first != first_unused and (len(new) > -first % block or is_taken(first)):
                first = first_unused + -first_unused % block
            self.grown.add(cell)
            given[cell] = range(first, first + len(new))
            first_unused = max(first_unused, first + len(new))
            cohort = int(agents["cohort"][: len(old)].max(initial=-1)) + 1
            self[cell] = self[cell].with_agents(new, number=first + np.arange(len(new)), cohort=cohort)
        return given

    def overfull_pairs(self) -> list[int]:
        """Returns those that have more hosts than they should, for want of another pair."""
        return np.flatnonzero(self._loads(()) > CELLS_A_PAIR * self._usual).tolist()

    def _add(self, cell: int, members: Members) -> None:
        if len(members.hosts):
            self[cell] += members
            self.arrivals.append((members.hosts["number"], cell))

    def _take(self, cell: int, hosts: Flags) -> Members:
        staying, leaving = self[cell].parted(hosts.astype(np.int64), 2)
        if hosts.any():
            self[cell] = staying
        return leaving

    def _deal(self, members: Members, pairs: Sequence[int]) -> None:
        """So many as would fill a cell get cells of their own."""
        in_use = [cell for cell in range(1, len(self)) if self.outlines[cell].size]
        if not len(members.hosts):
            return
        if not in_use or len(members.hosts) >= self._usual:
            return self._found(self._lots(members), pairs)
        drawn = self._lot.permutation(in_use)[:MOST_CELLS_A_CHANGE]
        cells, group = np.unique(self._lot.choice(drawn, len(members.hosts)), return_inverse=True)
        for cell, own in zip(cells.tolist(), members.parted(group, len(cells)), strict=True):
            self._add(cell, own)

    def _lots(self, members: Members) -> list[Members]:
        """Parts them evenly into cells of about the usual size."""
        first = np.full(len(members.hosts), np.iinfo(np.int32).max)
        np.minimum.at(first, members.host_places, members.agents["number"])
        run = np.where(first < UNNUMBERED, first // max(1, self._usual // _RUNS_A_CELL), first)
        runs, run = np.unique(run, return_inverse=True)
        order = np.argsort(self._lot.permutation(len(runs))[run], kind="stable")
        count = max(1, round(members.size / self._usual))
        return members.parted(np.argsort(order) * count // len(order), count)

    def _found(self, new_cells: Sequence[Members], pairs: Sequence[int]) -> None:
        for members in new_cells:
            self.outlines.append(Outline(self._emptiest(pairs), 0, 0))
            self[len(self) - 1] = members
            self.arrivals.append((members.hosts["number"], len(self) - 1))

    def _relieve(self, pairs: Sequence[int]) -> None:
        most, loads, emptiest = CELLS_A_PAIR * self._usual, self._loads(pairs), self._emptiest(pairs)
        for cell in reversed(range(1, len(self))):
            pair, size, _ = self.outlines[cell]
            is_crowded = loads[pair] > most or (pair == 0 and len(pairs) > 1)
            if size and is_crowded and loads[emptiest] + size <= most:
                self._found([self._take(cell, np.ones(len(self[cell].hosts), np.bool_))], pairs)
                loads, emptiest = self._loads(pairs), self._emptiest(pairs)

    def _loads(self, pairs: Sequence[int]) -> Ints:
        pair, size, _ = zip(*self.outlines, strict=True)
        return np.bincount(pair, size, max(pairs, default=0) + 1).astype(np.int64)

    def _emptiest(self, pairs: Sequence[int]) -> int:
        """The first pair is left to cell 0, if there is another."""
        return min(pairs[1:], key=self._loads(pairs).item, default=0)


def _are_central(members: Members, generators: int) -> Flags:
    """Returns by host whether it belongs in cell 0, in a fleet of so many generators."""
    generating = members.count_by_host(members.agents["generator"])
    homes = members.count_by_host(~members.agents["generator"])
    are_too_few = (homes > 0) & (homes < _HOMES_A_GENERATOR * generators)
    return ((generating > 0) & ~are_too_few) | (homes + generating >= _LARGE_HOST_AGENTS)
