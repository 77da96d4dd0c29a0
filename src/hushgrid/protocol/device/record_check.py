"""A device's two checks of a fresh record.

1. Has the auditor countersigned it, and does it agree with itself and with the ladder that the device bid on?
If not, the device *holds*.
2. Do its totals agree with the device's own ratio? If not, the device *acts, and raises an alarm*. It can't
   tell a false record from a lying neighbour, and one lying home must not be able to halt the fleet.

These catch bugs and crude tampering. They don't stop an operator from moving the price, as any bidder can.
"""

import math

import numpy as np

from hushgrid.consensus.ratio import OwnTotals
from hushgrid.market.bracket import Bracket, bracket_at, bracket_between, prices_between
from hushgrid.market.connection import ends_kw, with_grid
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Limits, balance_tolerance_kw
from hushgrid.protocol.messages import Announce, Contradiction
from hushgrid.protocol.record import Record

_ALARM_MARGIN = 2.0
"""Times a device's own error bound, since hundreds of thousands of devices each take the same chance."""


def contradiction(record: Record, announce: Announce, limits: Limits) -> Contradiction | None:
    """`announce` is that of the record's pass."""
    claimed, bound_kw = record.bracket, record.bound_kw
    if claimed is None or bound_kw is None:
        return "no_bracket"
    if not (claimed.price_lo in announce.probes and claimed.price_hi in announce.probes):
        return "off_the_ladder"
    due = _bracket_due(with_grid(claimed, record.grid, limits), bound_kw, record.rounding_kw, limits)
    if due is None or (bound_kw and announce.consensus == "tree"):
        return "no_bracket"
    if not math.isclose(claimed.fill, due.fill, abs_tol=1e-12):
        return "wrong_fill"
    if not math.isclose(claimed.price, due.price, abs_tol=1e-12):
        return "wrong_price"
    scheduled_kw = record.homes_kw + sum(record.generators.values())
    if not abs(scheduled_kw - claimed.net_kw) <= balance_tolerance_kw(record.supply_kw):
        return "wrong_sums"
    if record.grid and not record.grid.gives(record.import_kw, record.over_limit_kw, due, limits):
        return "wrong_sums"
    return None


def own_prices(record: Record, own: OwnTotals, exact: bool, limits: Limits) -> tuple[Floats, Flags]:
    """Each device's own price, and whether its totals differ from the record's. A tree's is `exact`."""
    claimed = record.bracket
    assert claimed
    claimed_kw = np.array([claimed.total_lo_kw, claimed.total_hi_kw])
    own_doubt_kw = np.zeros_like(own.bound_kw) if exact else _ALARM_MARGIN * own.bound_kw
    doubt_kw = own_doubt_kw + (record.bound_kw or 0.0) + 1 / UNITS_PER_KW
    differs = (np.abs(own.at_prices_kw - claimed_kw) > doubt_kw[:, None]).any(axis=1)
    if exact:
        differs |= own.bound_kw > 0
    short_kw, long_kw = (own.at_prices_kw + ends_kw(record.grid, claimed, limits)).T
    span_kw = short_kw - long_kw
    fill = np.divide(short_kw, span_kw, out=np.full(len(span_kw), np.nan), where=span_kw > 0)
    beyond = claimed.price_lo + fill * (claimed.price_hi - claimed.price_lo)
    within = prices_between(claimed.price_lo, claimed.price_hi, np.clip(np.nan_to_num(fill), 0, 1), limits)
    doubt_kw += record.rounding_kw
    price = np.where((short_kw >= -doubt_kw) & (long_kw <= doubt_kw), within, beyond)
    can_tell = own.bound_kw <= np.maximum(span_kw, balance_tolerance_kw(record.supply_kw))
    return np.where(can_tell, price, np.nan), differs


def _bracket_due(claimed: Bracket, bound_kw: float, rounding_kw: float, limits: Limits) -> Bracket | None:
    """What the record's own prices and totals imply. Its error bound must leave no doubt of that."""
    short_kw, long_kw = claimed.total_lo_kw, claimed.total_hi_kw
    if claimed.price_lo == claimed.price_hi:
        balanced = 0 <= bound_kw <= rounding_kw and abs(short_kw) <= bound_kw + rounding_kw
        return bracket_at(claimed.price_lo, short_kw, limits) if balanced else None
    if not 0 <= bound_kw < min(short_kw, -long_kw):
        return None
    return bracket_between(claimed.price_lo, claimed.price_hi, short_kw, long_kw, limits)
