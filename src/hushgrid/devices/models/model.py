"""The interface of a device: readings in, a bid out.

The rule for every model: *any* power within its bid, held for the whole interval, keeps the device within
its limits and its duties. The market can then do no harm, whatever price it finds. That must hold
whatever the device has done since it was read: see `Outlook.age_h`.

A model holds settings only, and does no I/O. Its numbers are floats for one home and arrays for a fleet, so
it uses NumPy and never branches on them. Consumption is positive, generation negative.
"""

import math
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Annotated, NamedTuple, Protocol

import msgspec
import numpy as np

from hushgrid.market.bids import Bids, share_given_up
from hushgrid.market.outlook import HOUR, SignedOutlook
from hushgrid.market.units import MAX_AGENT_KW, MAX_PRICE, Floats, Index

if TYPE_CHECKING:
    Numbers = float | Floats
else:
    Numbers = float  # what a settings file may hold; constructors take arrays unchecked

Positive = Annotated[Numbers, msgspec.Meta(gt=0, le=MAX_AGENT_KW)]
NotNegative = Annotated[Numbers, msgspec.Meta(ge=0, le=MAX_AGENT_KW)]
Percent = Annotated[Numbers, msgspec.Meta(ge=0, le=100)]
Price = Annotated[Numbers, msgspec.Meta(ge=-MAX_PRICE, le=MAX_PRICE)]
Reading = Mapping[str, Numbers]
Ranges = Mapping[str, tuple[Numbers, Numbers]]

METER_SLACK = 1.2
"""A meter may read this many times a device's rating before we call it nonsense."""
USUAL_USE_KW = 0.7
"""What a battery's plan counts on its home to use."""
_RAMP_SHARE = 0.25
_PRESENT_S = 1.0
"""A reading this young is of the present: its way to us may have taken as long."""


class Segment(NamedTuple):
    """Draws `p_max_kw` up to `price_lo`, `p_min_kw` from `price_hi`, and falls linearly between."""

    p_max_kw: Numbers
    p_min_kw: Numbers
    price_lo: Numbers
    price_hi: Numbers


class Hour(NamedTuple):
    """Of the forecast. The first is what is left of the present one."""

    starts_in_h: float
    lasts_h: float
    price: float


class Outlook(NamedTuple):
    """What a device knows at gate closure, besides its own readings."""

    interval_h: float
    usual_price: float
    spread: float
    """Between what counts as cheap and what counts as dear."""
    forecast: tuple[Hour, ...] = ()
    fee: float = 0.0
    """On imports. A model bids in its home's own price, which includes the fee while the home imports."""
    import_kw: Numbers = math.inf
    """The most that the home's devices may draw together."""
    crowded_h: float = 0.0
    """For a car: the hours of charging that the heating may yet cost it."""
    room_kw: Numbers = math.inf
    """The most that this device may insist on beyond its duties, after what the others must draw or give."""
    surplus_kw: Numbers = 0.0
    own_use_kw: Numbers = USUAL_USE_KW
    """For a battery: what its home would otherwise export, and what it would import at any price."""
    shortage_at: float | None = None
    """The price cap, while a shortage lasts."""
    surplus_at: float | None = None
    """The price floor, while a surplus lasts."""
    is_on: bool = True
    """For a generator: it is to give power. Otherwise it is bid down to zero."""
    starts_at: float = 0.0
    read_at: Mapping[str, float] = {}
    """When each reading was taken, in seconds on the same clock as `starts_at`."""
    told_kw: tuple[float, float] = (-math.inf, math.inf)
    """For a generator: the lowest and the highest setpoint that it has had since it was read."""

    @classmethod
    def of(cls, signed: SignedOutlook, interval: int, interval_h: float) -> "Outlook":
        """If it is more than an hour old, the days are taken to repeat."""
        hours_old, intervals_in = divmod(interval - signed.first_interval, HOUR)
        forecast = []
        for ahead in range(len(signed.forecast)):
            starts = max(ahead * HOUR - intervals_in, 0)
            lasts = (ahead + 1) * HOUR - intervals_in - starts
            price = signed.forecast[(hours_old + ahead) % len(signed.forecast)]
            forecast.append(Hour(starts * interval_h, lasts * interval_h, price))
        return cls(interval_h, signed.usual_price, signed.spread, tuple(forecast))

    def age_h(self, name: str) -> float:
        """Of that reading, when the interval starts. The device may have done anything since."""
        age_s = self.starts_at - self.read_at.get(name, self.starts_at)
        return age_s / 3600 if age_s > _PRESENT_S else 0.0

    def worth(self, urgency: Numbers) -> Numbers:
        """The price of energy to a device that is sated (0), in need (1), or between.

        No two devices are in quite the same state, so no two switch at the same price.
        """
        return self.usual_price + self.fee + (urgency - 0.5) * self.spread

    @property
    def ramp(self) -> float:
        """The span of prices over which to go from on to off."""
        return _RAMP_SHARE * self.spread


class Model(Protocol):
    def readings(self) -> Ranges:
        """Each reading that the bid needs, with its least and greatest believable value.

        Must include `power_kw`, which is bid as fixed load when another reading fails.
        """

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        """Segments that add up to the device's curve."""


def fixed(power_kw: Numbers) -> Segment:
    return Segment(power_kw, power_kw, 0.0, 0.0)


def runs_at(setpoint_kw: float, max_kw: Numbers) -> bool:
    """Returns whether a device that is only on or off runs. One that lands within its step stays off."""
    return bool(setpoint_kw >= 0.999 * max_kw)


def limits_kw(bid: list[Segment]) -> tuple[Numbers, Numbers]:
    """The least and the most that a bid can be set to."""
    return sum(segment.p_min_kw for segment in bid), sum(segment.p_max_kw for segment in bid)


def power_at(bid: list[Segment], price: float) -> float:
    """The power of one home's device at that price."""
    most_kw, least_kw, low, high = np.array(bid, np.float64).T
    return float((most_kw - share_given_up(np.asarray(price), low, high) * (most_kw - least_kw)).sum())


def to_bids(devices: Iterable[tuple[str, Index, list[Segment]]]) -> Bids:
    """The market's rows, from each device's name, the agents that own one, and their bid."""
    names: list[str] = []
    labels, numbers = [np.empty((2, 0), np.int32)], [np.empty((4, 0))]
    for name, agents, bid in devices:
        for segment in bid:
            labels.append(np.stack([agents, np.full_like(agents, len(names))]))
            numbers.append(np.array([np.broadcast_to(n, agents.shape) for n in segment], np.float64))
        names.append(name)
    return Bids(tuple(names), *np.hstack(labels), *np.hstack(numbers))
