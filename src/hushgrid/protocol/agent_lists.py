"""A record's lists of agents: who was enrolled, who was left out, and who did not act on the record before.

The lists are divided into *leaves*. Every possible agent's number belongs to exactly one leaf, and each leaf
names its own numbers. So a leaf can be read with no directory, even by a host that has since changed cells.

A leaf is a MessagePack array of four lists: its numbers, and those of them that are enrolled, left out and
idle. Each list holds runs of consecutive numbers, as a gap and then a length.
"""

import bisect
import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Annotated, Self

import msgspec
import numpy as np

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol.merkle import MAX_LEAVES

Runs = Ints
"""The first number of each run, and then the number after its last. They ascend."""
Pairs = Sequence[Sequence[int]]
"""Runs as exports give them: the first and the last number of each."""

LEAF_AGENTS = MAX_AGENTS // MAX_LEAVES
_MOST_RUNS_OF_CELLS = 1024
_Steps = list[Annotated[int, msgspec.Meta(ge=0, le=MAX_AGENTS)]]
_LEAF = msgspec.msgpack.Decoder(tuple[_Steps, _Steps, _Steps, _Steps | None])
_NUMBERS_OF_A_LEAF = msgspec.msgpack.Decoder(tuple[_Steps, msgspec.Raw, msgspec.Raw, msgspec.Raw])


def runs_of(flags: Flags) -> Runs:
    return np.flatnonzero(np.diff(flags, prepend=False, append=False))


def runs_of_numbers(numbers: Index | Ints) -> Runs:
    """The numbers must all differ."""
    return np.setxor1d(numbers, numbers + 1, assume_unique=True).astype(np.int64)


def numbers_in(runs: Runs) -> Index:
    lengths = runs[1::2] - runs[::2]
    shifts = np.repeat(runs[1::2] - lengths.cumsum(), lengths)
    return np.asarray(shifts + np.arange(len(shifts)), np.int32)


def pairs_of(runs: Runs) -> Pairs:
    pairs: Pairs = (runs.reshape(-1, 2) - [0, 1]).tolist()
    return pairs


def runs_of_pairs(pairs: Pairs) -> Runs:
    return np.ravel(np.array(pairs, np.int64).reshape(-1, 2) + np.array([0, 1]))


def are_in(runs: Runs | Index, numbers: Index | Ints) -> Flags:
    return (runs.searchsorted(numbers, "right") & 1).astype(np.bool_)


@dataclass(frozen=True, eq=False)
class Division:
    """Which leaf each number belongs to, as pieces of consecutive numbers."""

    starts: Ints
    ends: Ints
    leaf: Ints
    """These three are by piece, in the order of their numbers."""
    leaves: int

    @classmethod
    def of(cls, leaf_of_agent: Index | Ints) -> Self:
        """Numbers beyond the last agent's go to its leaf."""
        return cls.of_pieces(np.arange(len(leaf_of_agent)), leaf_of_agent.astype(np.int64))

    @classmethod
    def of_pieces(cls, starts: Ints, leaf: Ints) -> Self:
        """Each piece reaches to the start of the next, and the first reaches back to 0."""
        is_new = np.diff(leaf, prepend=-1) != 0
        cuts = starts[is_new][1:]
        return cls(np.append(0, cuts), np.append(cuts, MAX_AGENTS), leaf[is_new], int(leaf.max()) + 1)

    @classmethod
    def by_number(cls, agents: int) -> Self:
        starts = np.arange(0, max(1, agents), LEAF_AGENTS)
        return cls(starts, np.append(starts[1:], MAX_AGENTS), np.arange(len(starts)), len(starts))

    @classmethod
    def from_runs(cls, runs: Ints, leaf: Ints, leaves: int) -> Self:
        """Takes the runs of all leaves, end to end, and the leaf of each. No two may overlap."""
        order = runs[::2].argsort()
        starts, ends = runs[::2][order], runs[1::2][order]
        if (starts[1:] < ends[:-1]).any():
            raise ValueError("two leaves have the same agent")
        return cls(starts, ends, leaf[order], leaves)

    @classmethod
    def from_leaves(cls, leaves: Sequence[bytes]) -> Self:
        """Reads only each leaf's own numbers."""
        bounds, leaf = _bounds([_NUMBERS_OF_A_LEAF.decode(each)[0] for each in leaves])
        return cls.from_runs(bounds, leaf[::2], len(leaves))

    @classmethod
    def from_pairs(cls, pairs_by_leaf: Sequence[Pairs]) -> Self:
        runs = runs_of_pairs([pair for pairs in pairs_by_leaf for pair in pairs])
        leaf = np.repeat(np.arange(len(pairs_by_leaf)), [len(pairs) for pairs in pairs_by_leaf])
        return cls.from_runs(runs, leaf, len(pairs_by_leaf))

    def pairs_by_leaf(self) -> list[Pairs]:
        pairs: list[list[list[int]]] = [[] for _ in range(self.leaves)]
        for start, end, leaf in zip(*self._pieces, strict=True):
            pairs[leaf].append([start, end - 1])
        return [*pairs]

    def leaf_of(self, agents: Index) -> int | None:
        """Returns the one leaf that has all of these agents, if there is one."""
        starts, ends, leaf = self._pieces
        found = set()
        for agent in agents.tolist():
            piece = bisect.bisect(starts, agent) - 1
            found.add(leaf[piece] if piece >= 0 and agent < ends[piece] else None)
        return found.pop() if len(found) == 1 else None

    @cached_property
    def _pieces(self) -> tuple[list[int], list[int], list[int]]:
        """Lists are ten times as fast as arrays for one agent, and a concentrator asks for every home."""
        return self.starts.tolist(), self.ends.tolist(), self.leaf.tolist()

    @property
    def has_every_number(self) -> bool:
        return np.array_equal(np.append(self.starts, MAX_AGENTS), np.append(0, self.ends))


def division_for(fleet: Fleet) -> Division:
    """Gives each cell a leaf, unless the cells' numbers are scattered.

    Naming the cell of every home that was dealt by lot would make a record 40 times as large.
    """
    by_cell = [fleet.cell(cell).runs[::2] for cell in fleet.cells]
    starts = np.concatenate(by_cell).astype(np.int64)
    if not 0 < len(starts) <= _MOST_RUNS_OF_CELLS + 1 or len(fleet.cells) > MAX_LEAVES:
        return Division.by_number(fleet.agents)
    order = starts.argsort()
    return Division.of_pieces(starts[order], np.repeat(fleet.cells, [*map(len, by_cell)])[order])


@dataclass(frozen=True, eq=False)
class AgentLists:
    """The lists of a whole record, or of the one leaf of an excerpt."""

    division: Division
    enrolled: Runs
    left_out: Runs
    not_acted: Runs | None
    """None if nobody knows who took part in the interval before."""

    @classmethod
    def of(cls, division: Division, enrolled: Flags, left_out: Flags, not_acted: Flags | None) -> Self:
        idle = None if not_acted is None else runs_of(not_acted)
        return cls(division, runs_of(enrolled), runs_of(left_out), idle)

    @classmethod
    def from_leaves(cls, leaves: Sequence[bytes]) -> Self:
        """Raises `ValueError` unless they are exactly as `leaves` would write them."""
        _, enrolled, left_out, not_acted = zip(*map(_LEAF.decode, leaves), strict=True)
        division = Division.from_leaves(leaves)
        lists = cls(
            division, _joined(enrolled), _joined(left_out), None if None in not_acted else _joined(not_acted)
        )
        if lists.leaves() != list(leaves):
            raise ValueError("a leaf lists an agent that is not its own, or is not in its canonical form")
        if not _lie_within(lists.left_out, lists.enrolled):
            raise ValueError("it leaves out an agent that is not enrolled")
        return lists

    def leaves(self) -> list[bytes]:
        unknown = [None] * self.division.leaves
        lists = np.array([0, MAX_AGENTS]), self.enrolled, self.left_out, self.not_acted
        by_leaf = (unknown if runs is None else _steps_by_leaf(runs, self.division) for runs in lists)
        return [msgspec.msgpack.encode(leaf) for leaf in zip(*by_leaf, strict=True)]

    @property
    def participants(self) -> Runs:
        return np.setxor1d(self.enrolled, self.left_out, assume_unique=True)

    @property
    def end(self) -> int:
        """The number after the highest agent in any list."""
        return max(int(runs.max(initial=0)) for runs in (self.enrolled, self.not_acted) if runs is not None)


def _steps_by_leaf(runs: Runs, division: Division) -> list[list[int]]:
    """Cuts the runs where one piece ends, and gives each leaf its gaps and lengths."""
    cuts = np.sort(np.concatenate([runs, division.starts, division.ends]), kind="stable")
    starts, ends = cuts[:-1], cuts[1:]
    is_run = (starts < ends) & are_in(runs, starts)
    starts, ends = starts[is_run], ends[is_run]
    piece = division.starts.searchsorted(starts, "right") - 1
    is_kept = starts < np.append(division.ends, 0)[piece]  # an excerpt's pieces leave gaps
    leaf = division.leaf[piece[is_kept]]
    order = leaf.argsort(kind="stable")
    bounds = np.column_stack([starts[is_kept][order], ends[is_kept][order]]).ravel()
    firsts = 2 * leaf[order].searchsorted(np.arange(division.leaves + 1))
    steps = np.diff(bounds, prepend=0)
    restarts = firsts[firsts < len(bounds)]
    steps[restarts] = bounds[restarts]
    listed = steps.tolist()
    return [listed[first:end] for first, end in itertools.pairwise(firsts.tolist())]


def _bounds(steps_by_leaf: Sequence[list[int]]) -> tuple[Ints, Ints]:
    """Returns the bounds of every leaf's runs, end to end, and the leaf of each."""
    counts = np.array([len(steps) for steps in steps_by_leaf])
    steps = np.fromiter(itertools.chain.from_iterable(steps_by_leaf), np.int64, counts.sum())
    totals = np.append(0, steps.cumsum())
    bounds = totals[1:] - np.repeat(totals[counts.cumsum() - counts], counts)
    is_first = np.zeros(len(steps) + 1, np.bool_)
    is_first[counts.cumsum() - counts] = True
    if (counts % 2).any() or bounds.max(initial=0) > MAX_AGENTS or not steps[~is_first[:-1]].all():
        raise ValueError("a leaf's list is not made of runs")
    return bounds, np.repeat(np.arange(len(counts)), counts)


def _joined(steps_by_leaf: Sequence[list[int]]) -> Runs:
    """A run that ends where another leaf's begins is joined to it."""
    bounds, times = np.unique(_bounds(steps_by_leaf)[0], return_counts=True)
    return bounds.compress(times % 2 == 1)


def _lie_within(runs: Runs, others: Runs) -> bool:
    after = others.searchsorted(runs[::2], "right")
    return bool((after % 2 == 1).all() and (runs[1::2] <= others[after]).all())
