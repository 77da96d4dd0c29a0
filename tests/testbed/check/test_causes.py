"""`hushgrid check` fails a stale interval, or a device that did not act, unless a fault explains it."""

import json

import pytest

from hushgrid.fleet.broker_servers import Server
from hushgrid.protocol.record import Record
from hushgrid.transport.broker_links import CONNECTED
from hushgrid_testbed.check.evidence import Fault
from hushgrid_testbed.cluster.outages import Outages
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.supervisor import Death, Program
from hushgrid_testbed.scenario.markets import Market
from tests.testbed.check.correct_run import Run, correct_run, write_market
from tests.testbed.check.support import ROLES, assert_breaks, assert_clean, bids
from tests.testbed.cluster.runs import hushgrid

MARKET = Market(ROLES, [bids(1)] * 4)
TIMES = {"deadline_s": 240.0, "period_s": 300.0}
UNEXPLAINED = "with no fault to explain it"


def without_faults(market: Market = MARKET, **mishaps) -> Run:
    run = correct_run(market, **mishaps)
    run.faults.clear()
    return run


def nobody_acts() -> Run:
    """Every record is fresh and right, and every device stays at its default."""
    run = without_faults()
    run.rows = [row | {"acted_at": None} for row in without_faults(late=range(4)).rows]
    run.rechain()
    return run


@pytest.mark.processes
@pytest.mark.parametrize("run", [nobody_acts(), without_faults(late=range(4))], ids=["idle", "stale"])
def test_the_command_fails_a_run_in_which_the_market_did_nothing(run, tmp_path):
    (run.write(tmp_path / "run") / "summary.json").write_text(json.dumps(TIMES))
    result = hushgrid("check", write_market(tmp_path / "scenario", MARKET), tmp_path / "run")
    assert result.returncode == 1 and UNEXPLAINED in result.stdout, result.stdout


@pytest.mark.parametrize("reason", ["deadline", "too_few_homes", "no_auditor", "auditor_refused", "anything"])
def test_only_a_fault_of_the_market_in_that_interval_explains_a_stale_one(reason):
    run = without_faults(late=[1])
    run.records[1]["reason"] = reason
    run.rechain()
    run.faults += [Fault(0, "coordinator_kill"), Fault(2, "coordinator_kill")]
    run.faults += [Fault(1, kind, [5]) for kind in ("agent_crash", "host_kill", "slow_host", "liar")]
    assert_breaks(run, 5, 1, UNEXPLAINED, min_homes=3)
    assert_clean(correct_run(MARKET, late=[1]), min_homes=3)
    run.faults.append(Fault(1, "agent_crash", [4]))  # which leaves too few homes
    assert_clean(run, min_homes=3)


@pytest.mark.parametrize(
    ("reason", "crashed", "excused"),
    [
        ("too_little_cover", [0, 2, 3, 4], True),
        ("too_few_homes", [0, 2, 3, 4], True),
        ("deadline", [0, 2, 3, 4], True),
        ("no_auditor", [0, 2, 3, 4], False),
        ("too_little_cover", [0, 1, 2, 3], False),
        ("too_little_cover", [2, 3, 4], False),
    ],
)
def test_the_loss_of_most_homes_and_most_agents_explains_only_a_want_of_cover(reason, crashed, excused):
    run = without_faults(late=[1])
    run.records[1]["reason"] = reason
    run.rechain()
    run.faults.append(Fault(1, "agent_crash", crashed))
    assert run.judge().broken == ({} if excused else {5: 1})


def test_the_loss_of_most_agents_does_not_excuse_a_shortage_made_by_leaving_out_a_healthy_generator():
    run = without_faults(left_out={1: [0, 1, 2, 3, 4]})
    run.faults.append(Fault(1, "agent_crash", [0, 2, 3, 4]))
    assert_breaks(run, 5, 1, "only because healthy agents were left out")


def test_a_shortage_must_be_called_one():
    assert_breaks(without_faults(Market(ROLES, [bids(30)]), late=[0]), 5, 0, UNEXPLAINED)


def test_a_shortage_may_not_be_made_by_leaving_out_healthy_generators():
    assert_clean(correct_run(MARKET, left_out={1: [0, 1]}))
    assert_breaks(without_faults(left_out={1: [0, 1]}), 5, 1, "only because healthy agents were left out")


def test_no_healthy_generator_is_left_out_again_and_again():
    assert_breaks(without_faults(left_out={0: [0], 1: [0], 2: [0]}), 5, 2, "again and again")


@pytest.mark.parametrize("load_kw", [1, 30], ids=["fresh", "shortage"])
@pytest.mark.parametrize(
    ("fault", "excused"),
    [
        (Fault(1, "agent_crash", [2]), True),
        (Fault(2, "host_kill", [2]), True),  # before the record had reached it
        (Fault(1, "coordinator_kill"), True),
        (Fault(1, "agent_crash", [3]), False),
        (Fault(0, "host_kill", [2]), False),
        (Fault(3, "coordinator_kill"), False),
        (Fault(1, "clock_jump"), False),
    ],
)
def test_one_device_that_did_not_act_needs_a_fault_that_could_have_stopped_it(load_kw, fault, excused):
    run = without_faults(Market(ROLES, [bids(load_kw)] * 4))
    run.row(1, 2, "base")["acted_at"] = None
    run.faults.append(fault)
    assert run.judge(**TIMES).broken == ({} if excused else {3: 1})


def test_a_record_cannot_hide_its_lateness_by_naming_a_later_gate():
    run = without_faults()
    run.records[3]["gate_closed_at"] += 4
    run.rechain()
    assert_breaks(run, 3, 3, "off the timetable", deadline_s=4.5, period_s=300.0)


def outages_of(folder, *deaths: Death) -> Outages:
    """Ten intervals, a minute apart."""
    records = [
        Record(
            interval=n,
            status="stale",
            price=None,
            gate_closed_at=60.0 * n,
            committed_at=60.0 * n + 5,
            prev_hash=None,
        )
        for n in range(10)
    ]
    return Outages(RunFolder(folder), records, deaths, [])


@pytest.mark.parametrize(("brokers", "excused"), [(2, [1]), (1, [1, 2, 3])])
def test_a_host_that_never_leaves_a_dead_broker_is_excused_only_while_it_had_none_to_go_to(
    tmp_path, brokers, excused
):
    servers = [Server(f"127.0.0.1:{number}", "") for number in range(brokers)]
    log = RunFolder(tmp_path).log("host-0")
    log.parent.mkdir()
    log.write_text(json.dumps({"message": CONNECTED, "address": servers[0].address, "at": 0.0}))
    outages = outages_of(tmp_path, Death("broker-0", 61.0, -9))
    faults = outages.broker_faults(servers, [Program("host", 0, [], [7])], {"broker-0": [0.0, 170.0]})
    assert [(fault["interval"], fault["agents"]) for fault in faults] == [(n, [7]) for n in excused]


def test_a_server_is_excused_for_being_killed_but_not_for_crashing_or_losing_its_own_log(tmp_path):
    outages = outages_of(tmp_path, Death("coordinator-0", 61.0, -9), Death("auditor-0", 301.0, 1))
    (fault,) = outages.server_faults({"coordinator-0": [0.0, 130.0], "auditor-0": [0.0, 302.0]})
    assert (fault["kind"], fault["interval"], fault["until"]) == ("coordinator_kill", 1, 2)
    assert not list(outages.auditor_wipes(new_log_at=302.0))
