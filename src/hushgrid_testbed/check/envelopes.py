"""Clips homes' bids to their envelopes, by another method than the one that homes use.

It halves a range of prices until the two ends are neighbouring floats. A home's own price lies
between them, and each of its rows is the same share of the way from its power at one to that at the other.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid_testbed.check.central import Curves, way_along

_HALVINGS = 64


class Envelopes(NamedTuple):
    """By agent number, and infinite where there is none."""

    import_kw: Floats
    export_kw: Floats


def counted_rows(bids: Bids) -> Flags:
    return np.array([name.strip().lower() != "base" for name in bids.names], np.bool_)[bids.device]


def clip(bids: Bids, envelopes: Envelopes, floor: float, cap: float) -> Curves:
    """The same rows, in the same order."""
    curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
    counted = counted_rows(bids)

    def by_agent(row_kw: Floats) -> Floats:
        return np.bincount(bids.agent[counted], row_kw[counted], len(envelopes.import_kw)).astype(np.float64)

    most_kw = np.maximum(envelopes.import_kw, by_agent(curves.least_kw(cap)))
    least_kw = np.minimum(-envelopes.export_kw, by_agent(curves.most_kw(floor)))
    clipped = Curves(*(column.copy() for column in curves))
    rows = counted & (by_agent(curves.p_max_kw) > most_kw)[bids.agent]
    clipped.p_max_kw[rows], clipped.price_lo[rows] = _meeting(curves.select(rows), bids.agent[rows], most_kw)
    rows = counted & (by_agent(curves.p_min_kw) < least_kw)[bids.agent]
    clipped.p_min_kw[rows], clipped.price_hi[rows] = _meeting(curves.select(rows), bids.agent[rows], least_kw)
    np.minimum(clipped.p_min_kw, clipped.p_max_kw, out=clipped.p_min_kw)
    np.maximum(clipped.price_hi, clipped.price_lo, out=clipped.price_hi)
    return clipped


def _meeting(curves: Curves, agent: Index, level_kw: Floats) -> tuple[Floats, Floats]:
    """Each row's power at its home's own price, and that price brought within the row's own two."""
    p_max_kw, p_min_kw, price_lo, price_hi = curves
    agents, home = np.unique(agent, return_inverse=True)

    def power_kw(price: Floats) -> Floats:
        with np.errstate(all="ignore"):
            sloping_kw = p_max_kw - (p_max_kw - p_min_kw) * way_along(price, price_lo, price_hi)
        return np.where(price <= price_lo, p_max_kw, np.where(price >= price_hi, p_min_kw, sloping_kw))

    def excess_kw(row_kw: Floats) -> Floats:
        return (np.bincount(home, row_kw) - level_kw[agents])[home]

    last = np.full(len(agent), np.inf).view(np.int64)
    first = -last
    for _ in range(_HALVINGS):
        middle = (first >> 1) + (last >> 1) + (first & last & 1)
        is_over = excess_kw(power_kw(_nth_float(middle))) > 0
        first, last = np.where(is_over, middle, first), np.where(is_over, last, middle)
    low, high = _nth_float(first), _nth_float(last)
    past_steps_kw = np.where(low >= price_hi, p_min_kw, power_kw(low))
    is_past = excess_kw(past_steps_kw) > 0
    from_kw = np.where(is_past, past_steps_kw, power_kw(low))
    to_kw = np.where(is_past, power_kw(high), past_steps_kw)
    over_kw, fall_kw = excess_kw(from_kw), np.bincount(home, from_kw - to_kw)[home]
    share = np.divide(over_kw, fall_kw, out=np.zeros(len(agent)), where=fall_kw > 0)
    return from_kw + np.clip(share, 0, 1) * (to_kw - from_kw), np.clip(low, price_lo, price_hi)


def _nth_float(place: Ints) -> Floats:
    """Counting from zero, either way."""
    price: Floats = np.copysign(np.abs(place).view(np.float64), place)
    return price
