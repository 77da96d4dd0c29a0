"""A generator that starts and stops, as its machine sees it."""

from itertools import groupby, product

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.models.model import Outlook, limits_kw
from hushgrid.system.errors import BadInput
from tests.devices.engines import ENGINE, MUST_RUN, SHORTAGE, Plant


def in_turn(states):
    return [state for state, _ in groupby(states)]


def running():
    plant = Plant(300)
    assert plant.run(12)[-1] == "running" and plant.machine.output_kw == 5000
    return plant


def test_it_starts_ahead_of_the_dear_hours_and_ramps_each_way_within_the_schedule():
    plant = Plant(50, 50, 300, 300, -50)
    states = plant.run(72)
    assert in_turn(states) == ["off", "starting", "loading", "running", "stopping", "off"]
    assert states.count("starting") == 2 and states.index("starting") < 24
    assert plant.scheduled_kw[25:48] == [5000] * 23 and plant.scheduled_kw[52:] == [0] * 20
    steps_kw = np.diff(plant.scheduled_kw)
    assert (steps_kw.max(), steps_kw.min()) == (3000, -1500) and not any(plant.alarms)
    assert not plant.machine.is_turning and len(plant.machine.started_at) == 1


@pytest.mark.parametrize(("start_cost", "starts"), [(50, 1), (300, 0)])
def test_it_makes_no_start_that_the_hours_would_not_pay_for(start_cost, starts):
    plant = Plant(110, 160, 110, start_cost=start_cost)
    plant.run(48)
    assert len(plant.machine.started_at) == starts


@pytest.mark.parametrize(("dip", "starts"), [(100, 1), (-400, 2)])
def test_it_stays_on_through_a_dip_that_costs_less_than_a_start(dip, starts):
    plant = Plant(300, 300, dip, 300)
    plant.run(60)
    assert len(plant.machine.started_at) == starts and plant.machine.output_kw == 5000


@pytest.mark.parametrize("restarts", [False, True], ids=["in one life", "restarted at any gate"])
def test_no_price_breaks_a_least_time_or_a_ramp(restarts):
    plant, random = Plant(120), np.random.default_rng(1)
    for _ in range(200):
        plant.run(random.integers(1, 8), random.choice([-1000.0, 17_000.0, 120.0, None]))
        if restarts:
            plant.restart()
    machine, steps_kw = plant.machine, np.diff(plant.scheduled_kw)
    assert len(machine.stopped_at) > 10 and not any(plant.alarms)
    assert min(machine.runs_s[:-1]) >= 3600 and min(machine.rests_s) >= 1800
    assert steps_kw.max() <= 3000 and steps_kw.min() >= -1500


@pytest.mark.parametrize(("keeps_its_state", "waits"), [(True, 8), (False, 12)])
def test_a_restart_keeps_its_least_time_and_a_lost_disk_begins_it_anew(keeps_its_state, waits):
    plant = Plant(120)
    while plant.run(1, 900.0) != ["running"]:
        pass
    plant.run(3, 900.0)
    plant.kept = plant.kept if keeps_its_state else {}
    plant.restart()
    assert plant.run(14, -1000.0).index("stopping") == waits


def test_its_least_time_ends_on_a_new_chain_that_counts_from_zero():
    plant = Plant(300)
    plant.kept["off since"] = 90_000.0
    plant.restart()
    assert plant.run(12)[-1] == "running"


def test_it_starts_for_a_shortage_that_the_forecast_lacks_but_not_while_there_is_no_market():
    plant = Plant(50, 300)
    assert in_turn(plant.run(24, None)) == ["off"]
    plant = Plant(50)
    plant.run(12)
    assert "running" in plant.run(6, SHORTAGE) and plant.machine.output_kw >= 2000


def test_a_trip_is_an_alarm_at_the_next_gate_and_it_is_started_anew_only_after_its_rest():
    plant = running()
    plant.machine.is_broken = True
    plant.run(1)
    plant.machine.is_broken = False
    assert plant.run(7) == ["tripped"] * 6 + ["starting"] and plant.alarms[-7:-1] == [True] * 6
    assert plant.scheduled_kw[-7:] == [0] * 7
    assert plant.run(6)[-1] == "running" and not plant.alarms[-1] and plant.machine.rests_s[0] >= 1800


def test_one_that_fails_to_start_is_soon_counted_at_nothing_and_is_tried_again():
    plant = Plant(300)
    plant.machine.is_broken = True
    assert plant.run(13)[-1] == "tripped" and plant.alarms[-1]
    assert sum(map(bool, plant.scheduled_kw)) == 2 and plant.port.command.run is False
    plant.machine.is_broken = False
    assert plant.run(18)[-1] == "running" and not plant.alarms[-1]


def test_one_that_was_started_by_hand_keeps_its_least_time():
    plant = Plant(50)
    plant.run(3)
    plant.machine.step(True, 0, 0.0)
    plant.machine.started_at[-1] -= 600
    plant.machine.output_kw = 2000
    plant.port.report("power_kw", -2000)
    assert plant.run(16) == ["running"] * 12 + ["stopping"] * 2 + ["off"] * 2


@pytest.mark.parametrize("table", [ENGINE, MUST_RUN], ids=["an engine", "one that never stops"])
def test_an_outage_ramps_it_down_in_the_schedule_whatever_the_price(table):
    plant = Plant(300, table=table)
    plant.run(12)
    plant.household.generators.out_from = 14
    assert in_turn(plant.run(8)) == ["running", "stopping", "off"]
    assert plant.scheduled_kw[12:] == [5000, 5000, 3500, 2000, 500, 0, 0, 0] and not any(plant.alarms)
    plant.household.generators.out_from = np.inf
    assert plant.run(3, is_out=True) == ["off"] * 3
    assert plant.run(12)[-1] == "running" and plant.machine.output_kw == 5000


@pytest.mark.parametrize(("out_from", "starts"), [(18, 0), (24, 1)])
def test_it_makes_no_start_that_an_outage_would_cut_short(out_from, starts):
    plant = Plant(900)
    plant.household.generators.out_from = out_from
    plant.run(30)
    assert len(plant.machine.started_at) == starts and all(run_s >= 3600 for run_s in plant.machine.runs_s)


def test_one_that_is_taken_out_at_once_is_told_to_stop_and_has_not_tripped():
    plant = running()
    plant.run(1, is_out=True)
    assert (plant.port.command.setpoint_kw, plant.port.command.run) == (0, False)
    assert in_turn(plant.run(9, is_out=True)) == ["stopping", "off"]
    assert plant.run(6)[-1] == "running" and plant.machine.rests_s[0] >= 1800


def test_its_choice_is_that_of_the_best_of_all_schedules():
    quick = {"ramp_kw_per_min": 9000, "ramp_down_kw_per_min": 9000, "start_cost": 20}
    times = {"start_min": 0, "least_run_min": 10, "least_rest_min": 5}
    engine, random = parse_device("it", ENGINE | quick | times, "").port.model, np.random.default_rng(2)

    def is_allowed(ons):
        runs = [(is_on, len([*run])) for is_on, run in groupby(ons)]
        return all(length >= 2 + is_on for is_on, length in runs[not ons[0] : -1])

    schedules = np.array([*filter(is_allowed, product((0, 1), repeat=9))])
    for prices in random.normal(110, 80, (40, 9)):
        gains = np.where(prices > 120, 5, 2) * (prices - 120) / 12
        margins = schedules @ gains - 20 * (np.diff(schedules, prepend=0) > 0).sum(axis=1)
        starts = schedules[:, 0] == 1
        assert engine.worth(prices, 300).of_starting == pytest.approx(
            margins[starts].max() - margins[~starts].max()
        )


@pytest.mark.parametrize(
    ("offer", "margins"),
    [
        ({"cost": {"a": 10, "b": 100}}, [-140, 90, 750]),
        ({"bands": [{"up_to_kw": 3000, "price": 100}, {"up_to_kw": 5000, "price": 200}]}, [-100, 180, 800]),
    ],
)
def test_its_margin_counts_the_cost_of_its_least_output(offer, margins):
    engine = parse_device("it", {k: v for k, v in ENGINE.items() if k != "cost"} | offer, "").port.model
    assert engine.margin_an_hour(np.array([50.0, 160.0, 300.0])) == pytest.approx(margins)


@pytest.mark.parametrize(
    ("told_kw", "limits"),
    [((-np.inf, np.inf), (-6700, -3100)), ((-4000, -4000), (-7000, -2500)), ((-4100, -4000), (-7000, -2600))],
)
def test_since_an_old_reading_it_may_have_ramped_towards_whatever_it_was_told(told_kw, limits):
    model = parse_device("it", MUST_RUN | {"max_kw": 9000, "min_kw": 0}, "").port.model
    outlook = Outlook(1 / 12, 100, 50, starts_at=60.0, read_at={"power_kw": 0.0}, told_kw=told_kw)
    assert limits_kw(model.bid({"power_kw": -4000.0}, outlook)) == pytest.approx(limits)


@pytest.mark.parametrize(
    ("table", "said"),
    [
        (MUST_RUN | {"least_run_min": 60}, "missing required field `start_cost`"),
        (ENGINE | {"min_kw": 0}, "give min_kw"),
        (ENGINE | {"start_cost": -1}, "start_cost"),
        (ENGINE | {"least_run_min": 3600}, "least_run_min"),
        (ENGINE | {"ramp_down_kw_per_min": 0}, "ramp_down_kw_per_min"),
        (ENGINE | {"min_up_h": 1}, "unknown field `min_up_h`"),
    ],
)
def test_a_bad_setting_is_refused_by_name(table, said):
    with pytest.raises(BadInput, match=said):
        parse_device("it", table, "file")
