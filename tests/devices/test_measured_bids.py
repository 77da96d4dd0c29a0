"""The market counts what a home really draws, though its devices misbehave or its meter includes them."""

import random
from dataclasses import replace
from functools import partial

import pytest

from hushgrid.devices.adapters.sunlight import Sunlight
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.terms import NO_TERMS
from tests.devices.homes import AGENT, Agent, Home, base, envelope
from tests.devices.simulated_home import (
    CHEAP,
    DEAR,
    NEGATIVE,
    Device,
    SimulatedHome,
    battery,
    charger,
    heat_pump,
    inverter,
)
from tests.devices.whole_house import House, modal_battery, wallbox

GENERATOR = {"kind": "generator", "max_kw": 9, "ramp_kw_per_min": 30, "cost": {"a": 1, "b": 50}}
MISBEHAVING = {
    "a car on one phase of three": (CHEAP, lambda: charger(does=lambda kw: kw / 3)),
    "a car with a smaller charger of its own": (CHEAP, lambda: charger(does=lambda kw: min(kw, 7))),
    "a charger that ignores its limit": (DEAR, lambda: charger(does=lambda _: 11.04)),
    "a charger that never goes below 6 A": (DEAR, lambda: charger(does=lambda kw: max(kw, 4.14))),
    "a car that waits for its own timer": (CHEAP, lambda: charger(does=lambda _: 0.0)),
    "a battery that takes 500 W": (CHEAP, lambda: battery(does=lambda kw: min(kw, 0.5))),
    "a battery that will not charge": (CHEAP, lambda: battery(does=lambda kw: min(kw, 0.0))),
    "a battery that gives half": (DEAR, lambda: battery(does=lambda kw: kw / 2)),
    "a battery that goes its own way": (CHEAP, lambda: battery(does=lambda _: -2.0)),
    "a battery that is wired backwards": (CHEAP, lambda: battery(does=lambda kw: -kw)),
    "a pump on its own thermostat": (DEAR, lambda: heat_pump(does=lambda _: 1.8)),
    "a pump that modulates": (CHEAP, lambda: heat_pump(does=lambda kw: min(kw, 1.1))),
    "an inverter that ignores its limit": (NEGATIVE, lambda: inverter(4, does=lambda _: 6.0)),
    "a generator that has tripped": (DEAR, lambda: Device(GENERATOR, does=lambda _: 0.0)),
    "a generator that is derated": (DEAR, lambda: Device(GENERATOR, does=lambda kw: max(kw, -6.0))),
}
each_misbehaving = pytest.mark.parametrize(("price", "make"), MISBEHAVING.values(), ids=MISBEHAVING)


def worst_kw(intervals):
    return max(interval.error_kw for interval in intervals)


@each_misbehaving
def test_a_device_that_does_not_follow_is_bid_at_what_it_does_by_the_third_interval(price, make, caplog):
    home = SimulatedHome(it=make())
    first, _, *later = home.run(price, 8)
    assert first.error_kw > 1 and worst_kw(later) < 0.05
    assert "does not follow its setpoint" in home.shown("it")
    assert caplog.text.count("it does not follow its setpoint") == 1


@each_misbehaving
def test_it_is_tried_again_and_is_steered_in_full_once_it_is_mended(price, make):
    home, sound = SimulatedHome(it=make()), SimulatedHome(it=make())
    sound.devices["it"].does = lambda kw: kw
    home.run(price, 4)
    home.devices["it"].does = lambda kw: kw
    last = home.run(price, 15)[-1]
    assert last.error_kw < 0.3 and not home.shown("it")
    assert last.counted_kw == pytest.approx(sound.run(price, 2)[-1].counted_kw, abs=0.05)


@pytest.mark.parametrize(
    ("price", "make"),
    [
        MISBEHAVING["a battery that will not charge"],
        MISBEHAVING["a generator that is derated"],
        (CHEAP, lambda: charger(phases=1, does=lambda kw: min(kw, 2))),
        (CHEAP, lambda: modal_battery(does=lambda kw: min(kw, 0))),
        (CHEAP, lambda: modal_battery(does=lambda kw: min(kw, 2))),
        (DEAR, lambda: modal_battery(does=lambda kw: max(kw, 0))),
    ],
)
def test_a_retry_is_not_bid_and_shows_when_a_device_is_mended(price, make):
    home = SimulatedHome(2, includes=[], it=make())
    home.devices["it"].others_kw = 2
    first, _, _, *later = home.run(price, 18)
    assert first.error_kw > 1 and worst_kw(later) < 0.05 and "does not follow" in home.shown("it")
    home.devices["it"].does = lambda kw: kw
    last = home.run(price, 26)[-1]
    assert last.error_kw < 0.05 and last.counted_kw == pytest.approx(first.counted_kw, abs=0.05)


def test_a_car_that_drew_less_than_its_least_current_is_retried_at_that():
    home = SimulatedHome(includes=[], it=charger(phases=1, does=lambda kw: min(kw, 0.46)))
    assert home.run(CHEAP, 6)[-1].counted_kw < 1
    home.devices["it"].does = lambda kw: kw
    assert min(home.run(CHEAP, 16)[-1].devices_kw) == pytest.approx(3.68)


def test_retries_come_ever_more_seldom_and_are_marked_stale():
    home = SimulatedHome(it=battery(does=lambda kw: min(kw, 0.0)))
    seen = [(home.run(CHEAP)[0].error_kw, home.ports["it"].command.stale) for _ in range(45)]
    assert [k for k, (error_kw, _) in enumerate(seen) if error_kw > 0.05] == [0, 1]
    assert [k for k, (_, is_stale) in enumerate(seen) if is_stale] == [14, 39]


@pytest.mark.parametrize("name", ["a car on one phase of three", "a battery that will not charge"])
def test_one_that_only_falls_short_still_answers_the_price(name):
    home = SimulatedHome(it=MISBEHAVING[name][1]())
    home.run(CHEAP, 3)
    dear, cheap = home.run(DEAR) + home.run(CHEAP)
    assert worst_kw([dear, cheap]) < 0.05 and cheap.counted_kw - dear.counted_kw > 3


def test_a_charger_that_always_runs_is_noticed_though_every_other_setpoint_asks_for_that():
    home = SimulatedHome(it=charger(does=lambda _: 11.04))
    intervals = [interval for price in [DEAR, CHEAP] * 4 for interval in home.run(price)]
    assert worst_kw(intervals[3:]) < 0.05


@pytest.mark.parametrize("share", [0.92, 0.95])
def test_a_slow_generator_that_gives_a_little_less_than_it_is_told_is_not_run_down(share):
    table = GENERATOR | {"max_kw": 9000, "ramp_kw_per_min": 150}
    home = SimulatedHome(includes=[], it=Device(table, own_kw=-5000, does=lambda kw: share * kw))
    intervals = home.run(DEAR, 24)
    outputs_kw = [round(-interval.devices_kw[-1]) for interval in intervals[2:]]
    assert outputs_kw == sorted(outputs_kw) and outputs_kw[-1] > 5000 and intervals[-1].error_kw < 1


@pytest.mark.parametrize("names", [("modal", "other"), ("other", "modal")])
def test_a_battery_bids_no_export_that_one_with_modes_would_store(names):
    devices = {"modal": modal_battery(), "other": battery()}
    house = House(**{name: devices[name] for name in names})
    assert house.run(DEAR)[0].error_kw < 0.05 and devices["modal"].power_kw < 0.05


def test_silence_is_reported_without_waiting_for_a_gate():
    home = SimulatedHome(it=battery())
    home.run(CHEAP)
    home.now += 601
    assert "silent" in home.shown("it")


def test_two_like_batteries_with_modes_and_room_for_one_do_not_both_wait():
    home = SimulatedHome(fuse_kw=7, includes=[], one=modal_battery(), other=modal_battery())
    assert all(interval.counted_kw >= 5.5 for interval in home.run(CHEAP, 3))


@pytest.mark.parametrize("volts", [216, 250])
def test_another_voltage_is_allowed_for_and_is_no_problem(volts):
    home = SimulatedHome(it=charger(does=lambda kw: kw * volts / 230))
    assert worst_kw(home.run(CHEAP, 5)[2:]) < 0.1 and not home.shown("it")


@pytest.mark.parametrize("every_s", [1, 25, 70])
def test_devices_that_follow_are_never_blamed_however_seldom_they_report(every_s):
    how, draw = {"reports_every_s": every_s}, random.Random(every_s)
    devices = {
        "battery": battery(**how),
        "pump": heat_pump(**how),
        "car": charger(1, **how),
        "solar": inverter(3),
    }
    home = SimulatedHome(**devices)
    for _ in range(20):
        home.run(draw.choice([NEGATIVE, CHEAP, 60, 80, 100, 140, DEAR]))
        assert not any(map(home.shown, ["base", *devices]))


def test_nor_is_one_that_cycles_to_the_right_mean():
    home = SimulatedHome(it=battery())
    home.devices["it"].does = lambda kw: kw + (0.9 if home.now % 4 < 2 else -0.9)
    home.run(CHEAP, 5)
    assert not home.shown("it")


def test_one_that_cannot_be_steered_is_bid_at_each_new_reading():
    home = SimulatedHome(it=battery())
    home.ports["it"].fault = "it refuses"
    for home.devices["it"].own_kw in (2, -3):
        assert home.run(CHEAP, 2)[1].error_kw < 0.01


LAYOUTS = [(), ("car",), ("battery",), ("car", "battery", "solar")]


@pytest.mark.parametrize("behind_meter", LAYOUTS, ids="+".join)
@pytest.mark.parametrize(("meter_every_s", "car_every_s"), [(1, 1), (10, 1), (1, 15)])
def test_a_device_behind_the_meter_is_counted_once(behind_meter, meter_every_s, car_every_s):
    devices = {"car": charger(60, reports_every_s=car_every_s), "battery": battery(), "solar": inverter(3.4)}
    home = SimulatedHome(behind_meter=behind_meter, includes=behind_meter, **devices)
    home.meter_every_s = meter_every_s
    assert worst_kw(home.run(DEAR) + home.run(CHEAP, 2) + home.run(DEAR)) < 0.05
    assert home.household.net_kw() == pytest.approx(0.5 - 3.4 - 5)


@pytest.mark.parametrize("car_every_s", [1, 30])
def test_such_a_car_does_not_keep_stopping_to_spare_the_fuse(car_every_s):
    home = SimulatedHome(
        0.5, 14, behind_meter=["car"], includes=["car"], car=charger(reports_every_s=car_every_s)
    )
    home.run(DEAR)
    later = home.run(CHEAP, 7)
    assert min(min(interval.devices_kw) for interval in later) == pytest.approx(11.04)


def test_panels_that_are_held_give_just_what_is_counted():
    home = SimulatedHome(includes=[], solar=inverter(5))
    assert worst_kw(home.run(NEGATIVE, 3)[1:]) < 0.01


def test_one_that_the_file_leaves_out_is_counted_once_from_its_second_step():
    home = SimulatedHome(behind_meter=["car", "solar"], includes=["solar"], car=charger(), solar=inverter(2))
    intervals = [interval for price in [DEAR, CHEAP] * 3 for interval in home.run(price)]
    assert worst_kw(intervals[3:]) < 0.05 and 'includes = ["solar", "car"]' in home.shown("base")
    home.restart()
    assert worst_kw(home.run(CHEAP, 2)) < 0.05 and "moves with car" in home.shown("base")


def test_a_battery_that_is_cut_as_the_house_draws_more_is_not_thought_to_have_left_the_meter():
    home = SimulatedHome(1, 7, behind_meter=["battery"], includes=[], battery=battery())
    for price in DEAR, 60, DEAR, CHEAP, CHEAP:
        home.run(price)
    for _ in range(6):
        home.run(CHEAP, at={25: partial(setattr, home, "load_kw", home.load_kw + 0.9)})
        assert 'includes = ["battery"]' in home.shown("base")


def test_a_kettle_that_once_starts_with_the_car_does_not_put_that_behind_the_meter():
    home = SimulatedHome(includes=[], it=charger(phases=1))
    home.run(DEAR)
    kettle = {0: partial(setattr, home, "load_kw", 4.2), 30: partial(setattr, home, "load_kw", 0.5)}
    for _ in range(2):
        home.run(CHEAP, at=kettle)
        assert not home.shown("base")
        home.run(DEAR)


@pytest.mark.parametrize("loss", ["lose_link", "lose_broker"])
def test_no_price_is_counted_on_to_move_a_device_that_can_not_be_reached(loss):
    home = SimulatedHome(includes=[], it=battery())
    home.run(CHEAP)
    home.devices["it"].is_online = False
    getattr(home.ports["it"], loss)("silent: it is lost")
    home.run(CHEAP)
    assert worst_kw(home.run(DEAR)) < 0.05 and home.ports["it"].command.setpoint_kw == 5


def test_an_inverter_that_rounds_its_limit_down_is_still_known_to_have_its_sun():
    solar = inverter(8, does=lambda kw: min(kw, 10) // 0.1 * 0.1)
    solar.table["peak_kw"] = 10
    home = SimulatedHome(0.39, terms=replace(NO_TERMS, fee=150.0), includes=[], solar=solar)
    assert home.run(-50.0, 3)[-1].devices_kw[5] > -0.4 and home.run(100.0)[0].error_kw < 0.05


def test_a_paused_car_keeps_the_room_that_is_there_all_along():
    house = House(25, inside=[], car=wallbox(reports_every_s=2))
    house.ports["car"].paused = True
    (interval,) = house.run(CHEAP, at={100: house.switch(3), 105: house.switch(-3)})
    assert min(interval.devices_kw[90:]) == pytest.approx(20 * 0.23, abs=0.05)


def busy_house(seed):
    """Loads of 0.1 to 3.7 kW come and go, clouds pass, and devices ramp and report at their own pace."""
    draw, loads = random.Random(seed), []

    def ramping(kw_per_s):
        power_kw = 0.0

        def does(told_kw):
            nonlocal power_kw
            power_kw += min(max(told_kw - power_kw, -3 * kw_per_s), kw_per_s)
            return power_kw * draw.gauss(1, 0.003)

        return does

    def second():
        if draw.random() < 1 / 240:
            loads.append((draw.choice([0.1, 0.8, 2, 3, 3.7]), home.now + draw.expovariate(1 / 200)))
        home.load_kw = draw.gauss(0.3, 0.02) + sum(kw for kw, ends_at in loads if ends_at > home.now)
        cloud_kw = draw.uniform(-2, 2) if draw.random() < 1 / 300 else draw.gauss(0, 0.02)
        devices["solar"].own_kw = min(max(devices["solar"].own_kw + cloud_kw, 0), 6)

    devices = {
        "car": charger(200, 40, does=ramping(1), reports_every_s=draw.choice([5, 30])),
        "battery": battery(does=ramping(2), reports_every_s=draw.choice([1, 10])),
        "pump": heat_pump(does=ramping(0.05), reports_every_s=draw.choice([10, 60])),
        "solar": inverter(3),
    }
    inside = [[], ["car"], [*devices]][seed % 3]
    home = SimulatedHome(fuse_kw=17, behind_meter=inside, includes=inside, **devices)
    home.meter_every_s = draw.choice([1, 10])
    return home, dict.fromkeys(range(300), second)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_in_a_busy_house_no_device_is_blamed(seed, monkeypatch):
    monkeypatch.setattr("tests.devices.simulated_home.PERIOD_S", 300)
    home, at = busy_house(seed)
    for price in [CHEAP, 60, DEAR, NEGATIVE, 100, 140] * 3:
        home.run(price, at=at)
        assert not any("does not follow" in home.shown(name) for name in home.devices)
        assert "moves with" not in home.shown("base")


@pytest.mark.parametrize("rise_kw", [9, 0.6], ids=["quick", "slow"])
@pytest.mark.parametrize(
    ("before_kw", "after_kw"), [(5, 0), (5, 2), (0, 5)], ids=["sunset", "cloud", "sunrise"]
)
def test_panels_that_were_held_at_zero_deliver_what_they_are_then_scheduled(rise_kw, before_kw, after_kw):
    home = SimulatedHome(solar=inverter(before_kw))
    home.devices["solar"].rise_kw = rise_kw
    home.run(CHEAP)
    home.run(NEGATIVE)
    home.devices["solar"].own_kw = after_kw
    held = home.run(NEGATIVE, 2)
    assert all(sum(map(bool, interval.devices_kw)) <= 15 for interval in held)
    (interval,) = home.run(CHEAP)
    assert (interval.counted_kw, interval.house_kw[-1]) == pytest.approx((0.5 - after_kw,) * 2, abs=0.05)


def test_panels_see_the_sun_rise_though_a_battery_fills_the_envelope():
    home = SimulatedHome(terms=envelope(5.0), solar=inverter(0), battery=battery())
    home.run(DEAR)
    home.devices["solar"].own_kw = 4
    intervals = home.run(DEAR, 3)
    assert min(min(interval.devices_kw) for interval in intervals) >= -5.002
    assert [device.power_kw for device in home.devices.values()] == pytest.approx([-4, -1])


@pytest.mark.parametrize("rise_kw", [9, 0.6], ids=["quick", "slow"])
def test_a_restart_frees_no_inverter_that_is_held_and_its_sun_is_measured_again(rise_kw):
    home = SimulatedHome(solar=inverter(5))
    home.run(NEGATIVE)
    home.devices["solar"].rise_kw = rise_kw
    home.ports["solar"].sun = Sunlight(seed=0)
    home.restart()
    (interval,) = home.run(NEGATIVE, at={10: home.restart_and_take_up})
    assert not any(interval.devices_kw[:30])
    home.run(NEGATIVE)
    assert home.run(CHEAP)[0].counted_kw == pytest.approx(0.5 - 5)


@pytest.mark.parametrize("name", ["base", "house"])
def test_a_second_meter_does_not_stand_in_for_the_houses(name):
    home = Home(roof=base(0), **{name: ({"kind": "base"}, {})})
    assert len(home.household.bids(0, AGENT).unsound_agents())


def test_but_one_that_sleeps_keeps_no_home_out():
    assert Home(base=base(1), roof=({"kind": "base"}, {})).power_kw(80) == 1


def test_a_battery_that_is_enrolled_as_a_generator_bids_as_if_there_were_no_fee(tmp_path):
    agent = Agent(tmp_path, "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5\n")
    agent.home._membership.fleet.generator_numbers = AGENT
    agent.report("battery", power_kw=0, soc_percent=60)
    without = agent.home.bids(0, AGENT).price_lo.tolist()
    agent.home.take_outlook(FIRST_OUTLOOK, replace(NO_TERMS, fee=150.0))
    assert agent.home.bids(0, AGENT).price_lo.tolist() == without


@pytest.mark.parametrize("is_silent", [False, True], ids=["overloaded", "silent"])
def test_the_homes_own_sum_has_all_that_its_meter_shows(is_silent):
    pump = heat_pump(does=lambda _: 3.0 if is_silent else 9.0, own_kw=3.0 if is_silent else 9.0)
    home = SimulatedHome(1.0, behind_meter=["pump"], includes=["pump"], pump=pump)
    pump.is_online = not is_silent
    home.run(CHEAP, 11 if is_silent else 1)
    assert home.household.net_kw() == pytest.approx(1.0 + pump.power_kw)
