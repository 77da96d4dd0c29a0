"""Which concentrator runs each cell.

The index names a cell's concentrator and its standby. If neither is live, the cell goes to the live one with
the fewest hosts. One that has its most gets no more, so a cell sits out rather than swamp the survivors.

One that answers may yet be cut off from its brokers, or lie. So a cell can be *passed on* to the next in its
line, and stays there until it is *brought back*. The concentrators tell each new leader of such moves.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.world import Membership

OWN = -1
"""The number of the leader's own concentrator."""
_HOSTS_ANY_CAN_CARRY = 17_500  # with one more cell, a pass takes it about 6 s
_MOST_MOVES = 1 << 30  # that a leader believes: half of what orders can carry, so it has room for its own


def share_for_one(membership: Membership) -> float:
    """Returns the share of the hosts outside cell 0 that fills a concentrator: at least twice an even one."""
    return max(_HOSTS_ANY_CAN_CARRY / _hosts_in(membership.fleet), 2 / max(1, len(membership.concentrators)))


def _hosts_in(fleet: Fleet) -> int:
    return max(1, fleet.carrying_count - fleet.cell(0).carrying_count)


class Assignment:
    def __init__(self, membership: Membership, own_cells: Iterable[int]) -> None:
        self._membership = membership
        self.runners = dict.fromkeys(own_cells, OWN)
        """By cell: its concentrator, if it has one."""
        self.moves: Counter[int] = Counter()
        """By cell: how many places along its line it has been passed. They only rise."""
        self._passed: set[int] = set()
        """The cells that this leader has passed on. It knows better than anyone where they belong."""
        self._settled_for: object = None

    def learn_moves(self, number: int, moves: Mapping[int, int]) -> None:
        """Takes an earlier leader's. No concentrator's own word gives it a cell: others repeat true moves."""
        for cell in moves.keys() - self._passed:
            further = moves[cell] - self.moves[cell]
            is_news = cell in self._membership.fleet.cells and further > 0 and moves[cell] < _MOST_MOVES
            if is_news and self._usual(cell, further) != number:
                self._move(cell, further)

    def pass_on(self, cells: Iterable[int], live: Sequence[int]) -> list[int]:
        """Passes each to the next live concentrator in its line. Returns those for which there was one."""
        passed = []
        for cell in sorted(cells):
            others, places = {*live} - {self.runners.get(cell)}, range(len(self._membership.concentrators))
            further = next((n for n in places if self._usual(cell, n) in others), None)
            if further is not None and self._membership.fleet.cell(cell).agent_count:
                self._move(cell, further)
                passed.append(cell)
        self._passed.update(passed)
        return passed

    def bring_back(self, trusted: Collection[int]) -> list[int]:
        """Moves each cell that was passed on to the head of its line, if that is trusted. Returns them."""
        brought = []
        for cell in sorted(self.moves):
            further = -self.moves[cell] % max(1, len(self._membership.concentrators))
            if further and self._usual(cell, further) in trusted:
                self._move(cell, further)
                brought.append(cell)
        self._passed.update(brought)
        return brought

    def has_any_to_go_back(self, live: Collection[int]) -> bool:
        """Returns whether a cell is away from its usual concentrator, although that is live."""
        return any(runner != self._usual(cell) in live for cell, runner in self.runners.items())

    def update(self, live: Sequence[int], going_back: Collection[int]) -> list[int]:
        """Returns the cells that have changed hands. One leaves a live concentrator only by `going_back`."""
        fleet, before = self._membership.fleet, self.runners
        if self._settled_for == (facts := (fleet, live, going_back)):
            return []
        self._settled_for, usable = facts, {OWN, *live}
        most = round(share_for_one(self._membership) * _hosts_in(fleet))
        self.runners = {cell: runner for cell, runner in before.items() if runner in usable}
        sizes, loads = [fleet.cell(cell).carrying_count for cell in fleet.cells], Counter[int]()
        for cell, runner in self.runners.items():
            loads[runner] += sizes[cell]

        def give(cell: int, runner: int) -> None:
            if runner == OWN or loads[runner] < most:
                loads[self.runners.get(cell, OWN)] -= sizes[cell]
                loads[runner] += sizes[cell]
                self.runners[cell] = runner

        for cell in fleet.cells:
            if (cell in going_back or cell not in self.runners) and (usual := self._usual(cell)) in usable:
                give(cell, usual)
        for cell in sorted(fleet.cells - self.runners.keys()) if live else ():
            named = [each for each in self._named(cell) if each in usable and loads[each] < most]
            give(cell, min(named or live, key=loads.__getitem__))
        return [cell for cell in fleet.cells if self.runners.get(cell) != before.get(cell)]

    def _move(self, cell: int, further: int) -> None:
        self.moves[cell] += further
        self._settled_for = None

    def _named(self, cell: int) -> tuple[int, ...]:
        named = self._membership.fleet.cell_concentrators
        return named[cell] if cell < len(named) else ()

    def _usual(self, cell: int, further: int = 0) -> int:
        """A cell's line has the concentrators that the index names for it, and then all others in turn."""
        listed, named, place = self._membership.concentrators, self._named(cell), self.moves[cell] + further
        if not (cell and listed):
            return OWN
        place %= len(listed)
        if place < len(named):
            return named[place]
        others = [each for each in listed if each not in named] if named else listed
        return others[(cell - 1 + place) % len(others)]
