"""Foretells the import by the half hour, from past readings and prices alone. No I/O.

A fleet draws what it usually does at that time of day, and more where the price is low against the hours
around. How much more, at each time of day, is fitted by ridge regression. So the plan opens nothing that the
ledger does not. journal/design/the-plan.md measures each constant, and the models that lost.
"""

from collections.abc import Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from hushgrid.market.events import SHED_MARGIN
from hushgrid.market.units import Floats, Index

SLOTS = 48
"""Half hours in a day."""
HISTORY_DAYS = 21
_HALF_LIFE_DAYS = 14
_NEIGHBOURS = (1, 3), (1, 7), (1, 17), (-2, 0), (-6, 0), (-16, 0)
"""The half hours that a price is held against: from so many later, up to but not including so many."""
_SOFTNESS = 0.1, 0.4  # of the spread of a day's prices
_LEAST_SPREAD = 20.0
_RIDGE = 3.0
_MISS_THAT_LASTS = 0.5
"""So much of the last day's mean miss is taken to go on, as weather does."""


class Fit:
    def __init__(self, import_kw: Floats, prices: Floats, shifts: Index | int = 0) -> None:
        """All are by half hour, past and to come, with NaN where unknown. Some of each must be known.

        `shifts` says by how many half hours the clocks had been put forward.
        """
        self._slots = (np.arange(len(prices)) + shifts) % SLOTS
        known = np.flatnonzero(~np.isnan(import_kw))
        self._prices = np.where(np.isnan(prices), self._usual(prices, ~np.isnan(prices)), prices)
        weights = np.zeros(len(prices))
        weights[known] = 0.5 ** ((known[-1] - known) / SLOTS / _HALF_LIFE_DAYS)
        features = _features(self._prices, self._slots)
        self._usual_kw = self._usual(import_kw, weights)
        self._usual_features = np.column_stack([self._usual(each, weights) for each in features.T])
        unusual, unusual_kw = (features - self._usual_features)[known], (import_kw - self._usual_kw)[known]
        weighed = unusual.T * weights[known]
        self._slopes = np.linalg.solve(
            weighed @ unusual + _RIDGE * np.eye(len(weighed)), weighed @ unusual_kw
        )
        misses_kw = unusual_kw - unusual @ self._slopes
        self._shift_kw = _MISS_THAT_LASTS * misses_kw[-SLOTS:].mean()
        self._past_kw = import_kw

    @property
    def usual_kw(self) -> Floats:
        """Returns the import of every half hour at the usual prices."""
        found: Floats = self._usual_kw + self._shift_kw
        return found

    def import_kw(self, premium: Floats | float = 0.0) -> Floats:
        """Returns it for every half hour, at prices that are higher by `premium`."""
        unusual_kw = (_features(self._prices + premium, self._slots) - self._usual_features) @ self._slopes
        found: Floats = np.minimum(self.usual_kw + unusual_kw, np.nanmax(self._past_kw))
        return found

    def could_shed_kw(self, planned_kw: Sequence[float] | Floats, premium: float) -> float:
        """Returns what an event could take off the plan of the last few half hours, in each of them.

        The import is taken to fall as far as it has where prices were that much higher than those around.
        A fleet that has notice does better, which leaves a margin for the weather.
        """
        is_in_the_event = np.arange(len(self._prices)) >= len(self._prices) - len(planned_kw)
        least_kw = np.maximum(self.import_kw(np.where(is_in_the_event, premium, 0.0))[is_in_the_event], 0.0)
        return max(float(np.min((1 - SHED_MARGIN) * np.array(planned_kw) - least_kw)), 0.0)

    def saving_an_hour(self, count: int) -> float:
        """Returns what following the prices has saved in an hour, on average over the last half hours.

        Only differences between days show that. What the fleet does every day is missed, so this is too low.
        """
        prices, moved_kw = (
            self._prices[-count:],
            (_features(self._prices, self._slots) @ self._slopes)[-count:],
        )
        return float(np.mean((prices.mean() - prices) * moved_kw)) / 1000

    def _usual(self, values: Floats, weights: np.ndarray) -> Floats:
        """Returns the mean of each one's time of day, or the mean of all where that has no weight."""
        totals = np.bincount(self._slots, np.where(weights > 0, values, 0.0) * weights, SLOTS)
        counts = np.bincount(self._slots, weights, SLOTS)
        overall = np.full(SLOTS, totals.sum() / counts.sum())
        usual: Floats = np.divide(totals, counts, out=overall, where=counts > 0)[self._slots]
        return usual


def _features(prices: Floats, slots: Index) -> Floats:
    """Each says how dear a half hour is against some neighbours. The first and last days repeat."""
    padded = np.concatenate([np.resize(prices, SLOTS), prices, np.resize(prices[-SLOTS:], SLOTS)])

    def around(start: int, stop: int) -> Floats:
        return sliding_window_view(padded, stop - start)[SLOTS + start :][: len(prices)]

    cheap, dear = np.quantile(around(-SLOTS // 2, SLOTS // 2), (0.1, 0.9), axis=1)
    spread = np.maximum(dear - cheap, _LEAST_SPREAD)[:, None]
    dearness = np.column_stack(
        [
            np.tanh((prices[:, None] - around(*neighbours)) / (softness * spread)).mean(axis=1)
            for neighbours in _NEIGHBOURS
            for softness in _SOFTNESS
        ]
    )
    turn = slots[:, None] * 2 * np.pi / SLOTS
    return np.hstack([dearness, dearness * np.sin(turn), dearness * np.cos(turn)])
