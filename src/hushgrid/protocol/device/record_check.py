"""A device's two checks of a fresh record.

1. Has the auditor countersigned it, and does it agree with itself and with the ladder that the device bid on?
   If not, the device *holds*. See `protocol.contradiction`.
2. Do its totals agree with the device's own ratio? If not, the device *acts, and raises an alarm*. It can't
   tell a false record from a lying neighbour, and one lying home must not be able to halt the fleet.

The auditor countersigns only totals that `consensus.receipts` bear out. The second check catches bugs.
"""

import numpy as np

from hushgrid.consensus.ratio import OwnTotals
from hushgrid.market.bracket import prices_between
from hushgrid.market.connection import ends_kw
from hushgrid.market.units import Flags, Floats, Limits, balance_tolerance_kw
from hushgrid.protocol.contradiction import excused_kw
from hushgrid.protocol.record import Record

_ALARM_MARGIN = 2.0
"""Times a device's own error bound, since hundreds of thousands of devices each take the same chance."""


def own_prices(record: Record, own: OwnTotals, exact: bool, limits: Limits) -> tuple[Floats, Flags]:
    """Each device's own price, and whether its totals differ from the record's. A tree's is `exact`."""
    claimed = record.bracket
    assert claimed
    claimed_kw = np.array([claimed.total_lo_kw, claimed.total_hi_kw])
    own_doubt_kw = np.zeros_like(own.bound_kw) if exact else _ALARM_MARGIN * own.bound_kw
    doubt_kw = own_doubt_kw + excused_kw(record)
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
    return np.where(can_tell & own.are_of_the_set, price, np.nan), differs
