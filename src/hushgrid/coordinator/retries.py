"""Cover for a second exact total in one interval, as after a missed ladder or a dead generator or leader.

Two exact totals differ by the homes that are in only one. Shifting the probes does not hide that, because the
fleet's curve can be interpolated. So a retry *benches* some healthy homes, drawn afresh, and any home that
crashed in between is lost in their sum. A small fleet can't spare enough. There a total is refused if it
would single out a few homes, and fewer than `min_homes`. A new leader learns from the hosts who
was in the total that its predecessor may have taken.
"""

import numpy as np

from hushgrid.consensus.fleet import Fleet
from hushgrid.market.units import Flags, Ints

_MAY_BENCH = 0.0025  # with those that sit out for want of cover, under the 0.5% that may be left out
_FEWEST_HIDDEN, _MOST_BENCHED = 10, 100


class SinglesOut(Exception):
    """The total that is being settled must not be taken."""


class Retries:
    def __init__(self, fleet: Fleet, inherited: bool) -> None:
        """`inherited` if an earlier leader ran passes, and so may have taken a total."""
        self._fleet, self._inherited = fleet, inherited
        self._totalled: list[Flags] = []

    def inherit(self, rolls: dict[int, bytes]) -> None:
        """Hosts' parts of an earlier leader's exact roll call. Other hosts may or may not be in it."""
        fleet = self._fleet
        known = {host: roll for host, roll in rolls.items() if 0 < len(roll) == len(fleet.agents_of(host))}
        for others_present in (False, True) if known else ():
            present = np.full(fleet.agents, others_present)
            for host, roll in known.items():
                present[fleet.agents_of(host)] = np.frombuffer(roll, np.uint8) > 0
            self.totalled(present)

    def totalled(self, participants: Flags) -> None:
        self._totalled.append(participants & self._fleet.homes)

    def bench(self, answered: Flags, draw: int) -> Ints:
        """The homes to leave out of an exact pass."""
        if not (self._inherited or self._totalled):
            return np.empty(0, np.int64)
        homes = np.flatnonzero(answered & self._fleet.homes)
        count = min(int(_MAY_BENCH * len(homes)), _MOST_BENCHED, (len(homes) - self._fleet.min_homes) // 2)
        return np.random.default_rng(draw).choice(homes, count * (count >= _FEWEST_HIDDEN), replace=False)

    def singles_out(self, participants: Flags) -> bool:
        """Whether an exact total over these would differ from an earlier one by too few homes."""
        fewest = min(self._fleet.min_homes, _FEWEST_HIDDEN)
        changes = (np.count_nonzero((participants & self._fleet.homes) != each) for each in self._totalled)
        return any(0 < changed < fewest for changed in changes)
