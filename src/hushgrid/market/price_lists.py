"""What wholesale prices from outside mean, whether they come in a file or in a post."""

import math
import re
from collections.abc import Sequence

_LARGEST_PER_KWH = 2.0
_ENOUGH_TO_TELL = 3
_SLACK_PERIODS = 0.2
_HUNDREDTHS = re.compile(r"(?<![a-z])(c|ct|cts|cents?|p|pence|öre|øre|ore|rp|¢)\s*(/|per)\s*kwh")


def factor_to_mwh(unit: str) -> float | None:
    """Returns what turns a price in a unit such as EUR/kWh into one per MWh, or None if it names neither."""
    text = unit.casefold()
    if "kwh" in text:
        return 10.0 if _HUNDREDTHS.search(text) else 1000.0
    return 1.0 if "mwh" in text else None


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
