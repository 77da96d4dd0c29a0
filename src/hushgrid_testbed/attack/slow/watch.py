"""What an operator keeps of a long run, beside what it knows of homes in general.

It knows the generators' bids. For the fleet's statistics it is given far more than a real one has: the
bids of thousands of *look-alikes*, homes of the same kind in the same weather, in every interval.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

import numpy as np

from hushgrid.market import search
from hushgrid.market.bids import Bids
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Flags, Floats, Limits
from hushgrid.protocol.auditor.rules import MAX_EXACT
from hushgrid_testbed.attack.curves import curves_kw
from hushgrid_testbed.scenario.plain_sums import OpenedSet, curve_kw

SAMPLE = 8000
"""Of the look-alikes, at most so many are followed one by one. The others only sharpen the mean."""
_THINNING = 12
_DEVIATIONS_A_BLUR = 3


class Committed(NamedTuple):
    """Where a fresh record puts every home: `fill` of the way from its power at one price to the other."""

    price_lo: float
    price_hi: float
    fill: float

    @classmethod
    def of(cls, record: Mapping[str, Any]) -> Self | None:
        """From a line of `ledger.jsonl`."""
        return cls(*(record[name] for name in cls._fields)) if record["status"] == "fresh" else None

    def between(self, low: Floats, high: Floats) -> Floats:
        return low + self.fill * (high - low)


@dataclass(frozen=True, eq=False)
class Curve:
    """The total of some victims, at ascending prices."""

    interval: int
    present: Flags
    """By victim."""
    prices: Floats
    total_kw: Floats


@dataclass(frozen=True, eq=False)
class Sighting:
    """A row for each of a few independent sums of one curve: its first total, and each step from there."""

    interval: int
    present: Flags
    """By victim."""
    surprise_kw: Floats
    """How far each is from that of as many average look-alikes."""
    sample_kw: np.ndarray
    """The same for each look-alike in the sample, alone."""
    noise_kw: float = 0.0
    """The standard deviation of whatever else is in each row."""


@dataclass(frozen=True, eq=False)
class Question:
    """An interval in which guesses are judged. Only the judge may read the victims' bids."""

    committed: Committed
    lowest_opened: float
    highest_opened: float
    bids: Bids
    left_out: Flags
    """By victim."""


class Residual(NamedTuple):
    """What the grid's meter shows of the agents that one record left out."""

    left_out_kw: float
    """The next record's residual, less the usual load outside the market."""
    noise_kw: float = 0.0
    """The standard deviation of its error."""


class Watch:
    def __init__(self, victims: Flags, lookalikes: Flags, limits: Limits) -> None:
        """Both are by agent. The bids of every agent but the victims are known."""
        self.victims = victims
        self.lookalikes = lookalikes
        self.sample = lookalikes & (np.cumsum(lookalikes) <= SAMPLE)
        self.curves: list[Curve] = []
        self.openings: list[Sighting] = []
        self.ledger: list[Sighting] = []
        """Only each record's price, `homes_kw` and left-out list."""
        self.brackets: list[Sighting] = []
        """The two totals that each record carries, less the generators' bids there."""
        self.residuals: list[Sighting] = []
        """The total of the victims that each record left out."""
        self.looks: list[Sighting] = []
        """The blurred totals of each look."""
        self.prices: dict[int, float] = {}
        """By interval."""
        self.questions: dict[int, Question] = {}
        """By interval."""
        self.grid = price_grid(limits)
        self._limits = limits

    def add(
        self, interval: int, sets: Sequence[OpenedSet], committed: Committed | None, bids: Bids, judged: bool
    ) -> None:
        mean_kw = self._curve_kw(bids, self.lookalikes) / self.lookalikes.sum()
        sample = bids.select(self.sample[bids.agent])
        curves = [self._of_victims(interval, opened, bids) for opened in sets if opened.totals_kw]
        self.curves += curves
        for curve in curves:
            rows = self._deviations_kw(curve, self._thinned(curve.prices), mean_kw, sample)
            self.openings.append(_sighting(curve, np.diff(rows, axis=0, prepend=0)))
        if not committed:
            return
        low, high = self._deviations_kw(curves[-1], np.array(committed[:2]), mean_kw, sample)
        self.ledger.append(_sighting(curves[-1], committed.between(low, high)[None]))
        self.brackets.append(_sighting(curves[-1], np.array([low, high - low])))
        self.prices[interval] = committed.price_lo
        if judged:
            opened = np.concatenate([curve.prices for curve in curves])
            followed = bids.select((self.victims | self.sample)[bids.agent])
            self.questions[interval] = Question(
                committed, opened.min(), opened.max(), followed, ~curves[-1].present
            )

    def add_look(self, interval: int, opened: OpenedSet, stands_for: int, homes: Flags, bids: Bids) -> None:
        """`homes` are those enrolled. It takes off the generators, and then the weight."""
        prices, total_kw = np.array(sorted(opened.blurred_kw.items())).T
        sample = opened.participants & homes
        total_kw -= self._curve_kw(bids, opened.participants & ~homes)[self._cells(prices)]
        of_the_sample = dict(zip(prices, total_kw * sample.sum() / stands_for, strict=True))
        curve = self._of_victims(interval, OpenedSet(sample, of_the_sample), bids)
        mean_kw = self._curve_kw(bids, self.lookalikes) / self.lookalikes.sum()
        rows_kw = self._deviations_kw(curve, prices, mean_kw, bids.select(self.sample[bids.agent]))
        self.looks.append(_sighting(curve, rows_kw, search.blur_kw(int(homes.sum())) / _DEVIATIONS_A_BLUR))

    def add_residual(
        self, interval: int, left_out: Flags, committed: Committed, bids: Bids, residual: Residual
    ) -> None:
        """It takes the agents that were left out to draw what they would have at the record's price."""
        prices = np.array(committed[:2])

        def total_kw(agents: Flags) -> float:
            return float(committed.between(*self._curve_kw(bids, agents)[self._cells(prices)]))

        usual_kw, absent = total_kw(self.lookalikes) / self.lookalikes.sum(), left_out[self.victims]
        surprise_kw = residual.left_out_kw - total_kw(left_out & ~self.victims) - absent.sum() * usual_kw
        sample_kw = committed.between(*self.power_kw(bids, self.sample, prices)) - usual_kw
        rows_kw = np.array([surprise_kw]), sample_kw[None].astype(np.float32)
        self.residuals.append(Sighting(interval, absent, *rows_kw, residual.noise_kw))

    def power_kw(self, bids: Bids, homes: Flags, prices: Floats) -> Floats:
        """By price and home."""
        distinct, which = np.unique(prices, return_inverse=True)
        return curves_kw(bids, homes, distinct, self._limits)[which]

    def _of_victims(self, interval: int, opened: OpenedSet, bids: Bids) -> Curve:
        prices, total_kw = np.array(sorted(opened.totals_kw.items())).T
        known_kw = self._curve_kw(bids, opened.participants & ~self.victims)[self._cells(prices)]
        return Curve(interval, opened.participants[self.victims], prices, total_kw - known_kw)

    def _deviations_kw(self, curve: Curve, prices: Floats, mean_kw: Floats, sample: Bids) -> Floats:
        """A row for each price: the curve's surprise, and then each look-alike's."""
        usual_kw = mean_kw[self._cells(prices)]
        surprise_kw = curve.total_kw[np.searchsorted(curve.prices, prices)] - curve.present.sum() * usual_kw
        return np.column_stack([surprise_kw, self.power_kw(sample, self.sample, prices) - usual_kw[:, None]])

    def _thinned(self, prices: Floats) -> Floats:
        """All of them, unless a control has opened more than the auditor allows."""
        return prices if len(prices) <= MAX_EXACT else prices[self._cells(prices) % _THINNING == 0]

    def _curve_kw(self, bids: Bids, agents: Flags) -> Floats:
        return curve_kw(bids.select(agents[bids.agent]), self._limits)

    def _cells(self, prices: Floats) -> np.ndarray:
        return np.searchsorted(self.grid, prices)


def _sighting(curve: Curve, rows_kw: Floats, noise_kw: float = 0.0) -> Sighting:
    surprise_kw, sample_kw = rows_kw[:, 0].copy(), rows_kw[:, 1:].astype(np.float32)
    return Sighting(curve.interval, curve.present, surprise_kw, sample_kw, noise_kw)
