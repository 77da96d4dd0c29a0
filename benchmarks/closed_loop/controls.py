"""The same homes under other rules, cleared in one process by the central solver, for comparison."""

import numpy as np

from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.closed_loop.outcome import Outcome
from benchmarks.closed_loop.street import Street, fresh_setpoints
from hushgrid.devices.models.model import Outlook, Segment, fixed, limits_kw, to_bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index
from hushgrid_testbed.check.central import Curves, Optimum, dispatch_kw, solve

_THERMOSTAT_GAIN = 1.0  # full power for each degree below the middle of the band


class Uncoordinated(Street):
    """Homes ignore the price. Only the generators, and the curtailment of solar, follow it."""

    def bid(self, name: str) -> list[Segment]:
        bid = super().bid(name)
        wishes = {
            "battery": self._self_consumption_kw,
            "heat_pump": self._thermostat_kw,
            "car": self._flat_out_kw,
        }
        return [fixed(np.clip(wishes[name](), *limits_kw(bid)))] if name in wishes else bid

    def _flat_out_kw(self) -> Floats:
        return self.cars.full_kw

    def _thermostat_kw(self) -> Floats:
        model, reading = self.houses.model, self.houses.reading(self.next_interval)
        wanted_c = (model.min_c + model.max_c) / 2
        steady_kw = self.houses.true_loss_kw_per_c * (wanted_c - reading["outdoor_c"]) / model.cop
        return steady_kw + _THERMOSTAT_GAIN * model.max_kw * (wanted_c - reading["indoor_c"])

    def _self_consumption_kw(self) -> Floats:
        """A battery tries to hold its own home's meter at zero, as most do out of the box."""
        net_kw = np.zeros(self.day.agents)
        for name in ("base", "solar", "heat_pump", "car"):
            net_kw[self.plants[name].agents] += limits_kw(self.bid(name))[0]
        return -net_kw[self.batteries.agents]


class WithoutForecast(Street):
    """Each device's state alone says what energy is worth to it, as before there was a forecast."""

    def outlook(self) -> Outlook:
        return super().outlook()._replace(forecast=())


class OneThreshold(Street):
    """Every device switches at the same fixed price."""

    def outlook(self) -> Outlook:
        return Outlook(self.day.interval_h, usual_price=80.0, spread=0.0)


class PostedPrice(Street):
    """The same curves, but not offered to the market: each device reacts to the last interval's price."""

    _last_price = 80.0

    def act(self, setpoints: Setpoints) -> None:
        super().act(setpoints)
        self._last_price = setpoints.price

    def bid(self, name: str) -> list[Segment]:
        bid, agents = super().bid(name), self.plants[name].agents
        if name not in ("battery", "heat_pump", "car"):
            return bid
        row_kw = to_bids([(name, agents, bid)]).power_kw(self._last_price)
        return [fixed(row_kw.reshape(len(bid), -1).sum(axis=0))]


def play_centrally(day: Day, kind: type[Street], days: int) -> list[Outcome]:
    """Like days in a row, from a cold start."""
    agents = np.arange(day.agents, dtype=np.int32)
    street, outcomes = kind(day, agents), []
    for _ in range(days):
        outcomes.append(_play_day(street, agents))
        street.start_next_day()
    return outcomes


def _play_day(street: Street, agents: Index) -> Outcome:
    day, prices, unbalanced = street.day, [], 0
    for interval in range(day.intervals):
        bids = street.bids(interval, agents)
        curves = Curves(bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi)
        optimum = solve(curves, PRICE_FLOOR, PRICE_CAP)
        if isinstance(optimum, Optimum):
            prices.append((optimum.lowest + optimum.highest) / 2)
        else:
            unbalanced += 1
            prices.append(PRICE_CAP if optimum.net_kw > 0 else PRICE_FLOOR)
        street.act(fresh_setpoints(interval, prices[-1], bids, dispatch_kw(curves, prices[-1])))
    return Outcome(day, prices, street.trace, unbalanced)
