"""Some agents' simulated devices, as the equipment of a host. It keeps a trace of their totals."""

from collections import defaultdict

import msgspec
import numpy as np

from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.plant import Appliances, Batteries, Cars, Houses, Plant, Roofs, Stations
from hushgrid.devices.models.model import Outlook, Segment, limits_kw, to_bids
from hushgrid.devices.models.prices import PriceMemory
from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index

HOME_DEVICES = ("base", "solar", "battery", "heat_pump", "car")
GENERATORS = ("curve_unit", "banded_unit")


class Trace(msgspec.Struct):
    sums: dict[str, list[float]]
    """By interval. They add up across streets."""
    worst: dict[str, float]
    """For each physical limit, the furthest that any device went beyond it."""
    owners: dict[str, int]


class Street:
    def __init__(self, day: Day, agents: Index) -> None:
        self.day, self.prices = day, PriceMemory()
        self.batteries, self.houses, self.cars = (
            Batteries(day, agents),
            Houses(day, agents),
            Cars(day, agents),
        )
        self._stations = Stations(day, agents, banded=False), Stations(day, agents, banded=True)
        plants = Appliances(day, agents), Roofs(day, agents), self.batteries, self.houses, self.cars
        self.plants: dict[str, Plant] = dict(
            zip(HOME_DEVICES + GENERATORS, plants + self._stations, strict=True)
        )
        owners = {name: len(plant.agents) for name, plant in self.plants.items()}
        self.trace = Trace(defaultdict(list), {}, owners)
        self.next_interval = 0
        self._agents = agents

    def start_next_day(self) -> None:
        """Batteries, houses and the memory of prices carry over. The cars have been driven again."""
        self.plants["car"] = self.cars = Cars(self.day, self._agents)
        self.trace, self.next_interval = Trace(defaultdict(list), {}, self.trace.owners), 0

    def live_through(self, days: list[list[float]]) -> None:
        """Take these earlier days' prices as given, to start where those days left off."""
        for prices in days:
            for interval, price in enumerate(prices):
                bids = self.bids(interval, self._agents)
                self.act(fresh_setpoints(interval, price, bids, bids.power_kw(price)))
            self.start_next_day()

    def bids(self, interval: int, agents: Index) -> Bids:
        self._run_until(interval)
        return to_bids((name, plant.agents, self.bid(name)) for name, plant in self.plants.items())

    def act(self, setpoints: Setpoints) -> None:
        self._run_until(setpoints.interval)
        self._step(setpoints)
        self.prices.note(setpoints)

    def outlook(self) -> Outlook:
        return self.prices.outlook(self.day.interval_h)

    def bid(self, name: str) -> list[Segment]:
        plant = self.plants[name]
        return plant.model.bid(plant.reading(self.next_interval), self.outlook())

    def _run_until(self, interval: int) -> None:
        assert interval >= self.next_interval, "time can't run backwards"
        while self.next_interval < interval:
            self._step(None)

    def _step(self, setpoints: Setpoints | None) -> None:
        """Setpoints are followed as they come. A device without one runs on its own default."""
        sums, stored_kwh = self.trace.sums, self._stored_kwh()
        for name, plant in self.plants.items():
            power_kw = np.clip(np.zeros(len(plant.agents)), *limits_kw(self.bid(name)))
            if setpoints is not None and name in setpoints.names:
                own = setpoints.select((setpoints.device == setpoints.names.index(name)) & ~setpoints.expired)
                power_kw[np.searchsorted(plant.agents, own.agent)] = own.setpoint_kw
            sums[name].append(float(power_kw.sum()))
            for limit, beyond in plant.step(self.next_interval, power_kw).items():
                self.trace.worst[limit] = float(np.max(beyond, initial=self.trace.worst.get(limit, 0.0)))
        sums["cost"].append(sum(stations.cost_an_hour() for stations in self._stations) * self.day.interval_h)
        sums["soc_percent"].append(float(np.sum(self.batteries.reading(0)["soc_percent"])))
        sums["indoor_c"].append(float(self.houses.indoor_c.sum()))
        sums["stored_kwh"].append(self._stored_kwh() - stored_kwh)
        self.next_interval += 1

    def _stored_kwh(self) -> float:
        """In batteries, and as warmth at the electricity that it takes."""
        heat_kwh = self.houses.indoor_c * self.houses.model.mass_kwh_per_c / self.houses.model.cop
        return float(self.batteries.stored_kwh.sum() + heat_kwh.sum())


def fresh_setpoints(interval: int, price: float, bids: Bids, row_kw: Floats) -> Setpoints:
    devices, local_index = np.unique(bids.agent * len(bids.names) + bids.device, return_inverse=True)
    agent, device = np.divmod(devices, len(bids.names))
    power_kw, zeros = np.bincount(local_index, row_kw), np.zeros(len(devices))
    return Setpoints(
        interval, None, price, bids.names, agent, device, power_kw, zeros.astype(np.int32), zeros > 0, zeros
    )


def add_up(traces: list[Trace]) -> Trace:
    first = traces[0]
    return Trace(
        {name: np.sum([trace.sums[name] for trace in traces], axis=0).tolist() for name in first.sums},
        {limit: float(np.max([trace.worst[limit] for trace in traces])) for limit in first.worst},
        {name: sum(trace.owners[name] for trace in traces) for name in first.owners},
    )
