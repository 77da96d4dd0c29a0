"""The district's homes: the town's devices, with SimBench's loads and sun.

A home bids its load and its sun as read at the gate, and then gets the mean of the interval.
"""

import numpy as np

from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR
from benchmarks.closed_loop.plant import Breaches
from benchmarks.closed_loop.street import Street
from benchmarks.closed_loop.week.district import District, day_ahead_at
from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.model import Model, Reading
from hushgrid.devices.models.solar import Solar
from hushgrid.market.outlook import DayAhead
from hushgrid.market.units import Floats, Index

LIMITS = PRICE_FLOOR, PRICE_CAP
LEFT_OUT = 0.02
STEERED = ("battery", "heat_pump", "car")


class _Profiled:
    def __init__(self, street: Street, agents: Index, model: Model, name: str, profiles, weights_kw) -> None:
        self.agents, self.model = agents, model
        self._street, self._name = street, name
        self._profiles, self._weights_kw = profiles, weights_kw[agents]

    def kw_at(self, gate: int) -> Floats:
        return self._weights_kw @ self._profiles[gate]

    def reading(self, interval: int) -> Reading:
        return {self._name: self.kw_at(self._street.earlier_intervals + interval)}

    def step(self, interval: int, power_kw: Floats) -> Breaches:
        return {}


class Homes(Street):
    def __init__(self, district: District, agents: Index) -> None:
        super().__init__(district.day, agents)
        peak_kw = district.sun_weights_kw.sum(axis=1)
        roofs = agents[peak_kw[agents] > 0]
        loads, sun = district[:2], district[2:4]
        self.plants["base"] = self._base = _Profiled(self, agents, BaseLoad(), "power_kw", *loads)
        self.plants["solar"] = self._solar = _Profiled(
            self, roofs, Solar(peak_kw[roofs]), "available_kw", *sun
        )

    def day_ahead(self) -> DayAhead:
        return day_ahead_at(self.earlier_intervals + self.next_interval - 1, self.day.seed)

    def owns(self, *names: str) -> np.ndarray:
        """By home: whether it has any of these devices."""
        return np.isin(
            np.arange(self.day.homes), np.concatenate([self.plants[name].agents for name in names])
        )

    def sizes_kw(self) -> Floats:
        """By home: the most that its devices can draw, and then the most that they can give."""
        sizes_kw = np.zeros((2, self.day.homes))
        sizes_kw[:, self.batteries.agents] += self.batteries.model.max_kw
        sizes_kw[0, self.houses.agents] += self.houses.model.max_kw
        sizes_kw[0, self.cars.agents] += self.cars.full_kw
        sizes_kw[1, self._solar.agents] += self._solar.model.peak_kw
        return sizes_kw

    def drawn_kw(self) -> dict[str, Floats]:
        """By kind of device and home, in the interval that has just been played."""
        gate = self.earlier_intervals + self.next_interval - 1
        power_kw = dict(self.setpoints_kw)
        power_kw["base"] = (self._base.kw_at(gate) + self._base.kw_at(gate + 1)) / 2
        sun_kw, next_sun_kw = self._solar.kw_at(gate), self._solar.kw_at(gate + 1)
        mean_kw = (sun_kw + next_sun_kw) / 2
        is_curtailed = power_kw["solar"] > 1e-6 - sun_kw
        power_kw["solar"] = np.where(is_curtailed, np.maximum(power_kw["solar"], -mean_kw), -mean_kw)
        amps, share = self.cars.model.current(power_kw["car"])
        power_kw["car"] = amps * share * self.cars.model.kw_per_amp
        return {
            name: np.bincount(plant.agents, power_kw[name], self.day.homes)
            for name, plant in self.plants.items()
        }
