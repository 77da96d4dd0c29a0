"""Readings that stop are noticed by their own pace, long before the device counts as silent."""

import math
from functools import partial

import pytest

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.base_load import BaseLoad
from tests.devices.simulated_home import CHEAP, DEAR, SimulatedHome, battery, heat_pump
from tests.devices.whole_house import House, wallbox

NOTICED_WITHIN_S = 32


def stopping_the_meter(home):
    return partial(setattr, home, "meter_every_s", 10**6)


@pytest.mark.parametrize(
    ("gaps_s", "overdue_after_s"),
    [
        ([1] * 100, 10),
        ([30] * 5, 75),
        ([60, *[0.5] * 6000], 150),
        ([300] * 3, 600),
        ([], 600),
        ([1] * 50 + [500] + [1] * 50, 150),
        ([60, *[1] * 4000], 10),
    ],
    ids=["fast", "slow", "on change", "seldom", "unknown", "after an outage", "an hour later"],
)
def test_a_reading_is_overdue_by_the_pace_of_those_before(gaps_s, overdue_after_s):
    now = 0.0
    port = Port(BaseLoad(), 600, now=lambda: now)
    for gap_s in 0, *gaps_s:
        now += gap_s
        port.report("power_kw", 1)
    now += overdue_after_s
    assert not port.is_overdue(10)
    now += 1
    port.report_if_newer("power_kw", 1, overdue_after_s + 1)  # a frozen sensor's, with its old time
    port.report("power_kw", math.nan)
    assert port.is_overdue(10)


def test_what_can_wait_draws_nothing_under_a_fuse_that_no_meter_shows():
    house = House(car=wallbox(needed_kwh=10, leaves_in_h=40), battery=battery())
    stop = {100: stopping_the_meter(house), 100 + NOTICED_WITHIN_S: house.switch(30)}
    assert house.run(CHEAP, at=stop)[0].devices_kw[120] > 8
    assert house.run(CHEAP)[0].counted_kw < 0.5 and not house.over_s
    assert "readings have stopped" in house.shown("base")
    house.meter_every_s, house.load_amps[0] = 1, 2
    assert house.run(CHEAP, 2)[1].devices_kw[-1] > 8 and not house.shown("base")


def test_duties_and_charge_now_go_on_meanwhile():
    car, van, pump = wallbox(16, 1, 0.5, 0.4), wallbox(16, 1, 10, 40), heat_pump(17)
    home = SimulatedHome(fuse_kw=25, includes=[], car=car, van=van, pump=pump)
    home.choose("van", charge_now=True)
    home.run(DEAR, 12, at={30: stopping_the_meter(home)})
    assert (car.readings["needed_kwh"], van.power_kw, pump.power_kw) == pytest.approx((0, 3.68, 3))


def test_with_no_fuse_nothing_is_held_back():
    home = SimulatedHome(includes=[], battery=battery())
    assert min(home.run(CHEAP, 3, at={30: stopping_the_meter(home)})[2].devices_kw) == 5


@pytest.mark.parametrize(("setting", "price", "load_kw"), [("export", DEAR, 4), ("grid_charge", CHEAP, -4)])
def test_a_battery_that_keeps_to_its_homes_own_power_stops_with_the_meter(setting, price, load_kw):
    home = SimulatedHome(load_kw, includes=[], battery=battery())
    home.choose("battery", **{setting: False})
    home.run(price)
    first, second = home.run(price, 2, at={5: stopping_the_meter(home)})
    assert first.devices_kw[20] == -load_kw
    assert not any(first.devices_kw[5 + NOTICED_WITHIN_S :] + second.devices_kw)
