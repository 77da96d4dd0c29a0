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
        steps.append(Step(interval.counted_kw, told_kw, did_kw, home.household.has_a_failing_generator))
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


@pytest.mark.parametrize(("by_hand_kw", "intervals"), [(0, 12), (-2000, 4)], ids=["by itself", "by hand"])
def test_one_that_is_mended_comes_back(by_hand_kw, intervals):
    home = plant(-3000)
    run(home, 2)
    home.devices["it"].does = lambda _: 0.0
    run(home, 3)
    home.devices["it"].does = lambda kw: min(kw, by_hand_kw)
    last = run(home, intervals)[-1]
    assert last.did_kw == pytest.approx(-3000) and not last.is_failing and not home.shown("it")


def test_one_that_stays_down_stays_reported_through_its_retries_and_a_restart():
    home = plant(-3000)
    run(home, 2)
    home.devices["it"].does = lambda _: 0.0
    steps = run(home, 25)[1:]
    home.restart()
    steps += run(home, 2)
    assert all(step.is_failing for step in steps) and any(step.told_kw for step in steps[2:])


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
