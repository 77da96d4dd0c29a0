"""Cover for a second exact total in one interval, as after a missed ladder or a dead generator or leader.

Two exact totals differ by the homes that are in only one. Shifting the probes does not hide that, because the
fleet's curve can be interpolated. So a retry that would differ by only a few *benches* some healthy homes,
and those few are lost in their sum. A small fleet can't spare enough. There a total is refused if it
would single out a few homes, and fewer than `min_homes`. A new leader learns from the hosts who
was in the total that its predecessor may have taken.
"""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags, Ints

_MAY_BENCH = 0.0025  # with those that sit out for want of cover, under the 0.5% that may be left out
_FEWEST_HIDDEN, _MOST_BENCHED = 10, 100


class Retries:
    def __init__(self, fleet: Fleet, inherited: bool) -> None:
        """`inherited` if an earlier leader ran passes, and so may have taken a total."""
        self._fleet, self._inherited = fleet, inherited
        self._totalled: list[Flags] = []
        self._bench: Ints = np.empty(0, np.int64)
        self.can_bench = self._refused = False
        self._protected = fleet.homes

    def inherit(self, rolls: dict[int, bytes]) -> None:
        """Hosts' parts of an earlier leader's exact roll call. Other hosts may or may not be in it."""
        fleet = self._fleet
        known = {host: roll for host, roll in rolls.items() if 0 < len(roll) == len(fleet.agents_of(host))}
        corroborated = len(known) >= min(2, len(fleet.carrying))  # or one could invent it
        for others_present in (False, True) if corroborated else ():
            present = np.full(fleet.agents, others_present)
            for host, roll in known.items():
                present[fleet.agents_of(host)] = np.frombuffer(roll, np.uint8) > 0
            self.totalled(present)

    def totalled(self, participants: Flags) -> None:
        self._totalled.append(participants & self._fleet.homes)

    def disregard(self, liars: Flags) -> None:
        """A home that may have spoiled a total gives up its cover, or it could get intervals refused."""
        self._protected = self._fleet.homes & ~liars

    def bench(self, answered: Flags, draw: int) -> Ints:
        """The homes to leave out of an exact pass. A new bench moves the price, so it is drawn sparingly."""
        homes = np.flatnonzero(answered & self._fleet.homes)
        count = min(int(_MAY_BENCH * len(homes)), _MOST_BENCHED, (len(homes) - self._fleet.fewest_homes) // 2)
        self.can_bench = count >= _FEWEST_HIDDEN
        playing = answered.copy()
        playing[self._bench] = False
        unknown_before, too_many = self._inherited and not len(self._bench), len(self._bench) > 1.1 * count
        if not self.can_bench:
            self._bench = self._bench[:0]
        elif self._refused or unknown_before or too_many or self._differs_by_fewer_than(count, playing):
            self._bench = np.random.default_rng(draw).choice(homes, count, replace=False)
        return self._bench

    def singles_out(self, participants: Flags) -> bool:
        """Whether an exact total over these would differ from an earlier one by too few homes."""
        fewest = _FEWEST_HIDDEN if self.can_bench else min(self._fleet.min_homes, _FEWEST_HIDDEN)
        self._refused = self._differs_by_fewer_than(fewest, participants)
        return self._refused

    def _differs_by_fewer_than(self, fewest: int, agents: Flags) -> bool:
        changes = (np.count_nonzero((agents != each) & self._protected) for each in self._totalled)
        return any(0 < changed < fewest for changed in changes)
