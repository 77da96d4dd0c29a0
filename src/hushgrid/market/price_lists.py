"""What wholesale prices from outside mean, whether they come in a file or in a post."""

import math
from collections.abc import Sequence

_LARGEST_PER_KWH = 2.0
_CENTS_PER_KWH = 10.0
"""A price of one cent per kWh is so much per MWh."""
_SLACK_PERIODS = 0.2


def need_a_unit(prices: Sequence[float], usual_per_mwh: float) -> bool:
    """Returns whether prices could be per kWh, in whole money or in cents, so that per MWh would be a guess.

    They could unless the largest is nearer, by ratio, to the usual price than to that price in cents per kWh.
    Nor could whole numbers, since no wholesale market is so coarse as to trade in whole cents.
    """
    least = max(usual_per_mwh / math.sqrt(_CENTS_PER_KWH), _LARGEST_PER_KWH)
    return any(price % 1 for price in prices) and max(map(abs, prices)) < least


def first_interval_priced(periods: float) -> int:
    """Returns the first interval that has a price which starts so many periods after the first gate.

    An interval has the price that is in force at its gate, or that starts just after it. Some markets begin
    each period a second or a minute past the hour.
    """
    return math.ceil(round(periods - _SLACK_PERIODS, 6))
