"""Only measured power counts towards the fuse, a car's departure and the ledger."""

import random

import numpy as np
import pytest

from hushgrid.devices.adapters.port import PHASE_KW
from tests.devices.homes import AGENT, BATTERY, FUSE, PLUGGED_IN, Agent, envelope
from tests.devices.simulated_home import CHEAP, DEAR, Device, SimulatedHome, battery, charger, inverter
from tests.devices.whole_house import KW_PER_AMP, House, late_by, modal_battery, tank, wallbox

REACTS_WITHIN_S = 12
EVERY_MODE = "charge", "hold", "normal", "discharge"


@pytest.mark.parametrize("gives_kw", [0, 1.5])
def test_a_battery_with_modes_is_counted_on_only_for_what_it_gives(gives_kw):
    house = House(35, car=wallbox(), battery=modal_battery(does=lambda kw: max(kw, -gives_kw)))
    house.load_amps[0] = 13
    *_, third = house.run(DEAR, 3)
    assert house.over_s <= 2 * REACTS_WITHIN_S and third.error_kw < 0.1
    assert "does not follow" in house.shown("battery")


def test_nor_for_a_surplus_that_it_does_not_store():
    house = House(terms=envelope(2.0), solar=inverter(6), battery=modal_battery(modes=["hold", "normal"]))
    house.run(CHEAP)
    house.devices["battery"].does = lambda kw: min(kw, 0.0)
    intervals = house.run(CHEAP, 3)
    assert sum(kw < -2.1 for each in intervals for kw in each.devices_kw) <= 2 * REACTS_WITHIN_S
    assert "does not follow" in house.shown("battery")


def test_nor_is_one_that_goes_on_charging_taken_to_store_the_sun():
    house = House(solar=inverter(0.3), car=wallbox(), battery=modal_battery(modes=["hold", "normal"]))
    house.run(CHEAP)
    house.devices["battery"].does = lambda _: 4.0
    assert house.run(CHEAP, 3)[-1].error_kw < 0.1 and house.over_s <= REACTS_WITHIN_S


def test_one_that_stores_what_another_battery_gives_is_reported():
    house = House(battery=modal_battery())
    unlisted = {10: house.switch(-15), 280: house.switch(15)}
    assert house.run(DEAR, 4, at=unlisted)[-1].devices_kw[100] > 1 and "off its setpoints" in house.shown(
        "battery"
    )


def test_one_that_could_export_too_stores_nothing_that_is_bid_as_an_export():
    house = House(other=battery(), battery=modal_battery(5, modes=EVERY_MODE))
    assert house.run(DEAR)[0].error_kw < 0.05


@pytest.mark.parametrize(("volts", "power_factor"), [(212, 0.9), (212, 1), (230, 0.8)])
def test_a_fuse_on_one_phase_is_kept_in_amps(volts, power_factor):
    house = House(car=wallbox(does=lambda kw: kw * volts / 230, reports_every_s=30))
    house.load_amps[0], house.volts, house.power_factor = 22, volts, power_factor
    house.run(CHEAP, 4)
    assert house.over_s <= 2 and house.fullest_amps[-1] == pytest.approx(40, abs=0.5)


class HouseWithPowersByThePhase(House):
    def _read_meter(self):
        for name, amps in zip(PHASE_KW, self._amps(self.behind_meter), strict=True):
            self.ports["base"].report(name, amps * self.volts / 1000)
        SimulatedHome._read_meter(self)


@pytest.mark.parametrize("volts", [212, 230])
@pytest.mark.parametrize("cars_phases", [1, 3])
def test_powers_by_the_phase_keep_the_fuse_at_a_low_voltage(cars_phases, volts):
    car = wallbox(32, cars_phases, does=lambda kw: kw * volts / 230, reports_every_s=30)
    house = HouseWithPowersByThePhase(phases=3, car=car)
    house.load_amps[0], house.volts = 22, volts
    house.run(CHEAP, 4)
    assert house.over_s <= 2 and 0.9 * 40 - 0.1 <= house.fullest_amps[-1] <= 40


def test_they_keep_it_beside_a_battery_too():
    house = HouseWithPowersByThePhase(phases=3, battery=battery())
    house.load_amps[0], house.volts = 22, 207
    house.run(CHEAP, 2)
    assert house.over_s <= 2 and house.fullest_amps[-1] == pytest.approx(40, abs=0.5)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the least current is let through at the nominal voltage"
)
def test_a_car_at_its_least_current_keeps_the_fuse_at_a_low_voltage():
    house = House(shows_amps=False, car=wallbox(does=lambda kw: kw * 212 / 230))
    house.load_amps[0], house.volts = 36, 212
    house.run(CHEAP)
    assert house.over_s <= 2


def test_a_meter_with_only_a_total_keeps_the_fuse_at_a_low_voltage():
    house = House(shows_amps=False, battery=battery())
    house.load_amps[0], house.volts = 22, 212
    house.run(CHEAP)
    assert house.over_s <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a device has 10 s to show that it obeys")
def test_a_battery_that_ignores_its_cut_leaves_the_fuse_passed_for_only_a_reading_or_two():
    house = House(car=wallbox(16), battery=battery(does=lambda _: 5))
    house.run(CHEAP, at={100: house.switch(12)})
    assert house.over_s <= 2


@pytest.mark.parametrize("shows_amps", [False, True])
@pytest.mark.parametrize(
    ("phases", "cars_phases", "cars_amps"), [(1, 1, 16), (3, 3, 16), (3, 3, 20), (3, 1, 16)]
)
def test_a_cut_is_not_scaled_up_for_a_car_with_a_ceiling(phases, cars_phases, cars_amps, shows_amps):
    def does(told_kw):
        return cars_phases * min(told_kw / phases, cars_amps * KW_PER_AMP)

    car = wallbox(32, phases, does=does, reports_every_s=30)
    house = House(35, phases, shows_amps=shows_amps, wired={"car": range(cars_phases)}, car=car)
    house.load_amps = [2, 0, 0][:phases]
    house.run(CHEAP, 2)
    house.run(CHEAP, at={40: house.switch(21)})
    assert house.over_s == 1 and house.devices["car"].power_kw > 0


def test_nor_for_a_battery_with_one():
    house = House(battery=battery(does=lambda kw: min(kw, 2.5)))
    house.run(CHEAP, 2)
    house.run(CHEAP, at={40: house.switch(32)})
    assert house.over_s == 1 and house.fullest_amps[-1] == pytest.approx(40, abs=0.1)


@pytest.mark.parametrize("shows_amps", [False, True])
@pytest.mark.parametrize(
    ("phases", "fuse", "car", "oven", "kettle"), [(1, 40, 32, 19, 10), (3, 25, 16, 13, 3)]
)
def test_a_second_load_is_not_taken_for_a_car_that_has_yet_to_report(
    phases, fuse, car, oven, kettle, shows_amps
):
    house = House(fuse, phases, shows_amps=shows_amps, car=wallbox(car, phases, reports_every_s=60))
    house.load_amps = [2, 0, 0][:phases]
    house.run(CHEAP, at={120: house.switch(oven), 123: house.switch(kettle)})
    assert house.over_s == 2 and house.devices["car"].power_kw > 0


def test_nor_for_long_if_it_comes_just_as_the_car_obeys():
    house = House(car=wallbox(reports_every_s=60))
    house.run(CHEAP, at={120: house.switch(19), 121: house.switch(10)})
    assert house.over_s <= REACTS_WITHIN_S


def test_a_gate_just_after_a_cut_bids_the_load_that_caused_it():
    house = House(car=wallbox(reports_every_s=70))
    house.run(CHEAP, at={290: house.switch(19)})
    assert house.run(CHEAP)[0].error_kw < 0.1 and house.over_s == 1


def test_a_car_that_takes_a_few_seconds_is_cut_only_once():
    house = House(car=wallbox(does=late_by(5), reports_every_s=30))
    house.run(CHEAP, at={120: house.switch(19)})
    assert house.over_s == 6 and min(house.fullest_amps[120:]) > 39.5


@pytest.mark.parametrize("fault", [None, "silent"], ids=["unnoticed", "noticed"])
@pytest.mark.parametrize("inside", [None, []], ids=["behind the meter", "beside it"])
@pytest.mark.parametrize(("lost", "oven_amps"), [("battery", 3), ("battery", 15), ("car", 35)])
def test_the_cut_falls_on_devices_that_can_be_reached(lost, oven_amps, inside, fault):
    house = House(inside=inside, car=wallbox(16, reports_every_s=30), battery=battery())
    house.run(CHEAP, at={60: house.lose(lost, fault), 80: house.switch(oven_amps)})
    assert 1 <= house.over_s <= (1 if fault else REACTS_WITHIN_S)


@pytest.mark.parametrize(
    "limit", [{"amps": 40}, {"amps": 80, "terms": envelope(8.7)}], ids=["fuse", "envelope"]
)
def test_two_batteries_with_modes_take_turns_in_the_spare_room(limit):
    house = House(**limit, one=modal_battery(97.5, 10), two=modal_battery(97.7, 10))
    charged = set()
    note = lambda: charged.update(name for name, each in house.devices.items() if each.power_kw > 0)  # noqa: E731
    (interval,) = house.run(0.0, at=dict.fromkeys(range(300), note))
    assert max(interval.devices_kw) == 5 and charged == {"one", "two"}


def test_two_batteries_with_modes_keep_a_limit_on_exports():
    batteries = {name: modal_battery(24, 10, EVERY_MODE) for name in ("one", "other")}
    (interval,) = House(80, terms=envelope(8.7), **batteries).run(DEAR)
    assert interval.error_kw < 0.05 and min(interval.devices_kw) >= -8.7


def test_a_cut_for_the_envelope_is_not_scaled_up_for_a_car_that_tapers():
    house = House(80, terms=envelope(6.0), car=wallbox(), tank=tank(60))
    house.devices["car"].does = lambda kw: min(kw, 5 - house.now / 600)
    house.run(CHEAP, 3)
    house.devices["tank"].does = lambda _: 3.5
    (interval,) = house.run(CHEAP)
    assert 0 < sum(kw > 6.2 for kw in interval.devices_kw) <= REACTS_WITHIN_S


def test_a_load_is_not_taken_for_a_battery_that_holds_and_reports():
    house = House(
        25,
        3,
        shows_amps=False,
        car=wallbox(32, 3),
        solar=inverter(1),
        battery=modal_battery(modes=["hold", "normal"]),
    )
    house.run(CHEAP)
    house.fullest_amps.clear()
    house.run(CHEAP, at={100: house.switch(5, 2), 101: house.switch(7, 2)})
    assert house.ports["battery"].command.mode == "hold" and 0 < house.over_s <= REACTS_WITHIN_S


def test_panels_that_the_meter_may_include_make_no_room_twice():
    house = House(25, is_said=False, inside=["solar"], shows_amps=False, solar=inverter(1.5), car=wallbox())
    house.load_amps[0] = 10
    house.run(CHEAP)
    assert house.over_s <= 1


SLOW_CARS = {
    "one phase of three": lambda kw: kw / 3,
    "a ceiling": lambda kw: min(kw, 5.5),
    "210 V": lambda kw: kw * 0.91,
}


@pytest.mark.parametrize("does", SLOW_CARS.values(), ids=SLOW_CARS)
def test_a_car_that_draws_less_than_it_is_told_is_ready_in_time(does):
    car = charger(does(11.04) * 36 / 60, 40 / 60, does=does)
    car.table["spare_h"] = 1 / 60
    home = SimulatedHome(includes=[], car=car)
    home.run(CHEAP, 3)
    home.run(DEAR, 37)
    assert car.readings["needed_kwh"] == 0


def test_and_at_its_next_stay_too():
    car = charger(0.3, does=lambda kw: kw / 3)
    home = SimulatedHome(includes=[], car=car)
    home.run(CHEAP, 8)
    car.readings.update(needed_kwh=3.68 * 30 / 60, leaves_in_h=50 / 60)
    home.run(DEAR, 50)
    assert car.readings["needed_kwh"] == 0


def test_a_late_car_that_ignores_its_cut_is_reported_and_bid_at_what_it_draws():
    home = SimulatedHome(12, fuse_kw=17, includes=[], car=charger(40, leaves_in_h=1, does=lambda _: 11.04))
    assert home.run(DEAR, 3)[-1].error_kw < 0.05 and "does not follow" in home.shown("car")


def slow_generator(ramp_kw, follows):
    noise, state = random.Random(0), {"kw": -5000.0}

    def does(told_kw):
        state["kw"] += follows * min(max(told_kw - state["kw"], -ramp_kw / 60), ramp_kw / 60)
        return state["kw"] + noise.uniform(-5, 5)

    table = {"kind": "generator", "max_kw": 9000, "ramp_kw_per_min": ramp_kw, "cost": {"a": 1, "b": 55}}
    return SimulatedHome(includes=[], it=Device(table, does=does, own_kw=-5000))


@pytest.mark.parametrize("price", [CHEAP, DEAR])
@pytest.mark.parametrize("ramp_kw", [200, 350, 700])
def test_a_slow_generator_is_reported_if_it_is_stuck_and_only_then(ramp_kw, price):
    stuck, sound = slow_generator(ramp_kw, follows=False), slow_generator(ramp_kw, follows=True)
    assert max(interval.error_kw for interval in stuck.run(price, 6)[2:]) < 20
    sound.run(price, 5)
    assert "does not follow" in stuck.shown("it") and not sound.shown("it")


@pytest.mark.parametrize("make", [tank, modal_battery])
def test_a_device_that_cannot_be_told_less_is_bid_at_the_more_that_it_draws(make):
    home = SimulatedHome(includes=[], it=make(does=lambda kw: 1.17 * kw))
    assert max(interval.error_kw for interval in home.run(CHEAP, 6)[2:]) < 0.05
    assert "draws 117% of what it is told" in home.shown("it")


@pytest.mark.parametrize(("phases", "volts"), [(1, 230), (3, 230), (3, 216)])
def test_rounding_down_to_whole_amps_is_not_taken_for_a_cars_ceiling(phases, volts):
    car = wallbox(16, phases, does=lambda kw: int(kw / phases / KW_PER_AMP + 1e-6) * phases * volts / 1000)
    home = SimulatedHome(17 - 7.9 * phases * KW_PER_AMP, fuse_kw=17, includes=[], car=car)
    home.run(CHEAP, 4)
    home.load_kw = 0.5
    home.run(CHEAP, 2)
    assert car.power_kw == pytest.approx(16 * phases * volts / 1000) and "follow" not in home.shown("car")


@pytest.mark.parametrize("does", [lambda kw: min(kw, 0.5), lambda _: -2.0], ids=["short", "astray"])
def test_what_was_learnt_of_a_device_outlasts_a_restart_unless_its_rating_changes(does):
    home = SimulatedHome(includes=[], it=battery(does=does))
    home.run(CHEAP, 3)
    home.restart()
    assert home.run(CHEAP)[0].error_kw < 0.05 and "does not follow" in home.shown("it")
    home.ports["it"].rated_kw = 0.5
    home.restart()
    assert not home.shown("it")


@pytest.mark.parametrize("every_s", [1, 60])
@pytest.mark.parametrize("water_c", [44, 45.4])
def test_a_small_tank_is_heated_only_to_its_limit_and_is_counted_so(water_c, every_s):
    house = House(tank=tank(water_c, litres=30, max_c=50, reports_every_s=every_s))
    (interval,) = house.run(DEAR)
    assert house.devices["tank"].readings["water_c"] == pytest.approx(50, abs=0.05)
    assert interval.error_kw < 0.05


@pytest.mark.parametrize(("base_kw", "leaves_in_h"), [(0.7, 8), (2.7, 0.5), (9.5, 8), (-7, 8)])
def test_a_bid_is_cut_to_its_homes_rating_so_that_nobody_sees_it_left_out(tmp_path, base_kw, leaves_in_h):
    agent = Agent(tmp_path, f"[devices.base]\nincludes = []\n{BATTERY}[devices.car]\n", top=FUSE)
    agent.home._membership.fleet.rating_of = rating_of = np.full(1, 10.0).take
    agent.report("base", power_kw=base_kw)
    agent.report("battery", power_kw=0, soc_percent=50)
    agent.report("car", **PLUGGED_IN | {"leaves_in_h": leaves_in_h})
    bids = agent.home.bids(0, AGENT)
    assert not len(bids.unsound_agents(rating_of))
    assert max(bids.p_max_kw.sum(), -bids.p_min_kw.sum()) == pytest.approx(10)


def test_a_charger_that_is_out_of_reach_just_at_a_gate_is_not_let_go():
    home = SimulatedHome(includes=[], car=charger())
    home.run(DEAR)
    home.ports["car"].lose_link("silent: the charger is not connected")
    assert "not connected" in home.shown("car")
    (interval,) = home.run(DEAR, at={2: lambda: setattr(home.ports["car"], "fault", None)})
    assert not any(interval.devices_kw)


@pytest.mark.parametrize("spread_s", [40, 0], ids=["one of its parts is old", "its clock is slow"])
def test_a_meter_whose_reading_seems_old_does_not_count_a_step_twice(spread_s):
    home = SimulatedHome(1, fuse_kw=14, behind_meter=["car"], includes=["car"], car=charger())
    meter, car = home.ports["base"], home.devices["car"]
    home._read_meter = lambda: meter.report_if_newer("power_kw", 1 + car.power_kw, 40, spread_s)
    home.run(DEAR, 2)
    intervals = home.run(CHEAP, 2)
    assert min(min(each.devices_kw) for each in intervals) > 11 and intervals[1].error_kw < 0.05
