"""Which intervals wholesale prices from outside cover, whether they come in a file or in a post."""

import math

_SLACK_PERIODS = 0.2


def first_interval_priced(periods: float) -> int:
    """Returns the first interval that has a price which starts so many periods after the first gate.

    An interval has the price that is in force at its gate, or that starts just after it. Some markets begin
    each period a second or a minute past the hour.
    """
    return math.ceil(round(periods - _SLACK_PERIODS, 6))
