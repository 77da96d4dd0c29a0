"""The console says what is wrong, and does not pretend to know what it can't."""

import re
import sqlite3
import time
from contextlib import closing
from pathlib import Path
from typing import get_args

import numpy as np
import pytest

from hushgrid.console.board import Board
from hushgrid.ledger import scrub
from hushgrid.market.connection import Terms
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import AuditorHealth, CellHealth
from hushgrid.protocol.messages import Allowance, Complaint, Contradiction, HostHealth, PriceChecks
from tests.console.support import Site, importing


def problems(site: Site, board: Board) -> list[str]:
    site.refresh(board)
    return [problem.code for problem in board.health.problems]


def test_only_the_leader_reports_slow_hosts(site: Site) -> None:
    site.commit()
    board = site.board()
    assert problems(site, board) == []
    site.report(states={2: "slow", 5: "gone"})
    assert problems(site, board) == ["hosts_gone", "hosts_slow"]
    hosts = board.health.coordinator.hosts
    assert (len(hosts.up), hosts.slow, hosts.gone, hosts.agents_missing) == (6, [2], [5], 1250)
    site.report(states={2: "slow", 5: "gone"}, leading=False, phase="following")
    assert problems(site, board) == ["hosts_gone"]
    assert board.health.coordinator.hosts.slow is board.health.newest.clearing_s is None
    assert board.health.newest.commit_s == pytest.approx(2)


def test_with_several_cells_the_counts_come_from_the_cells(site: Site) -> None:
    site.commit()
    board = site.board()
    site.report_cells(gossip_unused=True)
    assert problems(site, board) == ["gossip_unused", "hosts_gone", "hosts_slow"]
    assert board.health.problems[1].message == "Not connected: 1,500 of 4,008 hosts, in cells 2."
    hosts = board.health.coordinator.hosts
    assert (hosts.counts, hosts.agents_missing) == ({"up": 2503, "slow": 5, "gone": 1500}, None)


@pytest.mark.parametrize(
    ("fields", "code", "severity"),
    [
        ({"concentrators": {0: True, 1: False}}, "concentrator_down", "warning"),
        ({"concentrators": {0: False}}, "concentrator_down", "warning"),
        (
            {"concentrators": {0: False}, "cells": [CellHealth(n, None, 8, 8 - 8 * n, 0) for n in (0, 1)]},
            "concentrator_down",
            "critical",
        ),
        ({"brokers": {"a:1": "down", "b:1": "up", "c:1": "down", "d:1": "up"}}, "broker_down", "warning"),
        ({"brokers": {"a:1": "up", "b:1": "up", "c:1": "down", "d:1": "down"}}, "broker_down", "critical"),
    ],
)
def test_a_lost_concentrator_or_broker_is_critical_once_a_cell_has_none(site: Site, fields, code, severity):
    site.commit()
    board = site.board()
    site.report_cells(**fields)
    assert problems(site, board)[0] == code and board.health.problems[0].severity == severity


def test_a_concentrator_that_gave_a_false_total_is_named_and_hides_no_other_problem(site: Site) -> None:
    board = site.board()
    site.report(false_total="concentrator 1 gave a false total", problem="the disk is full")
    assert problems(site, board) == ["coordinator_blocked", "false_total"]
    named = board.health.problems[1]
    assert "concentrator 1 gave a false total" in named.message and named.severity == "critical"


def test_a_silent_or_blocked_coordinator(site: Site) -> None:
    board = site.board()
    site.report(problem="the disk is full")
    assert problems(site, board) == ["coordinator_blocked"]
    assert "the disk is full" in board.health.problems[0].message
    site.report(age_s=60)
    assert problems(site, board) == ["coordinator_silent"]
    assert board.health.coordinator is None, "its old view of the hosts must not pass for the present"


@pytest.mark.parametrize(
    ("first_gate_ago_s", "intervals", "expected"),
    [(300 + 100, None, []), (300 + 280, None, ["overdue"]), (9000, 1, [])],
)
def test_a_record_is_overdue_after_its_deadline(
    tmp_path: Path, first_gate_ago_s, intervals, expected
) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - first_gate_ago_s, intervals=intervals))
    site.commit()
    assert problems(site, site.board()) == expected
    assert site.client(site.board()).get("/api/schedule").json()["warnings"] == expected


def test_without_a_period_the_deadline_counts_from_the_last_commit(site: Site) -> None:
    site.commit(committed_at=time.time() - 300)
    assert problems(site, site.board()) == ["overdue"]


def test_a_ledger_that_goes_away_leaves_the_last_schedule_with_a_warning(site: Site) -> None:
    head, board = site.commit(), site.board()
    client = site.client(board)
    site.ledger.close()
    away = site.ledger_file.rename(site.ledger_file.with_name("away"))
    assert problems(site, board) == ["ledger_unreachable"]
    schedule = client.get("/api/schedule").json()
    assert (schedule["hash"], schedule["warnings"]) == (head.hash, ["ledger_unreachable"])
    assert client.get("/api/verify").status_code == client.get("/api/export").status_code == 424
    away.rename(site.ledger_file)
    assert problems(site, board) == []


@pytest.mark.parametrize("healed", [True, False])
def test_a_rollback_is_reported_until_the_same_record_is_back(site: Site, healed: bool) -> None:
    lost, board = site.commit(3), site.board()
    client = site.client(board)
    with closing(sqlite3.connect(site.ledger_file)) as database, database:
        database.execute("DELETE FROM records WHERE interval = 2")
    assert problems(site, board) == ["ledger_diverged"]
    assert not client.get("/api/verify").json()["intact"]
    if healed:
        site.ledger.append(lost)
    site.commit(2, price=1.0)
    assert problems(site, board) == ([] if healed else ["ledger_diverged"])


@pytest.mark.slow
def test_the_scrub_reports_an_old_damaged_record_until_it_is_mended(site: Site, monkeypatch) -> None:
    monkeypatch.setattr(scrub, "_STEP_EVERY_S", 0.0)
    monkeypatch.setattr(scrub, "_REST_S", 0.0)
    old = site.commit(3)
    site.commit(300)
    board = site.board()

    def scrubbed_with(body: bytes) -> list[str]:
        with closing(sqlite3.connect(site.ledger_file)) as database, database:
            database.execute("UPDATE records SET body = ? WHERE interval = 2", (body,))
        for _ in range(10):
            board.damage.poll()
        return problems(site, board)

    assert scrubbed_with(old.body[:-1]) == ["ledger_damaged"]
    assert 'hushgrid_problem{code="ledger_damaged"} 1.0' in site.client(board).get("/metrics").text
    assert scrubbed_with(old.body) == []


def test_a_generator_that_did_not_act_raises_an_alarm_and_the_next_record_keeps_it(site: Site) -> None:
    generator = min(site.commit().generators)
    board = site.board()
    site.report(next_interval=1, idle_generators=[generator])
    assert problems(site, board) == ["generators_not_acting"]
    assert board.health.problems[0].severity == "critical"
    site.commit(not_acted=np.array([generator]))
    site.report(leading=False, phase="following")
    assert problems(site, board) == ["generators_not_acting"]
    assert f"interval 0: {generator}." in board.health.problems[0].message
    site.commit()
    assert problems(site, board) == []


def test_a_generator_that_goes_on_failing_is_critical_on_a_follower_too(site: Site) -> None:
    generator = min(site.commit().generators)
    board, severities = site.board(), []
    site.report(leading=False, phase="following")
    for _ in range(3):
        site.commit(not_acted=np.array([generator]))
        assert problems(site, board) == ["generators_not_acting"]
        severities.append(board.health.problems[0].severity)
    assert severities == ["warning", "critical", "critical"]


def test_a_record_whose_own_totals_do_not_balance_raises_an_alarm(site: Site) -> None:
    board = site.board()
    site.commit(total_lo_kw=4000.0, total_hi_kw=-4000.0, fill=0.5)
    assert problems(site, board) == []
    site.commit(total_lo_kw=4000.0, total_hi_kw=-4000.0, fill=0.15)
    assert problems(site, board) == ["out_of_balance"]
    assert "2.8 MW" in board.health.problems[0].message


def test_many_homes_that_did_not_act_are_a_warning(site: Site) -> None:
    homes = site.commit().homes_enrolled
    board = site.board()
    site.commit(not_acted=np.arange(homes // 50))
    assert "homes_not_acting" not in problems(site, board)
    site.commit(not_acted=np.arange(homes // 10))
    assert "homes_not_acting" in problems(site, board)


def test_hosts_are_named_with_what_they_did(site: Site) -> None:
    site.commit()
    board = site.board()
    site.report(
        guilty=[17], listed=[HostHealth(3, 1, "up", "spoiled_the_total"), HostHealth(4, 1, "up", damaged=2)]
    )
    assert problems(site, board) == ["hosts_misbehaving", "host_disks_damaged"]
    assert board.health.problems[0].message == "Host 3 spoiled a total. Agents left out for it: 17."


def test_what_the_devices_made_of_the_record_is_shown(site: Site) -> None:
    site.commit()
    board = site.board()
    site.report(price_checks=PriceChecks(0, agreeing=4890, unknown=70))
    assert problems(site, board) == []
    assert board.health.coordinator.device_checks.unknown == 70
    site.report(price_checks=PriceChecks(0, agreeing=60, unknown=4900))
    assert problems(site, board) == ["price_unchecked"]
    assert "(4,900)" in board.health.problems[0].message
    site.report(price_checks=PriceChecks(0, agreeing=4960, holding={3: "wrong_fill"}))
    assert problems(site, board) == ["record_refused"]
    assert "its fill" in board.health.problems[0].message
    assert site.client(board).get("/api/schedule").json()["warnings"] == ["record_refused"]


@pytest.mark.parametrize(
    ("replicas", "problem", "leading", "expected"),
    [
        ([True, True, True], None, True, []),
        ([True, False, True], None, True, ["auditor_replica"]),
        ([False, False, False], "no auditor is connected", True, ["no_auditor"]),
        ([False], "no auditor is connected", False, ["no_auditor"]),
        ([True, False], "the auditor refuses: why", True, ["auditor_blocked", "auditor_replica"]),
        ([True], "the auditor does not answer", False, []),  # it is from when this coordinator led
    ],
)
def test_an_auditor_that_is_away_or_refuses(site: Site, replicas, problem, leading, expected) -> None:
    board = site.board()
    site.report(auditor=AuditorHealth(replicas, problem), leading=leading)
    assert problems(site, board) == expected
    assert len(board.health.coordinator.auditor.gone) == replicas.count(False)
    if "auditor_blocked" in expected:
        assert problem in board.health.problems[0].message


@pytest.mark.parametrize("reason", ["no_auditor", "auditor_refused"])
def test_an_interval_that_the_auditor_made_stale_is_explained(site: Site, reason: str) -> None:
    site.commit(reason=reason)
    board = site.board()
    assert problems(site, board) == ["stale"]
    assert reason not in board.health.newest.explanation


@pytest.mark.parametrize(
    ("north", "south", "expected"),
    [
        ("up", "down", ("broker_down", "warning")),
        ("up", "cut_off", ("broker_cut_off", "warning")),
        ("down", "down", ("broker_down", "critical")),
    ],
)
def test_a_broker_at_fault_is_named_before_the_hosts_that_it_cost(site: Site, north, south, expected) -> None:
    board = site.board()
    site.report(brokers={"north:7200": north, "south:7200": south}, states={5: "gone"})
    assert problems(site, board)[1:] == ["hosts_gone"]
    first = board.health.problems[0]
    assert (first.code, first.severity) == expected
    assert "south:7200" in first.message and ("north:7200" in first.message) == (north != "up")


def test_every_complaint_and_contradiction_is_put_in_words(site: Site) -> None:
    board = site.board()
    for complaint in set(get_args(Complaint)) - {"disconnected"}:
        site.report(listed=[HostHealth(0, 625, "slow", complaint)])
        site.refresh(board)
        assert any("Host 0 " in problem.message for problem in board.health.problems), complaint
    site.report(price_checks=PriceChecks(holding=dict(enumerate(get_args(Contradiction)))))
    assert problems(site, board) == ["record_refused"]
    assert "does not add up" in board.health.problems[0].message


@pytest.mark.parametrize(
    ("fields", "code", "severity", "words"),
    [
        (importing(8000.5), "over_limit", "critical", "Import is 0.5 kW over its limit of 8.0 MW"),
        (importing(-2300), "over_limit", "critical", "Export is 300.0 kW over its limit of 2.0 MW"),
        (importing(40, Terms(island=True)), "over_limit", "critical", "Shed 40.0 kW"),
        (importing(0, meter_stale=True), "meter_stale", "warning", "held at 1.5 MW"),
        ({"homes": 4749}, "participation_low", "warning", "Only 4,749 of 5,000 homes"),
        ({"homes": 4375}, "participation_low", "critical", "fewer than 3,750"),
    ],
)
def test_the_grids_limits_its_meter_and_low_participation_raise_alarms(
    site: Site, fields, code, severity, words
):
    site.commit(**importing(8000), homes=4750)
    board = site.board()
    assert problems(site, board) == []
    site.commit(**fields)
    assert problems(site, board) == [code]
    assert board.health.problems[0].severity == severity and words in board.health.problems[0].message


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"brokers": {"north:7200": "down", "south:7200": "up"}}, "down or cut off: north:7200"),
        ({"dropped": {"other_version": 12}}, "12 messages have come from nodes of another release"),
        ({"states": dict.fromkeys(range(3), "gone")}, "3 of 8 hosts, with 1,875 agents"),
        ({"listed": [HostHealth(0, 5000, "up", "wrong_clock")]}, "its clock is wrong"),
    ],
)
def test_too_few_homes_says_how_many_were_needed_and_what_keeps_them_away(site: Site, fields, words):
    site.commit(reason="too_few_homes")
    board = site.board()
    site.report(**fields)
    assert problems(site, board)[0] == "stale"
    assert all(part in board.health.problems[0].message for part in ("needed 3,750 of the 5,000", words))


@pytest.mark.parametrize(
    ("gone", "fields", "is_the_cure"),
    [
        (3, {}, True),
        (1, {}, False),
        (8, {}, False),
        (3, {"min_homes": 3500}, False),
        (3, {"brokers": {"north:7200": "down", "south:7200": "up"}}, False),
        (3, {"concentrators": {0: False}}, False),
    ],
)
def test_a_lower_share_is_advised_only_where_it_is_the_cure(site: Site, gone, fields, is_the_cure):
    site.commit(reason="too_few_homes")
    board = site.board()
    site.report(states=dict.fromkeys(range(gone), "gone"), **fields)
    assert problems(site, board)[0] == "stale"
    message = board.health.problems[0].message
    assert "outage --min-share 0.56 " in message if is_the_cure else "outage" not in message


def test_a_lowered_share_is_shown_until_it_ends(site: Site):
    site.commit(homes=3000)
    board = site.board()
    site.report(lowered_share=(0.5, 0, 1), homes_needed_while_lowered=2500)
    assert problems(site, board) == ["participation_low", "share_lowered"]
    assert "fewer than 2,500" in board.health.problems[0].message
    site.commit()
    assert problems(site, board) == []


@pytest.mark.parametrize(
    ("left", "severity", "afterwards"), [(71, "warning", []), (12, "critical", ["low_share"])]
)
def test_the_low_share_is_shown_with_what_is_left_of_it(site: Site, left, severity, afterwards):
    site.commit(homes=3000)
    board = site.board()
    site.report(low_share=Allowance(left, 72, last_used=0, homes_needed=2250))
    assert problems(site, board) == ["participation_low", "low_share"]
    few, low = board.health.problems
    assert "fewer than 2,250" in few.message
    assert low.severity == severity and low.message.endswith(
        f"72 intervals that may have that in 30 days, {left} are left."
    )
    site.commit()
    assert problems(site, board) == afterwards


@pytest.mark.parametrize(("needed", "words"), [(5000, "hosts back"), (5040, "more homes: at least 40")])
def test_more_homes_are_the_cure_if_all_that_are_enrolled_are_too_few(site: Site, needed, words):
    site.commit(reason="too_few_homes")
    board = site.board()
    site.report(homes_needed=needed)
    assert problems(site, board) == ["stale"]
    assert words in board.health.problems[0].action


@pytest.mark.parametrize(
    ("complaint", "is_an_offence"),
    [("no_bids", False), ("missed_the_gate", False), ("wrong_clock", False), ("false_power", True)],
)
def test_revoking_a_host_is_advised_only_for_an_offence(site: Site, complaint, is_an_offence):
    site.commit()
    board = site.board()
    site.report(listed=[HostHealth(3, 1, "up", complaint)])
    assert problems(site, board) == ["hosts_misbehaving"]
    assert ("revoke" in board.health.problems[0].action) == is_an_offence


def test_a_viewer_gets_the_words_only_of_problems_that_are_known_to_name_no_home(site) -> None:
    site.commit()
    site.report(problem="it waits for hosts 772, 773", directory_conflict="host 772 has two keys")
    board = site.board()
    operator, viewer = site.client(board), site.client(board, "viewer")
    for route in "health", "alarms":
        assert "hosts 772, 773" in operator.get(f"/api/{route}").text
        problems = viewer.get(f"/api/{route}").text
        assert "coordinator_blocked" in problems and not re.search(r"hosts? 772", problems)
        site.report()
        site.refresh(board)
