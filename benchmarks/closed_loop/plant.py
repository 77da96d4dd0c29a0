"""The physics of each kind of device, for many homes at once.

It is written apart from the models that bid, and nothing here is clamped: a device does exactly as it is
told, and `step` says how far beyond its limits that took it. Houses differ from their owners' figures, and
the weather moves within an interval.

Every draw is made for the whole town and then cut down to some agents, so hosts and baselines agree.
"""

from typing import Protocol

import numpy as np

from benchmarks.closed_loop.day import Day, sunshine, usual_load_kw
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Band, CostCurve, Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model, Reading
from hushgrid.devices.models.solar import Solar
from hushgrid.market.units import Floats, Index

Breaches = dict[str, Floats]
_SUBSTEP_H = 1 / 120
_CAPACITY_KW_A_HOME = 3.4


class Plant(Protocol):
    agents: Index
    model: Model

    def reading(self, interval: int) -> Reading: ...

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        """Run for one interval. Positive numbers are broken limits."""


class _Owners:
    """Picks which of some agents own a device, and draws their figures."""

    def __init__(self, day: Day, agents: Index, stream: int, share: float) -> None:
        self._day, self._random = day, np.random.default_rng([day.seed, stream])
        owns = (self._random.random(day.agents) < share) & (np.arange(day.agents) < day.homes)
        self.agents = agents[owns[agents]]

    def draw_anew(self, *stream: int) -> None:
        self._random = np.random.default_rng([self._day.seed, *stream])

    def uniform(self, low: float, high: float) -> Floats:
        return self._random.uniform(low, high, self._day.agents)[self.agents]

    def normal(self, mean: float, deviation: float) -> Floats:
        return self._random.normal(mean, deviation, self._day.agents)[self.agents]


class Appliances:
    def __init__(self, day: Day, agents: Index) -> None:
        owners = _Owners(day, agents, 0, 1.0)
        self.agents, self.model, self._day = owners.agents, BaseLoad(), day
        self._size = np.exp(owners.normal(-0.1, 0.45))

    def reading(self, interval: int) -> Reading:
        whim = np.random.default_rng([self._day.seed, 0, 1 + interval]).gamma(3, 1 / 3, self._day.agents)
        return {"power_kw": self._size * whim[self.agents] * usual_load_kw(self._day.hour(interval))}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        return {"base load not served, kW": np.abs(power_kw - self.reading(interval)["power_kw"])}


class Roofs:
    def __init__(self, day: Day, agents: Index) -> None:
        owners = _Owners(day, agents, 1, 0.4)
        self.agents, self.model, self._day = owners.agents, Solar(owners.uniform(2, 7)), day

    def reading(self, interval: int) -> Reading:
        return {"available_kw": self.model.peak_kw * sunshine(self._day.hour(interval))}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        beyond_kw = np.maximum(power_kw, -power_kw - self.reading(interval)["available_kw"])
        return {"solar beyond the sun, kW": beyond_kw}


class Batteries:
    def __init__(self, day: Day, agents: Index) -> None:
        owners = _Owners(day, agents, 2, 0.2)
        self.agents, self._day = owners.agents, day
        self.model = Battery(
            capacity_kwh=owners.uniform(6, 16),
            max_kw=owners.uniform(3, 5),
            reserve_percent=owners.uniform(10, 30),
            round_trip_percent=owners.uniform(86, 94),
        )
        self.stored_kwh = self.model.capacity_kwh * owners.uniform(0.4, 0.8)

    def reading(self, interval: int) -> Reading:
        return {"soc_percent": 100 * self.stored_kwh / self.model.capacity_kwh}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        model, kept = self.model, (self.model.round_trip_percent / 100) ** 0.5
        self.stored_kwh += np.where(power_kw > 0, power_kw * kept, power_kw / kept) * self._day.interval_h
        return {
            "battery below its reserve, kWh": model.capacity_kwh * model.reserve_percent / 100
            - self.stored_kwh,
            "battery above full, kWh": self.stored_kwh - model.capacity_kwh,
            "battery above its rating, kW": np.abs(power_kw) - model.max_kw,
        }


class Houses:
    def __init__(self, day: Day, agents: Index) -> None:
        owners = _Owners(day, agents, 3, 0.45)
        self.agents, self.day = owners.agents, day
        min_c, loss = owners.uniform(18.5, 20), owners.uniform(0.1, 0.25)
        self.model = HeatPump(
            max_kw=loss * owners.uniform(11, 15),
            min_c=min_c,
            max_c=min_c + owners.uniform(1.5, 3),
            cop=owners.uniform(2.7, 3.6),
            loss_kw_per_c=loss,
            mass_kwh_per_c=loss * owners.uniform(20, 45),
        )
        self.true_loss_kw_per_c = loss * owners.uniform(0.9, 1.1)
        self.indoor_c = min_c + owners.uniform(0.3, 0.7) * (self.model.max_c - min_c)

    def reading(self, interval: int) -> Reading:
        return {"indoor_c": self.indoor_c, "outdoor_c": self.day.outdoor_c(self.day.hour(interval))}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        model, substeps = self.model, max(1, round(self.day.interval_h / _SUBSTEP_H))
        step_h, course_c = self.day.interval_h / substeps, []
        for hour in self.day.hour(interval) + step_h * np.arange(substeps):
            gain_kw = model.cop * power_kw - self.true_loss_kw_per_c * (
                self.indoor_c - self.day.outdoor_c(hour)
            )
            self.indoor_c = self.indoor_c + gain_kw * step_h / model.mass_kwh_per_c
            course_c.append(self.indoor_c)
        return {
            "room too cold, °C": model.min_c - np.min(course_c, axis=0),
            "room too warm, °C": np.max(course_c, axis=0) - model.max_c,
            "heat pump beyond its rating, kW": np.maximum(-power_kw, power_kw - model.max_kw),
        }


class Cars:
    def __init__(self, day: Day, agents: Index, trip: int = 0) -> None:
        """With another `trip`, the same cars come and go at other times, and need another charge."""
        owners = _Owners(day, agents, 4, 0.3)
        self.agents, self._day = owners.agents, day
        self.model = Car(max_amps=np.where(owners.uniform(0, 1) < 0.7, 32.0, 16.0))
        self.full_kw = self.model.max_amps * self.model.kw_per_amp
        if trip:
            owners.draw_anew(4, trip)
        self.arrives_h = np.clip(owners.normal(18.25, 1.5), 13, 23)
        # One in ten goes out again the same evening, with hardly any slack.
        overnight_h, evening_h = (
            np.clip(owners.normal(31.25, 1), 28, 35),
            self.arrives_h + owners.uniform(2, 4),
        )
        self.leaves_h = np.where(owners.uniform(0, 1) < 0.1, evening_h, overnight_h)
        possible_kwh = self.full_kw * (self.leaves_h - self.arrives_h - day.interval_h)
        self.needed_kwh = np.minimum(np.exp(owners.normal(2.3, 0.6)), 0.95 * possible_kwh)

    def reading(self, interval: int) -> Reading:
        hour = self._day.hour(interval)
        at_home = (self.arrives_h <= hour) & (hour < self.leaves_h)
        return {"needed_kwh": np.maximum(self.needed_kwh, 0) * at_home, "leaves_in_h": self.leaves_h - hour}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        hour, interval_h = self._day.hour(interval), self._day.interval_h
        at_home_h = np.clip(self.leaves_h - hour, 0, interval_h) * (self.arrives_h <= hour)
        amps, share = self.model.current(power_kw)
        drawn_kwh = amps * self.model.kw_per_amp * np.minimum(share * interval_h, at_home_h)
        self.needed_kwh = self.needed_kwh - drawn_kwh
        return {
            "car not ready, kWh": np.where(self.leaves_h <= hour + interval_h, self.needed_kwh, 0.0),
            "charger beyond its rating, kW": np.maximum(-power_kw, power_kw - self.full_kw),
            "charging an absent car, kW": np.where(at_home_h > 0, 0.0, power_kw),
        }


class Stations:
    """Every other generator, in a merit order from slow and cheap to quick and dear."""

    def __init__(self, day: Day, agents: Index, banded: bool) -> None:
        self.agents, self._day = agents[(agents >= day.homes) & (agents % 2 == banded)], day
        rank = (self.agents - day.homes + 0.5) / day.generators
        max_kw = np.full(len(rank), _CAPACITY_KW_A_HOME * day.homes / max(day.generators, 1))
        low = 20 + 110 * rank + 300 * rank**3
        high = 1.25 * low
        bands = Band(0.5 * max_kw, low), Band(0.8 * max_kw, (low + high) / 2), Band(max_kw, high)
        self.model = Generator(
            max_kw=max_kw,
            ramp_kw_per_min=max_kw * (0.01 + 0.15 * rank),
            min_kw=max_kw * np.where(rank < 0.1, 0.3, 0.0),
            cost=None if banded else CostCurve((high - low) * 500 / max_kw, low),
            bands=bands if banded else (),
        )
        self.output_kw = self.model.min_kw

    def reading(self, interval: int) -> Reading:
        return {"power_kw": -self.output_kw}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        model, moved_kw = self.model, np.abs(-power_kw - self.output_kw)
        self.output_kw = -power_kw
        return {
            "generator out of range, kW": np.maximum(model.min_kw + power_kw, -power_kw - model.max_kw),
            "generator ramping too fast, kW": moved_kw - model.ramp_kw_per_min * 60 * self._day.interval_h,
        }

    def cost_an_hour(self) -> float:
        output_mw, cost, from_mw = self.output_kw / 1000, 0.0, 0.0
        if self.model.cost is not None:
            return float((self.model.cost.a * output_mw**2 + self.model.cost.b * output_mw).sum())
        for band in self.model.bands:
            to_mw = np.minimum(output_mw, band.up_to_kw / 1000)
            cost, from_mw = cost + float(((to_mw - from_mw) * band.price).sum()), to_mw
        return cost
