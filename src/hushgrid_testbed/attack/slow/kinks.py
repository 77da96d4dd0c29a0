"""Kinks: a device's thresholds bend the fleet's curve, and the bend is gone whenever its home is left out.

Three neighbouring prices of the grid, opened for one set, show the bend at the middle one. Few homes have a
threshold there, so each is a large part of it. The regression is linear, and can't use that.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.ndimage import median_filter

from hushgrid.market.units import Floats, Ints
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY
from hushgrid_testbed.attack.slow.watch import Curve

_NEARBY = 4  # sightings on each side
_SEASON = 61  # sightings over which the usual surprise is taken
_OUTLYING = 3.0  # times the usual surprise
_WORTH_A_LOOK = 2.5  # standard errors
_BEYOND_LUCK = 3.5
_SWEEPS = 4
_SMALLEST_BEND = 1e-6  # kW for each unit of price: above the totals' rounding
_LEAST_SURPRISE = 0.1


def slopes(curves: Sequence[Curve], grid: Floats) -> tuple[Floats, Floats]:
    """Prices at which bends were seen; and by price and victim, how steeply power falls just above it."""
    seen = _bends(curves, grid)
    cells = sorted(cell for cell, sightings in seen.items() if len(sightings) > 2 * _NEARBY)
    sizes, errors = np.zeros((2, len(cells), len(curves[0].present)))
    for row, cell in enumerate(cells):
        sizes[row], errors[row] = _lasting_bends(seen[cell])
    # A threshold between two prices of the grid bends the curve at both.
    shared = np.abs(errors[1:] + errors[:-1]) / np.sqrt(2) > _BEYOND_LUCK
    real = np.abs(errors) > _BEYOND_LUCK
    real[1:] |= shared
    real[:-1] |= shared
    rising = np.where(real, sizes, 0).cumsum(axis=0)
    return grid[cells], rising.max(axis=0, initial=0) - rising


def drops_kw(prices: Floats, falls: Floats, low: float, high: float) -> Floats:
    """By victim, between two prices."""
    drops: Floats = np.diff(np.clip(prices, low, high)) @ falls[:-1]
    return drops


def _bends(curves: Sequence[Curve], grid: Floats) -> dict[int, list[tuple[Curve, float]]]:
    """By cell of the grid, in order of time."""
    seen = defaultdict(list)
    for curve in curves:
        cells = np.searchsorted(grid, curve.prices)
        bends = np.diff(np.diff(curve.total_kw) / np.diff(curve.prices))
        for at in np.flatnonzero(cells[2:] - cells[:-2] == 2):
            seen[cells[at + 1]].append((curve, bends[at]))
    return seen


def _lasting_bends(sightings: list[tuple[Curve, float]]) -> tuple[Floats, Floats]:
    """By victim: how much bend is missing when it is, and by how many standard errors that is not luck.

    Homes that are found are put back into the totals, which brings out smaller ones.
    """
    curves, bends = zip(*sightings, strict=True)
    intervals = np.array([curve.interval for curve in curves])
    absent = ~np.array([curve.present for curve in curves])
    absent[:, absent.all(axis=0)] = False
    absences = absent.astype(np.float32)
    found = np.zeros(absent.shape[1], np.float32)
    for _ in range(_SWEEPS):
        missing = _missing(np.array(bends) + absences @ found, intervals)
        usual = np.maximum(median_filter(np.abs(missing), _SEASON, mode="mirror"), _SMALLEST_BEND)
        surprise = np.clip(missing / usual, -_OUTLYING, _OUTLYING)
        luck = np.sqrt(np.maximum(absent.sum(axis=0), 1)) * max(surprise.std(), _LEAST_SURPRISE)
        errors = (surprise - surprise.mean()).astype(np.float32) @ absences / luck
        size = np.zeros(len(found))
        for home in np.flatnonzero((np.abs(errors) > _WORTH_A_LOOK) | (found != 0)):
            own = missing[absent[:, home]] + found[home]
            size[home] = np.median(own)
            errors[home] = np.clip(own / usual[absent[:, home]], -_OUTLYING, _OUTLYING).sum() / luck[home]
        found = np.where(np.abs(errors) > _BEYOND_LUCK, size, 0).astype(np.float32)
    return size, errors


def _missing(bends: Floats, intervals: Ints) -> Floats:
    """What was expected less what was seen. The last hour is the guide, or other days if they do better."""
    by_hour = np.argsort(intervals % INTERVALS_A_DAY, kind="stable")
    from_other_days = np.empty_like(bends)
    from_other_days[by_hour] = _median_of_neighbours(bends[by_hour])
    guesses = _median_of_neighbours(bends), from_other_days
    return min((guess - bends for guess in guesses), key=lambda missing: float(np.median(np.abs(missing))))


def _median_of_neighbours(values: Floats) -> Floats:
    windows = sliding_window_view(np.pad(values, _NEARBY, mode="reflect"), 2 * _NEARBY + 1)
    medians: Floats = np.median(np.delete(windows, _NEARBY, axis=1), axis=1)
    return medians
