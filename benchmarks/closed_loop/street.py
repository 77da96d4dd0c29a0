"""Some agents' simulated devices, as the equipment of a host. It keeps a trace of their totals."""

from collections import defaultdict
from collections.abc import Callable

import msgspec
import numpy as np

from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.plant import Appliances, Batteries, Cars, Houses, Plant, Roofs, Stations
from hushgrid.devices.models.model import Outlook, Segment, limits_kw, to_bids
from hushgrid.market.bids import Bids
from hushgrid.market.event_rules import Events
from hushgrid.market.events import premiums, sets_the_price
from hushgrid.market.outlook import (
    FIRST_OUTLOOK,
    HOUR,
    NO_DAYS,
    DayAhead,
    SignedOutlook,
    outlook_from,
    with_price,
)
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.market.units import Floats, Index

HOME_DEVICES = ("base", "solar", "battery", "heat_pump", "car")
GENERATORS = ("curve_unit", "banded_unit")


class Trace(msgspec.Struct):
    sums: dict[str, list[float]]
    """By interval. They add up across streets."""
    worst: dict[str, float]
    """For each physical limit, the furthest that any device went beyond it."""
    owners: dict[str, int]


class Outlooks:
    """Stands in for the auditor, where a day is played without one."""

    def __init__(self) -> None:
        self.current = self._next = FIRST_OUTLOOK
        self._prices: list[float] = []
        self._usual_day = NO_DAYS

    def note(
        self,
        price: float,
        day_ahead: Callable[[], DayAhead],
        events: Events = (),
        import_kw: float | None = None,
    ) -> None:
        """Of each interval, in order."""
        if len(self._prices) % HOUR == 0:
            self._next = outlook_from(
                self._prices,
                len(self._prices) + HOUR,
                self._usual_day,
                day_ahead(),
                premiums(events, len(self._prices)),
            )
        if not sets_the_price(events, len(self._prices), import_kw):
            self._usual_day = with_price(self._usual_day, len(self._prices), price)
        self._prices.append(price)
        if self._next.first_interval <= len(self._prices):
            self.current = self._next


class Street:
    def __init__(self, day: Day, agents: Index) -> None:
        self.day, self._outlooks = day, Outlooks()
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
        self.next_interval = self.earlier_intervals = 0
        self._agents = agents
        self.terms = NO_TERMS
        self.events: Events = ()
        self.import_kw: float | None = None
        """These two are of the next record, where a peak event is played."""
        self.setpoints_kw: dict[str, Floats] = {}
        """That each plant ran on in the last interval."""

    def start_next_day(self) -> None:
        """Batteries, houses and the outlook carry over. The cars have been driven again."""
        self.plants["car"] = self.cars = Cars(self.day, self._agents)
        self.earlier_intervals += self.next_interval
        self.trace, self.next_interval = Trace(defaultdict(list), {}, self.trace.owners), 0

    def bids(self, interval: int, agents: Index) -> Bids:
        self._run_until(interval)
        return to_bids((name, plant.agents, self.bid(name)) for name, plant in self.plants.items())

    def act(self, setpoints: Setpoints) -> None:
        self._run_until(setpoints.interval)
        self._step(setpoints)
        self._outlooks.note(setpoints.price or 0.0, self.day_ahead, self.events, self.import_kw)

    def day_ahead(self) -> DayAhead:
        return {}

    def outlook(self) -> Outlook:
        return Outlook.of(
            self.signed_outlook(), self.earlier_intervals + self.next_interval, self.day.interval_h
        )

    def signed_outlook(self) -> SignedOutlook:
        return self._outlooks.current

    def bid(self, name: str) -> list[Segment]:
        plant = self.plants[name]
        outlook = self.outlook()._replace(
            fee=self.terms.fee, import_kw=self.terms.envelopes_of(plant.agents)[0]
        )
        return plant.model.bid(plant.reading(self.next_interval), outlook)

    def limits_kw(self, name: str) -> tuple[Floats, Floats]:
        """They need no plan, which is most of the work of a bid."""
        plant = self.plants[name]
        return limits_kw(
            plant.model.bid(plant.reading(self.next_interval), self.outlook()._replace(forecast=()))
        )

    def unsteered_kw(self, name: str) -> Floats:
        """Returns what those devices aim at in an interval for which they are told nothing."""
        return np.zeros(len(self.plants[name].agents))

    def _run_until(self, interval: int) -> None:
        assert interval >= self.next_interval, "time can't run backwards"
        while self.next_interval < interval:
            self._step(None)

    def _step(self, setpoints: Setpoints | None) -> None:
        """Setpoints are followed as they come. A device without one runs on its own default."""
        sums, stored_kwh = self.trace.sums, self.stored_kwh().sum()
        for name, plant in self.plants.items():
            power_kw = np.clip(self.unsteered_kw(name), *self.limits_kw(name))
            if setpoints is not None and name in setpoints.names:
                own = setpoints.select((setpoints.device == setpoints.names.index(name)) & ~setpoints.expired)
                power_kw[np.searchsorted(plant.agents, own.agent)] = own.setpoint_kw
            self.setpoints_kw[name] = power_kw
            sums[name].append(float(power_kw.sum()))
            for limit, beyond in plant.step(self.next_interval, power_kw).items():
                self.trace.worst[limit] = float(np.max(beyond, initial=self.trace.worst.get(limit, 0.0)))
        sums["cost"].append(sum(stations.cost_an_hour() for stations in self._stations) * self.day.interval_h)
        sums["soc_percent"].append(float(np.sum(self.batteries.reading(0)["soc_percent"])))
        sums["indoor_c"].append(float(self.houses.indoor_c.sum()))
        sums["stored_kwh"].append(float(self.stored_kwh().sum() - stored_kwh))
        self.next_interval += 1

    def stored_kwh(self) -> Floats:
        """By agent: in batteries, and as warmth at the electricity that it takes."""
        heat_kwh = self.houses.indoor_c * self.houses.model.mass_kwh_per_c / self.houses.model.cop
        owners = np.concatenate([self.batteries.agents, self.houses.agents])
        return np.bincount(owners, np.concatenate([self.batteries.stored_kwh, heat_kwh]), self.day.agents)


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
