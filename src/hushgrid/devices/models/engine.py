"""A generator that starts and stops. It gives nothing, or from `min_kw` to `max_kw`.

No convex bid can say that. So it decides before each gate whether to run, and then bids like any generator.
It goes by the best starts and stops for the prices that it expects. Its numbers are floats only.
"""

import math
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.model import NotNegative, Outlook, Reading, Segment
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.units import Floats

Minutes = Annotated[float, msgspec.Meta(ge=0, le=24 * 60)]

_IDLE_SHARE = 0.01
_SURPRISE_HALF_LIFE = HOUR
"""In intervals. See journal/design/engines.md."""


class Worth(NamedTuple):
    """What each choice adds to the best margin of doing nothing yet."""

    of_starting: float
    of_stopping: float


class Engine(Generator, frozen=True, forbid_unknown_fields=True, kw_only=True):
    start_cost: NotNegative
    start_min: Minutes = 0.0
    """From being told to run until it can take load."""
    least_run_min: Minutes = 0.0
    least_rest_min: Minutes = 0.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if not self.min_kw:
            raise ValueError("with a start_cost, give min_kw: the least that it gives while it runs")

    def is_giving(self, power_kw: float) -> bool:
        """Returns whether that reading is more than its meter may show at rest."""
        return bool(-power_kw > min(self.min_kw / 2, _IDLE_SHARE * self.max_kw))

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        is_at_rest = not (outlook.is_on or self.is_giving(float(reading["power_kw"])))
        return super().bid({"power_kw": 0.0} if is_at_rest else reading, outlook)

    def worth(self, prices: Floats, period_s: float, out_in: float = math.inf) -> Worth:
        """`prices` are by interval, from the one that begins now. It may not run from `out_in` on.

        It works backwards from the last, with the best margin of a unit that is on, and of one that is off.
        Half of the time that a ramp takes counts as on, and half as off.
        """
        end = int(min(len(prices), out_in))
        earned = [0.0, *np.cumsum(self.margin_an_hour(prices[:end]) * period_s / 3600).tolist()]
        lead = intervals_in(self.start_min, period_s)
        lead += int(30 * self.max_kw / self.ramp_kw_per_min / period_s)
        tail = int(30 * self.min_kw / self.down_kw_per_min / period_s)
        run = 1 + intervals_in(self.least_run_min, period_s)
        rest = 1 + intervals_in(self.least_rest_min, period_s)
        on, off, worth = [0.0] * (end + 1), [0.0] * (end + 1), Worth(-math.inf, 0.0)
        for now in reversed(range(end)):
            free = min(now + lead + run, end)
            starting = earned[free] - earned[min(now + lead, end)] + on[free] - float(self.start_cost)
            starting = starting if now + lead + run <= out_in else -math.inf
            stopping = earned[min(now + tail, end)] - earned[now] + off[min(now + 2 * tail + rest, end)]
            going_on = earned[now + 1] - earned[now] + on[now + 1]
            on[now], off[now] = max(going_on, stopping), max(off[now + 1], starting)
            if now == 0:
                worth = Worth(starting - off[1], stopping - going_on)
        return worth


def intervals_in(minutes: float, period_s: float) -> int:
    return math.ceil(round(60 * minutes / period_s, 6))


def expected_prices(outlook: Outlook, last_price: float) -> Floats:
    """Returns a day's, by interval: the forecast, plus a fading share of what it missed the last price by."""
    hourly = [hour.price for hour in outlook.forecast] or [outlook.usual_price] * (DAY // HOUR)
    left = round(outlook.forecast[0].lasts_h / outlook.interval_h) if outlook.forecast else HOUR
    prices = np.repeat(np.array(hourly, np.float64), HOUR)[HOUR - left :]
    fading = 0.5 ** (np.arange(1, len(prices) + 1) / _SURPRISE_HALF_LIFE)
    expected: Floats = prices + (last_price - prices[0]) * fading
    return expected
