"""From a device's own ratio to the fleet's totals, with no help but the record's public terms.

    total = mass / weight x (weight in play) + correction - seals

A device needs only the two columns that bracket the price, the canaries and the weight. Its ratio is sealed,
and says nothing until the record's terms take the seals off. They hold each canary's correction less its true
total, so a device's canaries come out as their own error. That bounds the error of its two totals, just as
the certificate does for the coordinator's. The auditor checks the terms, by their `receipts`.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.consensus.certificate import BOUND_FACTORS, Columns
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Ints

_WRAP = 2.0**64
_FLOAT_ERROR = 2.0**-50
_MOST_HIDDEN_ERROR = 2.0**34  # far above any of gossip's that is of use, and far below one seal


class OwnTotals(NamedTuple):
    """A row for each device."""

    at_prices_kw: Floats
    """At the lower price and at the higher."""
    bound_kw: Floats
    """Infinite if it holds no weight."""
    are_of_the_set: Flags
    """Whether its hidden canary shows that the ratio and the correction hold each participant once."""


def bracketing(columns: Columns, probes: Floats, price_lo: float, price_hi: float) -> list[int] | None:
    """The columns that a device needs. None if the prices are not on the ladder."""
    found = [np.flatnonzero(probes == price) for price in (price_lo, price_hi)]
    if not all(map(len, found)):
        return None
    return [
        int(found[0][0]),
        int(found[1][0]),
        *range(columns.hidden, columns.checksum),
        columns.open - 1,
    ]


def own_totals(ratios: Ints, terms: list[int]) -> OwnTotals:
    """`ratios` has the needed columns of each device's mass."""
    mass, weight = ratios[:, :-1], ratios[:, -1]
    corrections = np.array(terms[:-1], np.int64)
    # What the rest of the fleet holds. A tree's reader has all the weight, so that is none, and it is exact.
    others = (terms[-1] - weight) / np.maximum(weight, 1)
    elsewhere = mass * others[:, None]
    wrapped = np.clip(elsewhere - np.rint(elsewhere / _WRAP) * _WRAP, -_WRAP / 2, np.nextafter(_WRAP / 2, 0))
    totals = (mass + corrections + np.rint(wrapped).astype(np.int64)).astype(np.float64)
    errors = totals[:, 3:]
    rounding = np.abs(others) + _FLOAT_ERROR * np.abs(elsewhere).max(axis=1)
    bound = BOUND_FACTORS[errors.shape[1]] * np.sqrt((errors**2).mean(axis=1)) + rounding
    return OwnTotals(
        at_prices_kw=totals[:, :2] / UNITS_PER_KW,
        bound_kw=np.where(weight > 0, bound / UNITS_PER_KW, np.inf),
        are_of_the_set=np.abs(totals[:, 2]) <= np.minimum(bound, _MOST_HIDDEN_ERROR),
    )
