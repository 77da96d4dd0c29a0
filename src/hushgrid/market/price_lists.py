"""What wholesale prices from outside mean, whether they come in a file or in a post."""

import math
from collections.abc import Sequence

_LARGEST_PER_KWH = 2.0
_ENOUGH_TO_TELL = 3
_SLACK_PERIODS = 0.2


def look_per_kwh(prices: Sequence[float]) -> bool:
    """Whether prices with no unit are so small that taking them as per MWh would be a guess."""
    are_small = all(abs(price) < _LARGEST_PER_KWH for price in prices)
    return len(prices) >= _ENOUGH_TO_TELL and are_small and any(price % 1 for price in prices)


def first_interval_priced(periods: float) -> int:
    """Returns the first interval that has a price which starts so many periods after the first gate.

    An interval has the price that is in force at its gate, or that starts just after it. Some markets begin
    each period a second or a minute past the hour.
    """
    return math.ceil(round(periods - _SLACK_PERIODS, 6))
