"""A car is ready beside other duties, and no room or power is counted on from a device that is silent."""

import pytest

from tests.devices.simulated_home import CHEAP, DEAR, SimulatedHome, battery, heat_pump, inverter
from tests.devices.whole_house import KW_PER_AMP, House, tank, wallbox


def test_a_car_plans_on_the_room_that_the_heating_leaves():
    car = wallbox(needed_kwh=0.8, leaves_in_h=0.5)
    home = SimulatedHome(1, 6, includes=[], car=car, pump=heat_pump(17))
    home.choose("car", spare_h=0.02)
    home.run(DEAR, 30)
    assert car.readings["needed_kwh"] == 0


@pytest.mark.parametrize("phases", [1, 3])
@pytest.mark.parametrize(
    ("make", "reading", "before_c", "after_c"), [(heat_pump, "indoor_c", 20, 17), (tank, "water_c", 55, 40)]
)
def test_and_on_what_it_will_leave_once_it_must_run(make, reading, before_c, after_c, phases):
    car, heating = wallbox(16, phases, 0.7, 0.4), make(before_c)
    home = SimulatedHome(1.5, 7, includes=[], car=car, heating=heating)
    home.choose("car", spare_h=0.02)
    home.run(DEAR, 12)
    heating.readings[reading] = after_c
    home.run(DEAR, 12)
    assert car.readings["needed_kwh"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no weather foretold that the pump must run")
def test_even_if_the_heating_needs_far_more_than_the_weather_calls_for():
    car, pump = wallbox(16, 1, 0.3, 0.2), heat_pump()
    pump.readings["outdoor_c"] = 25
    home = SimulatedHome(1.5, 7, includes=[], car=car, pump=pump)
    home.choose("car", spare_h=0.02)
    home.run(DEAR, 6)
    pump.readings["indoor_c"] = 17
    home.run(DEAR, 6)
    assert car.readings["needed_kwh"] == 0


@pytest.mark.parametrize(("fuse_kw", "needed_kwh", "leaves_in_h"), [(7, 10, 12), (17, 0.7, 0.6)])
def test_but_it_still_waits_where_there_is_time_or_room(fuse_kw, needed_kwh, leaves_in_h):
    car = wallbox(16, 1, needed_kwh, leaves_in_h)
    home = SimulatedHome(1.5, fuse_kw, includes=[], car=car, pump=heat_pump(), tank=tank(55))
    assert not any(home.run(DEAR, 2)[1].devices_kw)


def test_the_car_that_leaves_first_has_the_room_first():
    car = wallbox(needed_kwh=1.5, leaves_in_h=0.25)
    home = SimulatedHome(0.5, 9.2, includes=[], van=wallbox(needed_kwh=50, leaves_in_h=7), car=car)
    intervals = home.run(DEAR, 15)
    assert car.readings["needed_kwh"] == 0 and max(max(each.house_kw) for each in intervals) < 9.21


def test_one_whose_departure_has_passed_comes_after_one_that_can_be_ready():
    car = wallbox(needed_kwh=0.5, leaves_in_h=0.1)
    SimulatedHome(0.5, 9.2, includes=[], van=wallbox(leaves_in_h=0), car=car).run(DEAR, 6)
    assert car.readings["needed_kwh"] == 0


def test_two_cars_whose_least_currents_do_not_both_fit_take_turns():
    cars = {name: wallbox(16, 3, 1.4, 0.5) for name in ("car", "van")}
    home = SimulatedHome(5, 12.4, includes=[], **cars)
    for name in cars:
        home.choose(name, spare_h=0.05)
    home.run(DEAR, 30)
    assert [car.readings["needed_kwh"] for car in cars.values()] == [0, 0]


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_fuse_in_kilowatts_leaves_the_heating_its_duty_beside_a_car_that_does_not_obey(is_lost):
    car, pump = wallbox(16, does=lambda _: 3.68), heat_pump(16)
    home = SimulatedHome(1.5, 12, includes=[], car=car, pump=pump)
    car.is_online = not is_lost
    for _ in range(12):
        home.run(CHEAP)
        assert pump.power_kw == pytest.approx(3)


@pytest.mark.parametrize(("pumps", "car_kw"), [(0, 7.36), (1, 5.9), (2, 2.9)])
def test_charge_now_takes_all_that_the_fuse_leaves_beside_the_heating(pumps, car_kw):
    heating = {f"pump_{k}": heat_pump(16) for k in range(pumps)}
    house = House(40, car=wallbox(needed_kwh=10, leaves_in_h=12), **heating)
    house.load_amps = [0.3 / KW_PER_AMP]
    house.choose("car", charge_now=True)
    assert house.run(DEAR, 2)[1].error_kw < 0.05 and not house.over_s
    assert house.devices["car"].power_kw == pytest.approx(car_kw, abs=0.03)


def test_panels_that_are_lost_with_their_meter_make_no_room():
    house = House(25, solar=inverter(5), car=wallbox())
    house.run(CHEAP)
    house.devices["solar"].is_online, house.devices["solar"].power_kw, house.meter_every_s = False, 0, 10**6
    for name in "solar", "base":
        house.ports[name].lose_link("silent")
    house.run(CHEAP, 2)
    assert house.over_s <= 2


@pytest.mark.parametrize(("fault", "noticed_after_s"), [(None, 600), ("silent", 0)])
def test_panels_beside_the_meter_make_no_room_once_they_are_lost(fault, noticed_after_s):
    house = House(25, inside=[], solar=inverter(5), car=wallbox())
    house.run(CHEAP)
    house.devices["solar"].is_online, house.devices["solar"].power_kw = False, 0
    if fault:
        house.ports["solar"].lose_link(fault)
    house.run(CHEAP, 3)
    assert house.over_s <= noticed_after_s + 2 and house.fullest_amps[-1] > 24.5


@pytest.mark.parametrize("export", [False, True])
def test_a_battery_that_keeps_to_its_homes_own_use_is_let_go_while_the_meter_is_silent(export):
    home = SimulatedHome(4, includes=[], battery=battery())
    home.choose("battery", export=export)
    home.meter_every_s = 10**6
    home.run(DEAR, 12)
    assert (home.ports["battery"].command is not None) == export
    assert export or "base is silent" in home.shown("battery")
    home.meter_every_s = 1
    assert home.run(DEAR, 2)[1].devices_kw[-1] <= -4


def test_panels_that_trip_unannounced_make_no_room_either():
    house = House(25, inside=[], solar=inverter(5), car=wallbox())
    house.run(CHEAP)
    house.devices["solar"].is_online, house.devices["solar"].power_kw = False, 0
    house.run(CHEAP, 3)
    assert house.over_s <= 12
