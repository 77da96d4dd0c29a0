"""A device that obeys loses nothing by reporting seldom, or by tapering as it fills."""

from functools import partial

import pytest

from hushgrid.devices.trace import Trace
from tests.devices.homes import AGENT
from tests.devices.simulated_home import CHEAP, DEAR, SimulatedHome, battery, charger, heat_pump, inverter
from tests.devices.whole_house import KW_PER_AMP, House, wallbox


@pytest.mark.parametrize("oven_at", [100, 120, 140])
@pytest.mark.parametrize("make", [wallbox, battery])
def test_a_device_beside_the_meter_is_cut_only_once(make, oven_at):
    house = House(inside=[], it=make(reports_every_s=60))
    house.run(CHEAP, at={oven_at: house.switch(22)})
    assert house.over_s == 1 and min(house.fullest_amps[oven_at:]) > 39.5


@pytest.mark.parametrize("oven_at", [100, 110, 120])
def test_the_heating_has_its_room_back_as_soon_as_the_car_shows_its_cut(oven_at):
    house = House(50, inside=[], car=wallbox(32, 1, 30, 8, reports_every_s=30), pump=heat_pump(17))
    house.run(CHEAP, at={oven_at: house.switch(19)})
    assert house.over_s == 1 and min(house.fullest_amps[oven_at + 32 :]) > 49.5


@pytest.mark.parametrize("shows_amps", [False, True])
@pytest.mark.parametrize("oven_at", [255, 270, 280])
def test_a_gate_keeps_a_cut_that_only_a_slow_meter_has_shown(oven_at, shows_amps):
    house = House(shows_amps=shows_amps, car=wallbox(reports_every_s=80))
    house.meter_every_s = 15
    house.run(CHEAP, at={oven_at: house.switch(16)})
    over_s = house.over_s
    assert house.run(CHEAP)[0].error_kw < 0.1 and house.over_s == over_s


@pytest.mark.parametrize("restarts", [False, True])
def test_a_taper_does_not_hurry_the_next_stay(restarts):
    car = charger(10, leaves_in_h=1)
    home = SimulatedHome(includes=[], car=car)
    home.run(CHEAP)
    car.does = lambda kw: min(kw, 1.0)
    home.run(CHEAP, 4)
    if restarts:
        home.ports["car"].powers = Trace()
        home.restart()
        home.run(CHEAP)
    car.readings["needed_kwh"], car.does = 0, lambda _: 0.0
    home.run(CHEAP, 2)
    car.does = lambda kw: kw
    car.readings.update(needed_kwh=40, leaves_in_h=12)
    assert not any(kw for interval in home.run(DEAR, 3) for kw in interval.devices_kw)


def test_a_car_that_comes_between_two_gates_is_not_capped_at_the_last_ones_taper():
    car = charger(does=lambda kw: min(kw, 0.5))
    home = SimulatedHome(includes=[], car=car)

    def swap(needed_kwh):
        car.readings["needed_kwh"], car.does = needed_kwh, lambda kw: kw

    home.run(CHEAP, 4)
    assert "does not follow" in home.shown("car")
    home.run(CHEAP, at={10: lambda: swap(0), 30: lambda: swap(20)})
    assert home.run(CHEAP)[0].devices_kw[-1] > 11


def test_a_car_whose_stamps_are_slow_is_not_cut_for_starting():
    house = House(car=wallbox(leaves_in_h=40))
    port, report = house.ports["car"], house.ports["car"].report
    port.report = lambda name, value, *stamp: (
        report(name, value, *stamp) if stamp else port.report_if_newer(name, value, 30)
    )
    house.run(DEAR)
    assert min(house.run(CHEAP)[0].devices_kw) > 7.3


def test_a_car_that_draws_an_amp_less_than_it_is_told_is_not_capped_at_a_cut():
    house = House(car=wallbox(does=lambda kw: max(0.0, kw - KW_PER_AMP)))
    house.load_amps[0] = 33
    house.run(CHEAP, 3)
    house.load_amps[0] = 2
    assert house.run(CHEAP, 2)[1].devices_kw[-1] > 7 and house.over_s <= 2


def test_a_battery_is_not_cut_at_the_first_gate_though_the_meter_shows_its_start_first():
    house = House(battery=battery(reports_every_s=5))
    assert min(house.run(CHEAP)[0].devices_kw) == 5


@pytest.mark.parametrize("cloud_kw", [1.2, 3])
def test_panels_get_their_room_back_after_a_cloud_though_the_meter_shows_the_sun_first(cloud_kw):
    panels = inverter(6, reports_every_s=2)
    house = House(20, 3, solar=panels)
    house.run(CHEAP)
    sun = {51: partial(setattr, panels, "own_kw", cloud_kw), 81: partial(setattr, panels, "own_kw", 6)}
    assert max(house.run(CHEAP, at=sun)[0].devices_kw[85:]) < -4.5
    assert max(house.fullest_amps[300:]) < 20.1


def test_a_setpoint_that_a_gate_cuts_before_the_next_record_is_marked_stale():
    home = SimulatedHome(includes=[], battery=battery(), car=charger())
    home.run(CHEAP)
    home.ports["battery"].report("soc_percent", 100)
    home.household.bids(1, AGENT)
    assert home.ports["battery"].command[:2] == (0, True)
    assert not home.ports["car"].command.stale and not home.household.status().stale_for


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="beside the meter, a car that has yet to report may be lost"
)
def test_the_heating_stays_on_while_a_car_beside_the_meter_has_yet_to_show_its_cut():
    house = House(50, inside=[], car=wallbox(32, 1, 30, 8, reports_every_s=30), pump=heat_pump(17))
    house.run(CHEAP, at={120: house.switch(19)})
    assert min(house.fullest_amps[120:]) > 49.5
