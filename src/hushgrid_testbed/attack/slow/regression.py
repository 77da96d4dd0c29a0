"""Regression on the left-out list: the best linear estimate of each home from all the totals of a run.

Two totals vary together by the number of homes that they share, times how one home's power at those two
prices and times varies together, which the look-alikes show. Least squares with that covariance takes every
linear difference for what it is worth: between prices, between neighbouring intervals, and between days.

Most of a total is the wandering of homes that are in all of them. To cancel that takes several times more
look-alikes than rows, so it is cancelled only within *blocks*: the same hours of every day.
"""

from collections.abc import Sequence

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from hushgrid.market.units import Floats, Ints
from hushgrid_testbed.attack.slow.watch import Sighting

INTERVALS_A_DAY = 288

_LOOKALIKES_A_ROW = 4
_ROWS_AT_ONCE = 10_000
"""Bounds memory. A run with more is solved in parts, whose estimates are added."""
_DOUBTS = 1e-4, 3e-2
"""Shares of a row's variance that other rows are not trusted to explain. Jumpy bids need the larger."""
_LEAST_VARIANCE = 1e-9  # kW squared


def regress(sightings: Sequence[Sighting], lookalikes: int, targets_kw: Floats) -> Floats:
    """From the sample's targets to the victims', less their mean. By doubt, target and victim."""
    ordered = sorted(sightings, key=lambda sighting: sighting.interval % INTERVALS_A_DAY)
    part = _cut(ordered, _ROWS_AT_ONCE)
    centred_kw = targets_kw - targets_kw.mean(axis=1, keepdims=True)
    parts = ([ordered[at] for at in np.flatnonzero(part == number)] for number in np.unique(part))
    estimates_kw: Floats = np.sum([_estimate(each, lookalikes, centred_kw) for each in parts], axis=0)
    return estimates_kw


def _cut(sightings: list[Sighting], most_rows: int) -> Ints:
    """For each, the number of its piece. The pieces are about equal."""
    rows = np.cumsum([len(sighting.surprise_kw) for sighting in sightings])
    pieces = np.ceil(rows[-1] / max(1, most_rows)).astype(int)
    numbers: Ints = (rows - 1) * pieces // rows[-1]
    return numbers


def _estimate(sightings: list[Sighting], lookalikes: int, targets_kw: Floats) -> Floats:
    sample = targets_kw.shape[1]
    sample_kw = np.concatenate([sighting.sample_kw for sighting in sightings], dtype=np.float64)
    surprise_kw = np.concatenate([sighting.surprise_kw for sighting in sightings])
    rows = [len(sighting.surprise_kw) for sighting in sightings]
    sighting_of_row = np.repeat(np.arange(len(sightings)), rows)
    presence = np.array([sighting.present for sighting in sightings], np.float32)
    usual = presence.mean(axis=0)
    presence -= usual

    block = _cut(sightings, sample // _LOOKALIKES_A_ROW)
    always = float(usual @ usual) * (1 + len(usual) / lookalikes)  # whose mean is itself a little off
    shared = presence @ presence.T + (block[:, None] == block) * max(always, 1.0)
    covariance = sample_kw @ sample_kw.T
    variance = covariance.diagonal() + sample * _LEAST_VARIANCE
    noise = sample * np.repeat([sighting.noise_kw**2 for sighting in sightings], rows)
    for row, sighting in enumerate(sighting_of_row):
        covariance[row] *= shared[sighting, sighting_of_row]
    with_targets = sample_kw @ targets_kw.T
    del sample_kw

    estimates_kw = []
    for doubt in _DOUBTS:
        np.fill_diagonal(covariance, variance * (1 + doubt) * shared.diagonal()[sighting_of_row] + noise)
        weights = cho_solve(cho_factor(covariance), surprise_kw)
        by_sighting_kw = np.add.reduceat(weights[:, None] * with_targets, np.cumsum(rows) - rows)
        estimates_kw.append(by_sighting_kw.T.astype(np.float32) @ presence)
    centred_kw: Floats = estimates_kw - np.mean(estimates_kw, axis=2, keepdims=True)
    return centred_kw
