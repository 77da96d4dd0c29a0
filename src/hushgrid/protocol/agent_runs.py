"""Sets of agents as runs of numbers. The work goes by the runs, so a leader needs no array by agent."""

import zlib
from collections.abc import Callable, Iterable
from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.fleet.fleet import Fleet, runs_of_ascending
from hushgrid.market.units import Flags, Index
from hushgrid.protocol.agent_lists import Runs, are_in, runs_of
from hushgrid.protocol.record import unpack_flags

NOBODY: Runs = np.empty(0, np.int64)
_enrolled: WeakKeyDictionary[Fleet, Runs] = WeakKeyDictionary()


def joined(sets: Iterable[Runs | Index]) -> Runs:
    """Returns the agents that are in an odd number of the sets. For sets that are apart, that is all."""
    bounds, times = np.unique(np.concatenate([NOBODY, *sets]), return_counts=True)
    return bounds.compress(times % 2 == 1)


def union(sets: Iterable[Runs]) -> Runs:
    runs = np.concatenate([NOBODY, *sets])
    starts, ends = np.sort(runs[::2]), np.sort(runs[1::2])
    is_first = starts > np.append(-1, ends)[:-1]
    return np.column_stack([starts[is_first], ends[np.roll(is_first, -1)]]).ravel()


def where(is_in: Callable[..., Flags], *sets: Runs | Index) -> Runs:
    """Returns the agents for which `is_in` holds. It is told whether they are in each of the sets."""
    bounds = np.sort(np.concatenate([NOBODY, *sets]), kind="stable")
    return bounds[np.diff(is_in(*(are_in(each, bounds) for each in sets)), prepend=False)]


def without(runs: Runs, others: Runs | Index) -> Runs:
    return where(lambda is_in, is_out: is_in & ~is_out, runs, others)


def count(runs: Runs) -> int:
    return int(runs[1::2].sum() - runs[::2].sum())


def count_homes(runs: Runs, fleet: Fleet) -> int:
    return count(runs) - int(are_in(runs, fleet.generator_numbers).sum())


def of_cells(cells: Iterable[tuple[Fleet, Flags]]) -> Runs:
    """Takes flags by each cell's own agents."""
    numbers = np.concatenate([np.empty(0, np.int32), *(cell.agent_numbers[flags] for cell, flags in cells)])
    return joined([runs_of_ascending(numbers).astype(np.int64)])


def enrolled_in(fleet: Fleet) -> Runs:
    """Returns the active agents of a cell, or of a whole fleet. A cell that has not changed costs nothing."""
    if fleet not in _enrolled:
        if fleet.host_cell is None:
            _enrolled[fleet] = of_cells([(fleet, fleet.active)])
        else:
            _enrolled[fleet] = joined(enrolled_in(fleet.cell(cell)) for cell in fleet.cells)
    return _enrolled[fleet]


def pack(runs: Runs) -> bytes:
    """Returns a bitmap that `record.unpack_flags` reads."""
    if not len(runs):
        return b""
    flags = np.resize([False, True], len(runs)).repeat(np.diff(runs, prepend=0))
    return zlib.compress(np.packbits(flags).tobytes(), 1)


def unpack(packed: bytes, fleet: Fleet) -> Runs:
    return runs_of(unpack_flags(packed, fleet.agents))
