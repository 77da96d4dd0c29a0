"""A generator, offering only what it can ramp to within the interval.

Settings give output as a positive number, as a data sheet does. Its reading and its setpoint are negative,
like all generation. A unit that is outside its range is bid straight back towards it. Since it was
read it may have ramped towards whatever it was told, so that much comes off its reach the other way.

In a shortage every device holds, so a unit that could hold anywhere in its reach would never get any further.
Given `shortage_at`, it answers with only the top of its reach, and what it holds is cut upward to that. The
market still gets the whole offer, since power that is bid at any price would hide its own price. It goes half
a ramp at a time, so never past the most that it offered last time, which was too little. A surplus is the
same, downward.
"""

import msgspec
import numpy as np

from hushgrid.devices.models.model import (
    METER_SLACK,
    NotNegative,
    Numbers,
    Outlook,
    Positive,
    Price,
    Ranges,
    Reading,
    Segment,
    fixed,
)
from hushgrid.market.bids import share_given_up


class CostCurve(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An hour at P MW costs aP² + bP."""

    a: NotNegative
    b: Price

    def marginal(self, output_kw: Numbers) -> Numbers:
        return 2 * self.a * output_kw / 1000 + self.b


class Band(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Output from the top of the band before, up to `up_to_kw`, is offered at `price`."""

    up_to_kw: Positive
    price: Price


class Generator(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_kw: Positive
    ramp_kw_per_min: Positive
    min_kw: NotNegative = 0.0
    cost: CostCurve | None = None
    bands: tuple[Band, ...] = ()
    ramp_down_kw_per_min: Positive | None = None
    """If it differs from the ramp up."""

    def __post_init__(self) -> None:
        if (self.cost is None) == (not self.bands):
            raise ValueError("give either cost or bands")
        if np.any(self.min_kw > self.max_kw):
            raise ValueError("min_kw must not be above max_kw")
        for lower, upper in zip(self.bands, self.bands[1:], strict=False):
            if np.any(lower.up_to_kw >= upper.up_to_kw) or np.any(lower.price > upper.price):
                raise ValueError("bands must rise in up_to_kw and in price")
        if self.bands and np.any(self.bands[-1].up_to_kw != self.max_kw):
            raise ValueError("the last band must end at max_kw")

    @property
    def down_kw_per_min(self) -> Numbers:
        return self.ramp_kw_per_min if self.ramp_down_kw_per_min is None else self.ramp_down_kw_per_min

    @property
    def dearest_price(self) -> float:
        """Returns the price from which it gives all that it can."""
        return float(self._offer(self.min_kw, self.max_kw)[-1].price_hi)

    def readings(self) -> Ranges:
        return {"power_kw": (-METER_SLACK * self.max_kw, 0.1 * self.max_kw)}

    def bid(self, reading: Reading, outlook: Outlook) -> list[Segment]:
        output_kw = np.maximum(-reading["power_kw"], 0.0)
        minutes, age_min = 60 * outlook.interval_h, 60 * outlook.age_h("power_kw")
        most_told_kw, least_told_kw = (-kw for kw in outlook.told_kw)
        risen_kw = np.clip(most_told_kw - output_kw, 0.0, self.ramp_kw_per_min * age_min)
        fallen_kw = np.clip(output_kw - least_told_kw, 0.0, self.down_kw_per_min * age_min)
        up_kw = np.maximum(0.0, self.ramp_kw_per_min * minutes - fallen_kw)
        down_kw = np.maximum(0.0, self.down_kw_per_min * minutes - risen_kw)
        low_kw = np.clip(self.min_kw * outlook.is_on, output_kw - down_kw, output_kw + up_kw)
        high_kw = np.clip(self.max_kw * outlook.is_on, output_kw - down_kw, output_kw + up_kw)
        if not outlook.is_on:
            return self._offer(low_kw, high_kw)
        if outlook.shortage_at is not None:
            far_kw = self._output_kw(np.nextafter(outlook.shortage_at, np.inf))
            wanted_kw = np.minimum(output_kw + up_kw / 2, far_kw - up_kw)
            low_kw = np.clip(wanted_kw, low_kw, low_kw + outlook.room_kw)
        if outlook.surplus_at is not None:
            far_kw = self._output_kw(outlook.surplus_at)
            wanted_kw = np.maximum(output_kw - down_kw / 2, far_kw + down_kw)
            high_kw = np.clip(wanted_kw, high_kw - outlook.room_kw, high_kw)
        return self._offer(low_kw, high_kw)

    def margin_an_hour(self, prices: Numbers) -> Numbers:
        """Returns what it earns beyond its costs while it runs, at its best output for each price."""
        output_kw = self._output_kw(prices)
        return prices * output_kw / 1000 - self.cost_an_hour(output_kw)

    def cost_an_hour(self, output_kw: Numbers) -> Numbers:
        if self.cost is not None:
            return self.cost.marginal(output_kw / 2) * output_kw / 1000
        return (
            sum((step.p_max_kw - step.p_min_kw) * step.price_lo for step in self._offer(0.0, output_kw))
            / 1000
        )

    def _output_kw(self, price: Numbers) -> Numbers:
        """At that price, if it had no ramp limit."""
        output_kw: Numbers = 0.0
        for most_kw, least_kw, *prices in self._offer(self.min_kw, self.max_kw):
            output_kw += share_given_up(*map(np.asarray, (price, *prices))) * (most_kw - least_kw) - most_kw
        return output_kw

    def _offer(self, low_kw: Numbers, high_kw: Numbers) -> list[Segment]:
        if self.cost is not None:
            return [Segment(-low_kw, -high_kw, self.cost.marginal(low_kw), self.cost.marginal(high_kw))]
        bid, from_kw = [fixed(-low_kw)], low_kw
        for band in self.bands:
            to_kw = np.clip(band.up_to_kw, low_kw, high_kw)
            bid.append(Segment(0.0, from_kw - to_kw, band.price, band.price))
            from_kw = to_kw
        return bid
