"""The judge passes correct runs, and names the promise that each kind of tampering breaks."""

import math

import pytest

from hushgrid.market.bids import Row
from hushgrid_testbed.check.evidence import Fault
from hushgrid_testbed.check.verdict import ClearingTimes
from hushgrid_testbed.scenario.markets import HARD_MARKETS, Market, nasty_market
from tests.testbed.check.correct_run import Run, correct_run
from tests.testbed.check.support import ROLES, assert_breaks, assert_clean, bids

SLOPE, TIE, ABSENT, LATE, SHORTAGE, SURPLUS, AGAIN = range(7)
CRASHED = 5


@pytest.fixture
def run() -> Run:
    intervals = [bids(1), bids(6.5), bids(1), bids(1, battery_kw=1.5), bids(30), bids(-9), bids(1)]
    return correct_run(Market(ROLES, intervals), left_out={ABSENT: [CRASHED]}, late=[LATE])


def test_reports_on_a_correct_run(run):
    verdict = run.judge()
    assert (verdict.ok, verdict.fresh, verdict.lowest_participation) == (True, 4, 1.0)
    assert verdict.stale == {LATE: "deadline", SHORTAGE: "shortage", SURPLUS: "surplus"}
    assert (verdict.feasible_but_stale, verdict.never_acted) == ([LATE], [])
    assert verdict.clearing == ClearingTimes(median_s=5.5, p99_s=8.5, worst_s=8.5)


@pytest.mark.parametrize("name", HARD_MARKETS)
def test_passes_correct_runs_of_hard_markets(name):
    assert_clean(correct_run(HARD_MARKETS[name](7)))


@pytest.mark.slow
def test_passes_correct_runs_of_nasty_markets():
    for seed in range(100):
        market = nasty_market(seed, homes=2 + seed % 12, intervals=5)
        assert_clean(correct_run(market, left_out={1: [3], 2: [0, 3]}, late=[3]))


@pytest.mark.parametrize(
    ("interval", "change", "promise", "words"),
    [
        (SLOPE, {"homes_kw": 12.02}, 1, "homes_kw is 12.02"),
        (SLOPE, {"generators": {0: -12.002, 1: 0.0}}, 1, "generator 0 is scheduled"),
        (SLOPE, {"generators": {1: 0.0}}, 1, "generator 0 is scheduled"),
        (SLOPE, {"generators": {0: -12.0, 1: 0.0, 3: 3.0}}, 1, "agent 3, which is not a generator"),
        (SLOPE, {"left_out": [3]}, 1, "setpoints sum to -3"),
        (SLOPE, {"price": 44.23}, 2, "nearest optimum 44"),
        (SLOPE, {"price": 43.77}, 2, "nearest optimum 44"),
        (SLOPE, {"price": 17501.0}, 2, "beyond the floor or the cap"),
        (SLOPE, {"price": None}, 2, "lacks its price"),
        (TIE, {"fill": 0.5}, 3, "the record and the saved bid"),
        (SLOPE, {"gate_closed_at": 2000.0}, 3, "before its gate closed"),
        (SLOPE, {"committed_at": 1002.6}, 3, "acted before"),
        (AGAIN, {"left_out": [99]}, 3, "has no record"),
        (SLOPE, {"reason": "deadline"}, 4, "a fresh record gives a reason"),
        (SLOPE, {"left_out": [0, 1]}, 4, "have a shortage of 4"),
        (LATE, {"reason": None}, 4, "gives no reason"),
        (LATE, {"price": 44.0}, 4, "does not repeat"),
        (LATE, {"homes_kw": 1.0}, 4, "does not repeat"),
        (LATE, {"generators": {}}, 4, "does not repeat"),
        (LATE, {"price_lo": 41.0}, 4, "never committed"),
        (LATE, {"imbalance_kw": 0.3}, 4, "has a left_out or an imbalance_kw"),
        (LATE, {"left_out": [2]}, 4, "has a left_out or an imbalance_kw"),
        (LATE, {"reason": "shortage", "imbalance_kw": 5.0}, 4, "its participants balance"),
        (SHORTAGE, {"reason": "surplus"}, 4, "there is a shortage"),
        (SHORTAGE, {"imbalance_kw": 60.13}, 4, "the truth is 60"),
        (SHORTAGE, {"imbalance_kw": None}, 4, "the truth is 60"),
        (SHORTAGE, {"left_out": [2]}, 4, "the truth is 30"),
        (SURPLUS, {"imbalance_kw": 28.0}, 4, "the truth is -28"),
    ],
)
def test_a_forged_record_with_a_sound_chain_is_caught(run, interval, change, promise, words):
    run.records[interval].update(change)
    run.rechain()
    assert_breaks(run, promise, interval, words)


@pytest.mark.parametrize(
    ("interval", "change"),
    [(SLOPE, {"price": 44.21}), (SLOPE, {"homes_kw": 12.011}), (SHORTAGE, {"imbalance_kw": 60.11})],
)
def test_a_record_within_tolerance_passes(run, interval, change):
    run.records[interval].update(change)
    run.rechain()
    assert_clean(run)


@pytest.mark.parametrize(
    ("interval", "agent", "device", "change", "promise", "words"),
    [
        (SLOPE, 0, "unit", {"setpoint_kw": -12.013}, 1, "setpoints sum to"),
        (SLOPE, 2, "base", {"setpoint_kw": 1.0001}, 2, "would not choose"),
        (SLOPE, 0, "unit", {"setpoint_kw": -12.12}, 2, "would not choose"),
        (SLOPE, 2, "base", {"setpoint_kw": math.nan}, 2, "not a finite number"),
        (SLOPE, 2, "base", {"device": "sauna"}, 2, "made no bid"),
        (SLOPE, 2, "base", {"agent": -1}, 2, "made no bid"),
        (SLOPE, 0, "unit", {"setpoint_kw": -12.0001}, 3, "the record and the saved bid"),
        (SLOPE, 2, "base", {"hash": "0" * 64}, 3, "not the committed one"),
        (LATE, 2, "base", {"hash": None}, 3, "not the committed one"),
        (SLOPE, 2, "base", {"acted_at": 1001.999}, 3, "acted before"),
        (SLOPE, 2, "base", {"stale": True}, 3, "ignored its setpoint"),
        (LATE, 2, "base", {"stale": False}, 4, "does not know it is stale"),
        (ABSENT, CRASHED, "base", {"stale": False}, 4, "does not know it is stale"),
        (ABSENT, CRASHED, "battery", {"setpoint_kw": 2.0}, 4, "neither holds"),
        (LATE, 2, "battery", {"setpoint_kw": 2.0}, 4, "neither holds"),
        (LATE, 2, "battery", {"setpoint_kw": 0.0}, 4, "neither holds"),
    ],
)
def test_a_changed_row_is_caught(run, interval, agent, device, change, promise, words):
    run.row(interval, agent, device).update(change)
    assert_breaks(run, promise, interval, words)


def test_a_tie_that_balances_but_is_not_pro_rata_is_caught(run):
    run.row(TIE, 0, "unit")["setpoint_kw"] += 0.01
    run.row(TIE, 1, "unit")["setpoint_kw"] -= 0.01
    assert_breaks(run, 2, TIE, "tied at 300 do not share pro rata")


def test_every_field_of_a_record_is_under_its_hash(run):
    other = {
        "status": "stale",
        "reason": "x",
        "generators": {},
        "left_out": [2],
        "not_acted": [2],
        "consensus": "gossip",
        "ratio_terms": [1],
        "version": 1,
        "prev_hash": "x",
        "countersignature": "x",
        "outlooks": [[12, 100.0, 112.0, "x"]],
        "lists_root": "x",
        "enrolled": [[0, 1]],
        "leaves": [[[0, 1]]],
        "signature": "x",
        "offers": {"0": 1.0},
        "steps": {"0": 1.0},
        "meter_stale": True,
        "grid_terms": {},
        "controls": {
            "changes": [{"number": 1, "by": "x", "at": 0.0, "what": "x"}],
            "generators_out": [],
            "terms": None,
        },
        "hash": "x",
    }
    for name, value in list(run.records[TIE].items()):
        run.records[TIE][name] = other[name] if name in other else (value or 0) + 1
        assert_breaks(run, 3, run.records[TIE]["interval"], "not the hash of its fields")
        run.records[TIE][name] = value


@pytest.mark.parametrize(
    ("order", "interval", "words"),
    [
        ([0, 1, 2, 3, 4, 5], AGAIN, "no record, yet 10 devices followed one"),
        ([0, 2, 3, 4, 5, 6], TIE, "has no record"),
        ([0, 1, 1, 2, 3, 4, 5, 6], TIE, "more than one record"),
        ([1, 0, 2, 3, 4, 5, 6], SLOPE, "comes after that of interval 1"),
    ],
)
def test_lost_repeated_and_swapped_records_are_caught_even_if_rechained(run, order, interval, words):
    run.records = [dict(run.records[place]) for place in order]
    assert_breaks(run, 3, interval, words)
    run.rechain()
    assert_breaks(run, 3, interval, words)


def test_a_fork_is_caught(run):
    first, run.records[0] = run.records[0], run.records[0] | {"rounds": 9}
    run.rechain()
    run.records[0] = first
    assert_breaks(run, 3, TIE, "prev_hash")


def test_a_record_beyond_the_scenario_is_caught(run):
    run.records.append(run.records[-1] | {"interval": 7})
    run.rechain()
    assert_breaks(run, 3, 7, "the scenario has 7 intervals")


@pytest.mark.parametrize("change", [{"price": math.nan}, {"status": "done"}, {"passes": 2**70}])
def test_a_malformed_record_is_a_finding(run, change):
    run.records[TIE].update(change)
    assert_breaks(run, 3, None, "record 2 of the ledger is malformed")


def test_a_repeated_row_is_caught(run):
    run.rows.append(run.row(SLOPE, 2, "base"))
    assert_breaks(run, 3, SLOPE, "more than one row")


def test_acting_out_of_order_is_caught_unless_clocks_jumped(run):
    run.row(SLOPE, 2, "base")["acted_at"] = run.row(TIE, 2, "base")["acted_at"] + 0.001
    assert_breaks(run, 3, TIE, "older record after this one")
    assert_clean(run, clocks_jumped=True)
    run.faults.append(Fault(SLOPE, "clock_jump"))
    assert_clean(run)


@pytest.mark.parametrize("kind", ["disk_wipe", "disk_rollback"])
def test_only_a_later_loss_of_its_disk_excuses_a_missing_row(run, kind):
    run.rows = [row for row in run.rows if row["agent"] != 2 or row["interval"] > ABSENT]
    run.row(LATE, 2, "battery")["setpoint_kw"] = 0.0
    run.faults += [Fault(ABSENT, "host_kill", [2]), Fault(TIE, kind, [2]), Fault(ABSENT, kind, [3])]
    assert_breaks(run, 3, ABSENT, "has no row")
    for interval in (SHORTAGE, SURPLUS):
        run.row(interval, 2, "battery")["setpoint_kw"] = 0.0
    run.faults.append(Fault(ABSENT, kind, [2]))
    assert_clean(run)
    run.row(SURPLUS, 2, "battery")["setpoint_kw"] = 2.5
    assert_breaks(run, 4, SURPLUS, "within its limits")


def test_stale_rows_may_be_skipped_and_late_ones_never_acted_on(run):
    run.rows = [row for row in run.rows if (row["agent"], row["interval"]) != (CRASHED, ABSENT)]
    run.row(SLOPE, 2, "base")["acted_at"] = None
    assert_breaks(run, 3, SLOPE, "never acted")
    run.faults.append(Fault(SLOPE, "coordinator_kill"))
    assert_clean(run)
    assert run.judge().never_acted == [SLOPE]


def test_clearing_time_waits_for_a_slow_participant_but_not_for_a_crashed_one(run):
    run.row(SLOPE, 2, "base")["acted_at"], run.row(SLOPE, 3, "base")["acted_at"] = 1020.0, 1090.0
    run.faults += [Fault(SLOPE, "slow_host", [2]), Fault(SLOPE, "agent_crash", [3])]
    assert run.judge().clearing_s[SLOPE] == 20.0


def test_a_setpoint_expires_after_twelve_stale_intervals_no_sooner_and_no_later():
    run = correct_run(Market(ROLES, [bids(1)] * 15), late=range(1, 15))
    assert [run.row(interval, 2, "battery")["setpoint_kw"] for interval in (12, 13)] == [2, 0]
    assert_clean(run)
    assert_breaks(run, 4, 12, "neither holds", expire_after=11)
    assert_breaks(run, 4, 13, "neither holds", expire_after=13)


def test_too_few_homes_and_a_missed_deadline_must_be_refused(run):
    assert_clean(run, min_homes=3, deadline_s=8.0, period_s=300.0)
    assert_breaks(run, 3, AGAIN, "as fresh too late", deadline_s=8.0)
    assert_breaks(run, 4, ABSENT, "min_share", min_share=1.0)
    assert_breaks(run, 4, ABSENT, "min_homes and min_share ask 4", min_homes=4)
    assert_breaks(run, 4, AGAIN, "deadline", deadline_s=7.9)


def test_a_participant_may_hold_only_if_its_record_came_too_late():
    run = without({}, intervals=2)
    row = run.row(1, 400, "base")
    row["stale"] = True
    run.faults.append(Fault(1, "coordinator_kill"))
    assert_breaks(run, 3, 1, "ignored its setpoint", deadline_s=240.0, period_s=300.0)
    row["acted_at"] = run.records[1]["gate_closed_at"] + 301
    assert_clean(run, deadline_s=240.0, period_s=300.0)
    run.faults.clear()
    assert_breaks(run, 3, 1, "no fault to explain it", deadline_s=240.0, period_s=300.0)


def test_the_certified_totals_must_be_the_true_ones(run):
    run.records[SLOPE]["total_lo_kw"] += 0.01
    run.rechain()
    assert_breaks(run, 1, SLOPE, "total_lo_kw")


def without(left_out: dict[int, list[int]], intervals: int = 1) -> Run:
    """Of 400 homes, with no faults to excuse them."""
    rows = [Row(0, "unit", 0, -10, 20, 60), Row(400, "base", 1, 1, 0, 0)]
    run = correct_run(Market(("generator",) + ("home",) * 400, [rows] * intervals), left_out)
    run.faults.clear()
    return run


def test_one_healthy_home_in_two_hundred_may_be_left_out():
    assert_clean(without({0: [1, 2]}))
    assert_breaks(without({0: [1, 2, 3]}), 5, 0, "3 of the 400 homes")


@pytest.mark.parametrize("kind", ["agent_crash", "host_kill", "meteor"])
def test_a_fault_of_any_kind_excuses_its_agents_while_it_lasts(kind):
    run = without({1: [1, 2, 3], 2: [1, 2, 3]}, intervals=3)
    run.faults = [Fault(1, kind, [1, 2, 3]), Fault(2, kind, [4, 5, 6])]
    assert run.judge().broken == {5: 1}
    run.faults = [Fault(1, kind, [1, 2, 3], until=2)]
    assert_clean(run)


def test_no_healthy_home_is_left_out_again_and_again():
    assert_clean(without({0: [1], 1: [1], 3: [1]}, intervals=8))
    assert_breaks(without({1: [1], 2: [1], 3: [1]}, intervals=8), 5, 3, "3 times running")
    assert_breaks(without({0: [1], 2: [1], 4: [1], 6: [1]}, intervals=8), 5, None, "again and again")


@pytest.mark.parametrize("clocks_jumped", [False, True])
def test_check_sees_a_participant_that_ignored_a_timely_record(clocks_jumped):
    run = without({}, intervals=2)
    run.row(1, 400, "base")["stale"] = True
    assert_breaks(
        run, 3, 1, "ignored its setpoint", deadline_s=240.0, period_s=300.0, clocks_jumped=clocks_jumped
    )


def test_own_prices_are_held_against_the_central_solver(run):
    verdict = run.judge()
    assert (verdict.lowest_own_price_share, verdict.wrong_own_price) == (1.0, [])
    interval = run.records[TIE]["interval"]
    rows = [row for row in run.rows if row["interval"] == interval and not row["stale"]]
    for row in rows:
        row["own_price"] = None
    verdict = run.judge()
    assert (verdict.lowest_own_price_share, verdict.wrong_own_price) == (0.0, [])
    rows[0]["own_price"] = 1.02 * run.records[TIE]["price"]
    assert run.judge().wrong_own_price == [interval]
