"""Only a record, its meter or the operator's order starts, loads or stops an engine."""

import pytest

from tests.devices.engines import ENGINE, MUST_RUN, SHORTAGE, SURPLUS, Plant


def running(price=300.0, **changes):
    plant = Plant(120, **changes)
    plant.run(30, 900.0)
    plant.run(1, price)
    assert plant.states[-1] == "running"
    return plant


def starting():
    plant = Plant(120)
    while plant.run(1, 900.0) != ["starting"]:
        pass
    return plant


def test_one_that_has_bid_to_stop_holds_its_output_until_a_record_takes_that_bid():
    plant = running(-500.0, ramp_down_kw_per_min=1000)
    assert plant.run(3, None) == ["running"] * 3
    assert plant.scheduled_kw[-4:] == [2000] * 4 and plant.at_the_gate[-3:] == [(2000, True)] * 3
    assert plant.machine.output_kw == 2000
    plant.run(2, -500.0)
    assert plant.at_the_gate[-1] == (2000, True) and plant.told == (0, False)


def test_one_that_has_bid_to_load_takes_none_until_a_record_takes_that_bid():
    plant = starting()
    assert plant.run(5, None) == ["starting"] * 5
    assert plant.told == (0, True) and not any(plant.scheduled_kw) and not plant.machine.output_kw
    plant.run(1, 900.0)
    assert plant.at_the_gate[-1] == (0, True) and plant.told == (3000, True)


def test_one_that_takes_load_while_it_is_starting_is_reported_and_then_counted():
    plant = starting()
    plant.machine.output_kw = 2000
    plant.port.report("power_kw", -2000)
    assert plant.run(1, 900.0) == ["running"] and plant.alarms[-1] and plant.scheduled_kw[-1] >= 2000


def test_a_bid_starts_no_engine():
    plant = Plant(120)
    plant.run(8, 50.0)
    plant.run(1, 5000.0)
    assert plant.run(3, None) == ["off"] * 3 and not plant.machine.started_at


@pytest.mark.parametrize("table", [ENGINE, MUST_RUN], ids=["an engine", "one that never stops"])
def test_the_ramp_before_an_outage_waits_in_a_stale_interval(table):
    plant = running(table=table)
    plant.household.generators.out_from = plant.interval + 1
    for price in 300.0, None, None, 300.0:
        plant.run(1, price)
    assert plant.scheduled_kw[-4:] == [3500, 3500, 3500, 2000] and plant.at_the_gate[-1] == (
        3500,
        plant.told[1],
    )


def test_in_a_stale_interval_one_below_its_least_output_goes_on_down():
    plant = running(-500.0)
    while plant.scheduled_kw[-1] != 500:
        plant.run(1, -500.0)
    plant.run(1, None)
    assert not plant.machine.is_turning


def test_a_lasting_surplus_stops_it():
    plant = running(ramp_down_kw_per_min=1000)
    assert plant.run(6, SURPLUS)[-1] == "off" and not plant.machine.is_turning


@pytest.mark.parametrize("down_kw_per_min", [100, 1000])
def test_one_that_the_market_can_not_do_without_does_not_stop(down_kw_per_min):
    plant = running(ramp_down_kw_per_min=down_kw_per_min)
    plant.needed_kw = 1200.0
    assert "needed" in plant.run(60, -100.0) and not plant.machine.stopped_at
    assert sum(kw < 2000 for kw in plant.scheduled_kw[-60:]) <= 10
    plant.needed_kw = 0.0
    assert plant.run(45, -100.0)[-1] == "off"


def test_a_price_that_a_ramp_limit_has_raised_does_not_call_off_a_stop():
    plant = running(-500.0, ramp_down_kw_per_min=1000)
    assert plant.run(2, 20.0 + 200.0)[0] == "stopping" and not plant.machine.is_turning


@pytest.mark.parametrize("intervals", [0, 1])
def test_being_listed_as_out_ends_a_start_at_once(intervals):
    plant = starting()
    plant.run(intervals, SHORTAGE)
    plant.household.generators.are_out = True
    plant.household.tick()
    assert plant.told == (0, False)
    assert plant.run(8, None) == ["off"] * 8 and not plant.machine.output_kw


def test_one_that_is_listed_as_out_holds_its_output_until_a_fresh_record():
    plant = running()
    plant.household.generators.are_out = True
    plant.run(4, None)
    assert plant.told == (5000, True)


@pytest.mark.parametrize("restarts", [False, True])
def test_one_that_stops_between_gates_keeps_its_least_rest(restarts):
    plant = running()
    plant.machine.step(False, 0, 1200)
    plant.port.report("power_kw", 0.0)
    if restarts:
        plant.restart_and_take_up()
    assert plant.told == (0, False)
    plant.household.tick()
    assert plant.run(7, 900.0) == ["tripped"] * 6 + ["starting"]


def test_one_reading_of_nothing_amid_others_stops_no_engine():
    plant = running()
    plant.machine.now_s += 1
    plant.port.report("power_kw", 0.0)
    plant.household.tick()
    assert plant.told == (5000, True)


def test_after_a_long_loss_of_its_broker_it_is_told_to_go_on_only_once_it_has_been_read():
    plant = running()
    plant.port.lose_broker("silent")
    plant.machine.now_s += 40
    plant.port.regain_broker()
    assert plant.told is None
    plant.port.report("power_kw", -5000)
    assert plant.told == (5000, True)


def test_an_old_copy_of_its_notes_shortens_no_rest():
    plant = Plant(120)
    plant.run(8, 50.0)
    old = dict(plant.kept)
    plant.run(20, 900.0)
    while plant.run(1, -900.0) != ["off"]:
        pass
    plant.kept = old
    plant.restart()
    plant.run(12, 900.0)
    assert plant.machine.rests_s[0] >= 1800


@pytest.mark.parametrize("table", [ENGINE, MUST_RUN], ids=["an engine", "one that never stops"])
@pytest.mark.parametrize(("intervals", "told_kw"), [(1, 3500), (3, 500), (4, 0)])
def test_a_restart_in_the_ramp_before_an_outage_gives_the_same_setpoint(table, intervals, told_kw):
    plant = running(table=table)
    plant.household.generators.out_from = plant.interval + 1
    plant.run(intervals, 300.0)
    plant.restart_and_take_up()
    assert plant.told[0] == told_kw


def test_a_crash_before_its_record_costs_no_start():
    plant = starting()
    plant.run(1, 900.0)
    plant.act = lambda _: plant.restart_and_take_up(left_s=295)
    assert plant.run(1, 900.0) == ["loading"] and plant.told == (3000, True)


@pytest.mark.parametrize(("cold_for", "last"), [(4, "running"), (12, "off")])
def test_one_that_warms_up_slowly_is_asked_for_its_least_output_and_then_stopped(cold_for, last):
    plant = starting()
    plant.run(1, 900.0)
    plant.most_kw = 1000
    plant.run(cold_for, 900.0)
    plant.most_kw = 5000
    assert plant.run(3, 900.0)[-1] == last and all(plant.alarms[-cold_for - 2 : -cold_for + 1])
    assert not any(0 < kw < 2000 for kw in plant.scheduled_kw)
    assert plant.machine.output_kw == 5000 * (last == "running")


def test_one_that_has_tripped_and_does_not_start_again_is_left_alone():
    plant = running()
    plant.machine.is_broken = True
    plant.run(80, 900.0)
    assert sum(map(bool, plant.scheduled_kw[-79:])) == 2 and all(plant.alarms[-60:])


@pytest.mark.parametrize("by_itself_kw", [0, 5000])
def test_one_that_is_paused_is_counted_only_once_it_has_shown_what_it_does_by_itself(by_itself_kw):
    plant = running()
    plant.port.paused, plant.machine.is_broken = True, not by_itself_kw
    plant.run(3, 300.0)
    assert plant.scheduled_kw[-3:] == [0, by_itself_kw, by_itself_kw]
    assert plant.alarms[-3:] == [True, bool(by_itself_kw), False]


@pytest.mark.parametrize("has_stopped", [False, True])
def test_notes_from_before_its_loading_neither_stop_it_nor_start_it_again(has_stopped):
    plant = starting()
    old = dict(plant.kept)
    plant.run(2, 900.0)
    plant.kept, plant.machine.is_broken = old, has_stopped
    plant.machine.step(True, 3000, 1)
    plant.restart_and_take_up()
    assert plant.told == ((0, False) if has_stopped else (3000, True))
    plant.run(1, 900.0)
    assert plant.alarms[-1] == has_stopped
