"""The main fuse and the envelope hold at every instant, whatever a device's duty or its owner asks for."""

import math
import random
from functools import partial

import pytest

from hushgrid.services.home.page import views
from hushgrid.services.home.status import HomeStatus, describe
from hushgrid.services.home.traffic import Sent, Traffic
from tests.devices.homes import AGENT, envelope
from tests.devices.simulated_home import (
    CHEAP,
    DEAR,
    SimulatedHome,
    battery,
    charger,
    heat_pump,
    inverter,
)

NOISE_KW = 0.002


def peak_kw(intervals, of="house_kw"):
    return max(max(getattr(interval, of)) for interval in intervals)


@pytest.mark.parametrize("price", [CHEAP, DEAR])
@pytest.mark.parametrize("charge_now", [False, True])
@pytest.mark.parametrize(("load_kw", "car_kw"), [(12, 5), (14.5, 0)], ids=["it fits", "its least does not"])
def test_a_car_that_is_late_keeps_the_fuse(price, charge_now, load_kw, car_kw):
    home = SimulatedHome(load_kw, fuse_kw=17, car=charger(20, leaves_in_h=2))
    home.choose("car", charge_now=charge_now)
    intervals = home.run(price, 2) + home.run(None, 2)
    assert 0 <= load_kw + car_kw - peak_kw(intervals) + NOISE_KW < 0.07
    assert intervals[0].counted_kw == pytest.approx(load_kw + car_kw)


@pytest.mark.parametrize(("limit_kw", "car_kw"), [(4.2, 4.14), (2.5, 0)])
@pytest.mark.parametrize("needed_kwh", [20, 0.02], ids=["late", "nearly full"])
def test_and_the_envelope(limit_kw, car_kw, needed_kwh):
    home = SimulatedHome(terms=envelope(limit_kw), car=charger(needed_kwh, leaves_in_h=needed_kwh / 10))
    assert peak_kw(home.run(DEAR, 2), "devices_kw") == pytest.approx(car_kw)


def test_a_cold_room_comes_before_a_late_car_and_keeps_the_fuse_too():
    home = SimulatedHome(9, fuse_kw=17, pump=heat_pump(indoor_c=17), car=charger(20, leaves_in_h=1))
    for home.load_kw, powers_kw in (9, (3, 5)), (12, (3, 0)), (15, (2, 0)):
        assert peak_kw([home.run(DEAR, 2)[1]]) <= 17 + NOISE_KW
        assert [device.power_kw for device in home.devices.values()] == pytest.approx(powers_kw, abs=0.07)


@pytest.mark.parametrize("price", [CHEAP, None], ids=["fresh", "held"])
@pytest.mark.parametrize("behind_meter", [(), ("car",)])
@pytest.mark.parametrize(("oven_kw", "car_kw"), [(7, 9), (13, 0)])
def test_a_car_is_cut_within_a_second_when_the_house_draws_more(price, behind_meter, oven_kw, car_kw):
    home = SimulatedHome(1, 17, behind_meter=behind_meter, includes=behind_meter, car=charger())
    home.run(CHEAP, 2)
    (interval,) = home.run(price, at={20: partial(setattr, home, "load_kw", 1 + oven_kw)})
    assert interval.house_kw[20] > 17 >= max(interval.house_kw[21:])
    assert home.devices["car"].power_kw == pytest.approx(car_kw, abs=0.07)
    assert home.ports["car"].command.stale and "main fuse" in home.shown("car")
    home.load_kw = 1
    assert home.run(CHEAP, 2)[1].error_kw < 0.01 and home.devices["car"].power_kw == pytest.approx(11.04)
    assert not home.shown("car")


def test_a_load_that_comes_and_goes_does_not_rattle_the_charger():
    home = SimulatedHome(1, fuse_kw=17, car=charger())
    hob = {second: partial(setattr, home, "load_kw", 8 if second % 10 else 1) for second in range(5, 60, 5)}
    (interval,) = home.run(CHEAP, at=hob)
    assert len({round(kw, 2) for kw in interval.devices_kw[6:]}) == 1


def test_a_car_that_leant_on_the_sun_is_cut_when_a_cloud_comes():
    home = SimulatedHome(terms=envelope(6.0), solar=inverter(5), car=charger())
    (interval,) = home.run(CHEAP, at={20: partial(setattr, home.devices["solar"], "own_kw", 0.5)})
    assert interval.devices_kw[19] == pytest.approx(6, abs=0.07) and max(interval.devices_kw[21:]) <= 6


def test_the_sun_is_cut_when_the_car_that_took_it_stops():
    home = SimulatedHome(terms=envelope(2.0), solar=inverter(6), car=charger(phases=1))
    (interval,) = home.run(CHEAP, at={20: partial(setattr, home.devices["car"], "does", lambda _: 0.0)})
    assert interval.devices_kw[20] < -5 and min(interval.devices_kw[21:]) >= -2 - NOISE_KW


def test_the_others_make_room_for_a_charger_that_ignores_its_limit():
    home = SimulatedHome(4, fuse_kw=17, battery=battery(), car=charger(does=lambda _: 11.04))
    first, *later = home.run(CHEAP, 4)
    assert max(first.house_kw[35:]) <= 17 + NOISE_KW and peak_kw(later[1:]) <= 17 + NOISE_KW


@pytest.mark.parametrize("why", ["its hold expires", "it is paused", "its adapter has a fault"])
@pytest.mark.parametrize("behind_meter", [(), ("car",)])
def test_a_car_that_is_left_to_itself_still_keeps_the_fuse(why, behind_meter):
    home = SimulatedHome(
        12, 17, behind_meter=behind_meter, includes=behind_meter, car=charger(reports_every_s=10)
    )
    home.run(DEAR)
    port = home.ports["car"]
    port.paused, port.fault = why == "it is paused", "broken" if "fault" in why else None
    intervals = home.run(None, 14) if "expires" in why else home.run(DEAR, 3)
    assert peak_kw(intervals) <= 17 and min(intervals[-1].devices_kw) == pytest.approx(5, abs=0.07)
    home.load_kw = 1
    home.run(None, 4)
    assert port.command is None and home.devices["car"].power_kw == pytest.approx(11.04)


def test_its_limit_does_not_lapse_while_the_next_record_is_awaited():
    home = SimulatedHome(terms=envelope(5.0), car=charger())
    home.ports["car"].paused, home.ports["base"].fault = True, "broken"
    home.run(DEAR)
    home.household.bids(1, AGENT)
    home.now += 15
    home.household.tick()
    command, left_s = home.ports["car"].command_and_left_s()
    assert (command.setpoint_kw, left_s) == pytest.approx((5, 45))


def test_two_such_cars_share_it_and_are_let_go_when_the_agent_stops():
    home = SimulatedHome(2, 17, away=charger(0), car=charger(), van=charger())
    for port in home.ports.values():
        port.paused = True
    assert home.run(DEAR, 2)[1].house_kw == pytest.approx([2 + 11.04] * 60)
    home.household.release()
    home.household.tick()
    assert not any(port.command for port in home.ports.values())


def test_panels_that_are_left_to_themselves_keep_the_envelope():
    home = SimulatedHome(terms=envelope(2.0), solar=inverter(5))
    assert min(min(each.devices_kw) for each in home.run(CHEAP) + home.run(None, 14)) == pytest.approx(-2)


@pytest.mark.parametrize("seed", range(12))
def test_any_mix_of_devices_keeps_both_limits_at_any_price(seed):
    draw = random.Random(seed)
    cars = {
        name: charger(draw.choice([0.05, 5, 40]), draw.choice([0.3, 3, 9]), draw.choice([1, 3]))
        for name in "ab"
    }
    others = {
        "battery": battery(),
        "pump": heat_pump(draw.choice([17, 20.5])),
        "solar": inverter(draw.uniform(0, 6)),
    }
    fuse_kw, limit_kw = draw.choice([9, 17]), draw.choice([2.5, 6, math.inf])
    home = SimulatedHome(0, fuse_kw, envelope(limit_kw), **cars, **dict(draw.sample([*others.items()], 2)))
    for price in [CHEAP, *draw.choices([-200, CHEAP, 70, 100, DEAR, None], k=5)]:
        home.choose("a", charge_now=draw.random() < 0.4)
        (interval,) = home.run(price, at={30: partial(setattr, home, "load_kw", draw.uniform(0, 8))})
        del interval.house_kw[30]  # the meter has yet to show it
        assert max(map(abs, interval.house_kw)) <= fuse_kw + NOISE_KW
        assert max(map(abs, interval.devices_kw)) <= limit_kw + NOISE_KW


def test_a_car_starts_in_time_for_the_room_that_the_house_leaves():
    home = SimulatedHome(12, fuse_kw=17, car=charger(1.0, leaves_in_h=0.25 + 15 / 60))
    home.run(DEAR, 16)
    assert home.devices["car"].readings["needed_kwh"] == 0


@pytest.mark.parametrize(
    ("limits", "said"),
    [
        (
            {"fuse_kw": 17},
            "about 10.0 kWh short: it needs 20.0 kWh in 2.0 h, and the main fuse leaves 5.0 kW",
        ),
        (
            {"terms": envelope(2.5)},
            "the envelope leaves 2.5 kW for charging, which is less than its least current",
        ),
    ],
)
def test_the_owner_is_told_as_the_car_plugs_in_that_it_will_be_late(limits, said, caplog):
    home = SimulatedHome(12, car=charger(0), **limits)
    home.run(DEAR)
    assert not home.shown("car")
    shown = []
    plug_in = partial(home.devices["car"].readings.update, needed_kwh=20, leaves_in_h=2)
    home.run(DEAR, at={10: plug_in, 11: lambda: shown.append(home.shown("car"))})
    assert "it will be late" in shown[0] and said in shown[0]
    assert caplog.text.count("car: as things stand it will be late") == 1


def test_the_page_and_the_status_say_so():
    home = SimulatedHome(12, fuse_kw=17, car=charger(20, leaves_in_h=2))
    status = HomeStatus(home.household.status(), Traffic(Sent(), 0, 0), None)
    assert "<p class=problem>As things stand it will be late" in views.home(status, [], home.ports)
    assert "NOTE: as things stand it will be late" in describe(status)


def test_an_owner_whose_charger_is_too_slow_is_told_too_and_nobody_else():
    home = SimulatedHome(car=charger(20, leaves_in_h=1), van=charger(20, leaves_in_h=2))
    assert "it charges at 11.0 kW at most" in home.shown("car") and not home.shown("van")


@pytest.mark.parametrize("restarts", [False, True])
def test_turning_charge_now_off_in_an_outage_eases_the_car_off_at_once(restarts):
    home = SimulatedHome(car=charger())
    home.choose("car", charge_now=True)
    home.run(DEAR)
    home.run(None)
    if restarts:
        home.restart()
    (interval,) = home.run(None, at={10: partial(home.choose, "car", charge_now=False)})
    assert interval.devices_kw[10] == pytest.approx(11.04) and not any(interval.devices_kw[11:])
    assert peak_kw(home.run(None, 2), "devices_kw") == 0


def test_but_a_fresh_setpoint_runs_to_the_end_of_its_interval():
    home = SimulatedHome(car=charger())
    home.choose("car", charge_now=True)
    (interval,) = home.run(DEAR, at={10: partial(home.choose, "car", charge_now=False)})
    assert interval.error_kw < 0.01 and peak_kw(home.run(None), "devices_kw") == 0
