"""Random houses of every kind of device, some of them flawed, judged only by what the house draws."""

import math
import random
from itertools import groupby

import pytest

from tests.devices.homes import envelope
from tests.devices.simulated_home import CHEAP, DEAR, Device, battery, heat_pump, inverter
from tests.devices.whole_house import KW_PER_AMP, SLACK_AMPS, House, late_by, modal_battery, tank, wallbox

OBEYS_WITHIN_S = 10
"""As docs/home-limits.md says: once for the first cut, and once more for each device that fails to obey."""
SLOWEST_S = 5
FLAWS = "stuck", "weak", "capped", "noisy", "slow", "offline"
RATINGS_KW = {"battery": 5, "modal": 5, "pump": 3, "tank": 3, "solar": 3, "generator": 2}
GENERATOR = {"kind": "generator", "max_kw": 2, "ramp_kw_per_min": 2, "cost": {"a": 1, "b": 50}}
WITH_A_GENERATOR = 1000
"""The houses have one from this seed on."""
IS_NOT_BID = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it makes up for a stuck car")
WITH_MODES = 23, 24, 32, 52, 96, pytest.param(133, marks=IS_NOT_BID), 171, 1028, 1088, 1116
"""In these houses a battery with modes stands beside another source."""


class RandomHouse(House):
    """Up to two of its devices have a flaw."""

    def __init__(self, seed, period_s, flaws=FLAWS, names=None):
        self.draw = draw = random.Random(seed)
        self.period_s, phases = period_s, draw.choice([1, 3])
        every = {
            "car": wallbox(draw.choice([16, 32]), draw.choice([1, phases]), 90, draw.choice([3, 40])),
            "battery": battery(),
            "modal": modal_battery(),
            "pump": heat_pump(draw.choice([17, 20.5])),
            "tank": tank(draw.choice([45, 52])),
            "solar": inverter(draw.uniform(0, 3)),
        }
        devices = {name: every[name] for name in names or draw.sample([*every], draw.randint(3, 6))}
        if seed >= WITH_A_GENERATOR:
            devices["generator"] = Device(GENERATOR)
        self.flaws = {name: draw.choice(flaws) for name in draw.sample([*devices], draw.randint(1, 2))}
        for name, device in devices.items():
            device.reports_every_s = 1 if name == "solar" else draw.choice([1, 5, 30])
            device.does = self._does(self.flaws.get(name), name, device.table)
        self.limit_kw = draw.choice([8, math.inf])
        self.excesses = []
        """For each second: whether a limit was passed that the devices could have kept."""
        amps = 25 if phases == 3 else draw.choice([35, 50])
        super().__init__(amps, phases, envelope(self.limit_kw), draw.random() < 0.7, **devices)
        self.excesses.clear()
        self.meter_every_s = draw.choice([1, 2])

    def _does(self, flaw, name, table):
        rating_kw = RATINGS_KW.get(name) or table["max_amps"] * table["phases"] * KW_PER_AMP
        share, noise = self.draw.uniform(0.4, 0.85), random.Random(0)
        return {
            None: lambda kw: kw,
            "offline": lambda kw: kw,
            "stuck": lambda _: share * rating_kw * (-1 if name == "generator" else 1),
            "weak": lambda kw: share * min(kw, rating_kw),
            "capped": lambda kw: min(max(kw, -share * rating_kw), share * rating_kw),
            "noisy": lambda kw: kw * noise.uniform(0.99, 1.01),
            "slow": late_by(SLOWEST_S),
        }[flaw]

    def lose_devices(self):
        for name, flaw in self.flaws.items():
            if flaw == "offline":
                self.lose(name, self.draw.choice([None, "silent"]))()

    def change_the_load(self):
        self.load_amps[self.draw.randrange(self.fuse.phases)] = self.draw.uniform(1, 0.7 * self.fuse.amps)

    def _second(self, left_s):
        super()._second(left_s)
        beyond_help = [name for name, flaw in self.flaws.items() if flaw in ("stuck", "offline")]
        passes_the_fuse = self.fullest_amps[-1] > self.fuse.amps + SLACK_AMPS
        passes_the_envelope = abs(self._kw(self.devices)) > self.limit_kw + SLACK_AMPS * KW_PER_AMP
        self.excesses.append(
            (passes_the_fuse and max(self._amps(beyond_help)) <= self.fuse.amps)
            or (passes_the_envelope and abs(self._kw(beyond_help)) <= self.limit_kw)
        )

    def _kw(self, names):
        return sum(self.devices[name].power_kw for name in names)


@pytest.mark.slow
@pytest.mark.parametrize(
    "seed", [*range(24), *range(WITH_A_GENERATOR, WITH_A_GENERATOR + 6), 1028, 1078, 1088, 1094]
)
def test_the_fuse_and_the_envelope_hold_wherever_the_devices_can_keep_them(seed):
    house = RandomHouse(seed, 300)
    reacts_within_s = (1 + len(house.flaws)) * (OBEYS_WITHIN_S + house.meter_every_s)
    for interval in range(4):
        first_s = house.draw.randrange(60, 200)
        at = dict.fromkeys((first_s, first_s + house.draw.choice([1, 3, 50])), house.change_the_load)
        house.run(
            house.draw.choice([CHEAP, CHEAP, DEAR]),
            at=at | ({45: house.lose_devices} if interval == 1 else {}),
        )
        spells_s = [len([*seconds]) for is_over, seconds in groupby(house.excesses[-300:]) if is_over]
        assert max(spells_s, default=0) <= reacts_within_s, (interval, house.flaws, spells_s)
        assert sum(spells_s) <= 2 * reacts_within_s, (interval, house.flaws, spells_s)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(12), *range(WITH_A_GENERATOR, WITH_A_GENERATOR + 4), *WITH_MODES])
def test_a_lasting_gap_between_the_ledger_and_the_house_is_reported(seed):
    house = RandomHouse(seed, 150)
    house.run(house.draw.choice([CHEAP, DEAR]), at={45: house.lose_devices, 60: house.change_the_load})
    gaps_kw = [interval.error_kw for interval in house.run(house.draw.choice([CHEAP, DEAR]), 4)]
    blamed = {name for name, each in house.household.status().devices.items() if each.problem}
    assert blamed <= house.flaws.keys(), house.flaws
    assert "offline" in house.flaws.values() or min(gaps_kw[1:]) < 0.4, (house.flaws, gaps_kw)
    assert blamed or min(gaps_kw[1:]) < 0.4, (house.flaws, gaps_kw)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_a_car_that_can_be_ready_is(seed):
    """It needs two thirds of what it gets in the same house if it never waits."""

    def delivered_kwh(needed_kwh):
        house = RandomHouse(seed, 60, ["weak", "capped", "noisy", "slow"], ["car", "battery"])
        house.choose("car", spare_h=3 / 60)
        readings = house.devices["car"].readings
        readings.update(needed_kwh=needed_kwh, leaves_in_h=0.5)
        house.run(CHEAP, 3)
        house.run(100, 27)
        return needed_kwh - readings["needed_kwh"]

    needed_kwh = delivered_kwh(90) * 2 / 3
    assert delivered_kwh(needed_kwh) == pytest.approx(needed_kwh)
