"""A small simulated market in which a test says what host 0's equipment bids, and sees what it is told."""

import math
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.host import Host
from hushgrid.services.host.last_told import LastTold
from hushgrid_testbed.faults import injection
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.simulated.support import cluster_for

GENERATOR, HOME, NEIGHBOUR = 0, 4, 8
"""All on host 0."""
PERIOD_S, DEADLINE_S = 20.0, 10.0
UNIT = Row(GENERATOR, "unit", 0, -100, 0, 100)
BASE, CAR, BATTERY = (
    Row(HOME, "base", 1, 1, 0, 0),
    Row(HOME, "car", 7, 0, 500, 600),
    Row(HOME, "battery", 0, -5, 1, 2),
)
FULL_CAR, EMPTY_BATTERY = CAR._replace(p_max_kw=0), BATTERY._replace(p_min_kw=0)
AS_AT_FIRST = [UNIT, BASE, CAR, BATTERY]
CUT = [UNIT._replace(p_min_kw=-5), BASE, BATTERY]
"""The generator can give only 5 kW, and the car has left."""


def gate_s(interval: int) -> float:
    return 1 + PERIOD_S * interval


class Street:
    """Twelve homes and a generator. At first, one home's car takes 7 kW and its battery gives 5."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, note: Path | None = None, **setup: object) -> None:
        """Without a `note` of what it last told its devices, each start of host 0 is as after a boot."""
        self.ask_the_equipment: Callable[[], Setpoints | None] = lambda: None
        self.asks_the_devices = False
        self.note = note
        self.rows = [UNIT, BASE, CAR, BATTERY]
        self.load_kw = 1.0
        """Of each of the other homes."""
        self.before_reading: Callable[[], object] = lambda: None
        self.before_acting: Callable[[], object] = lambda: None
        act = VirtualEquipment.act

        def bids(equipment: VirtualEquipment, _interval: int, agents: np.ndarray) -> Bids:
            if equipment.host == 0:
                self.before_reading()
            others = [Row(home, "base", self.load_kw, self.load_kw, 0, 0) for home in range(1, 13)]
            rows = [*self.rows, *(row for row in others if row.agent != HOME)]
            return Bids.from_rows(row for row in rows if row.agent in agents)

        def acting(equipment: VirtualEquipment, setpoints: Setpoints) -> None:
            if equipment.host == 0:
                self.before_acting()
            act(equipment, setpoints)

        def host(world, number, *rest, **more):
            last_told = LastTold(note, lambda: self.ask_the_equipment(), self.asks_the_devices)
            return Host(world, number, *rest, last_told=None if number else last_told, **more)

        monkeypatch.setattr(injection, "Host", host)
        monkeypatch.setattr(VirtualEquipment, "bids", bids)
        monkeypatch.setattr(VirtualEquipment, "act", acting)
        market = Market(("generator",) + ("home",) * 12, [self.rows] * 40)
        timetable = Timetable(PERIOD_S, EPOCH + gate_s(0), DEADLINE_S, 40)
        self.cluster = cluster_for(market, timetable=timetable, **setup)
        self.host = self.cluster.hosts[0]
        self.disk = self.cluster.disks[self.host]

    def play_to(self, time_s: float) -> None:
        network = self.cluster.network
        network.after(time_s - network.now, lambda: None)
        network.run_until(lambda: False, time_s)

    def play_through(self, interval: int) -> None:
        """Until its record has come, or its devices have given up on it."""
        self.play_to(gate_s(interval) + DEADLINE_S + 4)

    def lose_the_ledger(self) -> None:
        self.cluster.ledger.down_until = math.inf

    def run_short(self) -> None:
        """The homes want more than there is, so the records are stale from then on."""
        self.load_kw = 50.0

    @property
    def acts(self) -> list[Setpoints]:
        return [act.setpoints for act in self.cluster.acts if act.host == 0]

    def told_kw(self, agent: int, setpoints: Setpoints | None = None) -> dict[str, float]:
        """By default, what it was told last."""
        setpoints = setpoints or self.acts[-1]
        own = setpoints.select(setpoints.agent == agent)
        return {
            own.names[at]: round(float(kw), 6) for at, kw in zip(own.device, own.setpoint_kw, strict=True)
        }

    def stale_for(self, agent: int) -> set[int]:
        return set(self.acts[-1].stale_for[self.acts[-1].agent == agent].tolist())


def failing(error: BaseException) -> Callable[[], None]:
    def fail() -> None:
        raise error

    return fail


def output_kw(street: Street) -> float:
    return -sum(street.told_kw(GENERATOR).values())


def restart_with(street: Street, entries: dict) -> int:
    """Returns how many acts came before."""
    street.cluster.kill(street.host, down_s=0.1)
    street.disk.become(entries)
    return len(street.acts)
