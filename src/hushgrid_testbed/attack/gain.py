"""An attack's gain: its hit rate less the baseline's on the same victims, with a bound clustered by home."""

import math
from dataclasses import astuple, dataclass
from typing import Literal

import numpy as np

from hushgrid.market.units import Flags, Ints

ALLOWED_GAIN = 0.01
ENOUGH_VICTIMS = 10_000
_ONE_SIDED_95 = 1.645
_BEYOND_LUCK = 4.0  # standard errors: a report has hundreds of rows


@dataclass(frozen=True)
class Tally:
    """Sums over homes, where a home has n trials and leads the baseline by d hits. Fleets' tallies add up."""

    homes: int = 0
    victims: int = 0
    hits: int = 0
    baseline_hits: int = 0
    sum_dd: float = 0.0
    sum_dn: float = 0.0
    sum_nn: float = 0.0

    @classmethod
    def of(cls, home: Ints, hit: Flags, baseline_hit: Flags) -> "Tally":
        n, d = np.bincount(home), np.bincount(home, hit.astype(np.float64) - baseline_hit)
        counts = np.count_nonzero(n), len(home), hit.sum(), baseline_hit.sum()
        return cls(*map(int, counts), float(d @ d), float(d @ n), float(n @ n))  # type: ignore[call-arg, arg-type]

    def __add__(self, other: "Tally") -> "Tally":
        return Tally(*(a + b for a, b in zip(astuple(self), astuple(other), strict=True)))

    @property
    def gain(self) -> float:
        return (self.hits - self.baseline_hits) / self.victims

    @property
    def upper_bound(self) -> float:
        """One-sided, 95%. Where attack and baseline never differ, the rule of three keeps it honest."""
        squares = self.sum_dd - 2 * self.gain * self.sum_dn + self.gain**2 * self.sum_nn
        error = math.sqrt(max(0.0, squares) * self.homes / max(1, self.homes - 1)) / self.victims
        return min(1.0, self.gain + max(_ONE_SIDED_95 * error, 3 / self.homes))

    @property
    def verdict(self) -> Literal["holds", "gains", "undecided"]:
        """Too few victims can leave the bound above one point without showing any gain."""
        if self.upper_bound <= ALLOWED_GAIN:
            return "holds"
        beyond_luck = self.hits - self.baseline_hits > _BEYOND_LUCK * math.sqrt(self.sum_dd)
        return "gains" if beyond_luck or self.homes >= ENOUGH_VICTIMS else "undecided"
