"""A generator that fails is told what the ledger has for it, and the operator hears of it."""

from collections import Counter
from typing import NamedTuple

import pytest

from hushgrid.market.device_names import OPTED_OUT
from tests.devices.homes import AGENT, Agent
from tests.devices.simulated_home import CHEAP, DEAR, PERIOD_S, Device, SimulatedHome

ENGINE = {"kind": "generator", "max_kw": 3000, "ramp_kw_per_min": 500, "cost": {"a": 1, "b": 55}}


class Step(NamedTuple):
    counted_kw: float
    told_kw: float
    did_kw: float
    is_failing: bool


def plant(own_kw, min_kw=2000, **how):
    return SimulatedHome(0.0, includes=[], it=Device(ENGINE | {"min_kw": min_kw}, own_kw=own_kw, **how))


def run(home, intervals):
    steps = []
    for _ in range(intervals):
        (interval,) = home.run(DEAR)
        told_kw, did_kw = home.ports["it"].command.setpoint_kw, interval.devices_kw[-1]
        steps.append(Step(interval.counted_kw, told_kw, did_kw, home.household.generators.are_failing))
    assert [step.told_kw for step in steps] == pytest.approx([step.counted_kw for step in steps])
    return steps


@pytest.mark.parametrize("min_kw", [0, 2000])
@pytest.mark.parametrize("left_kw", [0, -1200], ids=["all of it", "one engine of two"])
def test_one_that_trips_is_reported_at_the_next_gate_and_soon_counted_at_what_it_gives(left_kw, min_kw):
    home = plant(-3000, min_kw)
    assert not any(step.is_failing for step in run(home, 3))
    home.devices["it"].does = lambda kw: max(kw, left_kw)
    _, first, *later = run(home, 8)
    assert first.is_failing and [step.counted_kw for step in later] == [left_kw] * 6
    assert left_kw or all(step.is_failing for step in later)


def test_a_trip_late_in_an_interval_is_reported_at_the_next_gate_too():
    home = plant(-3000)
    run(home, 2)
    home.run(DEAR, at={PERIOD_S - 10: lambda: setattr(home.devices["it"], "does", lambda _: 0.0)})
    assert run(home, 1)[0].is_failing


@pytest.mark.parametrize("way", ["started by hand", "taken out and put back"])
def test_one_that_is_mended_comes_back(way):
    home = plant(-3000)
    run(home, 2)
    home.devices["it"].does = lambda _: 0.0
    run(home, 3)
    home.devices["it"].does = lambda kw: min(kw, -2000 * (way == "started by hand"))
    home.household.generators.are_out = way == "taken out and put back"
    home.household.tick()
    home.household.generators.are_out = False
    last = run(home, 4 if way == "started by hand" else 7)[-1]
    assert last.did_kw == pytest.approx(-3000) and not last.is_failing and not home.shown("it")


def test_one_that_stays_down_stays_reported_and_is_never_counted_again_even_after_a_restart():
    home = plant(-3000)
    run(home, 2)
    home.devices["it"].does = lambda _: 0.0
    steps = run(home, 25)[1:]
    home.restart()
    steps += run(home, 14)
    assert all(step.is_failing for step in steps) and not any(step.counted_kw for step in steps[1:])


@pytest.mark.parametrize("loss", ["link", "broker", "readings"])
def test_one_that_can_not_be_reached_is_not_counted_and_is_reported_until_it_is_back(loss):
    home = plant(-3000)
    run(home, 2)
    port = home.ports["it"]
    home.devices["it"].is_online = False
    {"link": port.lose_link, "broker": port.lose_broker, "readings": str}[loss]("silent: it is lost")
    home.run(DEAR)
    for _ in range(3):
        assert home.run(DEAR)[0].counted_kw == 0 and home.household.generators.are_failing
        assert home.household.status().devices["it"].generator.state == "failing"
    home.devices["it"].is_online, port.fault = True, None
    port.regain_broker()
    home.run(DEAR)
    assert run(home, 1) == [(-3000, -3000, -3000, False)]


def test_a_link_that_is_lost_just_before_a_gate_costs_the_confirmation_but_not_the_setpoint():
    home = plant(-3000)
    home.run(DEAR, at={PERIOD_S - 3: lambda: home.ports["it"].lose_link("silent: it is lost")})
    assert run(home, 1) == [(-3000, -3000, -3000, True)]


def ramping(up_kw_per_min, from_kw, **table):
    device = Device(ENGINE | {"max_kw": 20_000} | table, own_kw=-from_kw, power_kw=-from_kw)
    device.does = lambda kw: max(kw, device.power_kw - up_kw_per_min / 60)
    return SimulatedHome(0.0, includes=[], it=device)


def test_one_that_ramps_too_slowly_is_reported_and_then_bid_at_its_own_pace():
    steps = run(ramping(750, 2000, ramp_kw_per_min=2500), 8)
    assert [step.is_failing for step in steps[1:3]] == [True, True]
    assert all(step.counted_kw == pytest.approx(step.did_kw, rel=0.03) for step in steps[2:])
    assert steps[-1].did_kw < -7500


def test_with_unequal_ramps_and_old_readings_it_still_moves_by_its_slower_ramp():
    home = ramping(100, 1000, ramp_kw_per_min=100, ramp_down_kw_per_min=1000)
    home.devices["it"].reports_every_s = 20
    home.now += 10
    steps = run(home, 6)
    assert steps[-1].did_kw < -1400 and not any(step.is_failing for step in steps)


def test_one_that_takes_three_intervals_to_start_does_start():
    asked_s = Counter()

    def does(told_kw):
        asked_s["it"] = asked_s["it"] + 1 if told_kw < 0 else 0
        return told_kw if asked_s["it"] > 3 * PERIOD_S else 0.0

    home = plant(0, min_kw=0, does=does)
    last = run(home, 18)[-1]
    assert last.did_kw == pytest.approx(-3000) and not last.is_failing
    assert home.run(CHEAP, 8)[-1].devices_kw[-1] == 0
    assert run(home, 5)[-1].did_kw < 0


@pytest.mark.parametrize("is_public", [True, False], ids=["a generator", "a home"])
def test_only_a_public_one_that_fails_withholds_its_confirmation(tmp_path, is_public):
    table = "max_kw = 9\nramp_kw_per_min = 1\ncost = { a = 1, b = 55 }\n"
    agent = Agent(tmp_path, f'[devices.it]\nkind = "generator"\n{table}')
    agent.home._membership.fleet.generator_numbers = AGENT[: int(is_public)]
    agent.report("it", power_kw=-5)
    assert OPTED_OUT not in agent.home.bids(0, AGENT).names
    agent.ports["it"].fault = "silent: its link is lost"
    assert (OPTED_OUT in agent.home.bids(1, AGENT).names) == is_public
