"""Wrong clocks, in any role, cost only time: no record is written or followed before its gate."""

from collections import Counter

import numpy as np
import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.market_time import MarketTime
from hushgrid_testbed.transcripts.recorder import Recorder
from tests.protocol.clocks.wrong_clocks import PERIOD_S, YEAR_S, Clocks, gate_s
from tests.protocol.simulated.stories import Story
from tests.protocol.simulated.support import leader_of
from tests.protocol.support import LEADER, health, outcomes, steady

EVERYONE = "fresh", set()


def test_two_fast_homes_that_are_back_first_after_a_power_cut_use_up_no_interval(monkeypatch):
    clocks = Clocks(monkeypatch, 6, hosts=7)
    cluster = clocks.cluster
    clocks.play_to(gate_s(0.5))
    clocks.restart(cluster.coordinators + cluster.auditors)
    clocks.restart(cluster.hosts[-2:], ahead_s=3600)
    clocks.restart(cluster.hosts[:-2], down_s=2 * PERIOD_S)
    assert clocks.finish() == []
    assert outcomes(cluster)[3:] == [("fresh", {5, 6})] * 3


def test_hosts_count_by_their_agents_so_many_small_ones_that_are_behind_stop_nothing(monkeypatch):
    agents = len(steady(12, 1).roles)
    clocks = Clocks(monkeypatch, 3, host=np.arange(7 - agents, 7).clip(0))
    clocks.play_to(gate_s(0.5))
    clocks.restart(clocks.cluster.hosts[1:], ahead_s=-100)
    clocks.restart(clocks.cluster.auditors, down_s=1000)
    clocks.play_to(gate_s(1.5))
    assert (health(clocks.cluster).phase, health(clocks.cluster).problem) == ("clearing", None)


@pytest.mark.parametrize("ahead_s", [-YEAR_S, -100.0, -12.0, 12.0, 2.5 * PERIOD_S, YEAR_S])
@pytest.mark.parametrize("how", ["restart", "step"])
@pytest.mark.parametrize("role", ["hosts", "coordinators", "auditors"])
def test_one_role_with_wrong_clocks_costs_only_time(monkeypatch, role, how, ahead_s):
    clocks = Clocks(monkeypatch, 5, coordinators=2, auditors=2)
    peers = getattr(clocks.cluster, role)
    clocks.play_to(gate_s(0.2))
    getattr(clocks, how)(peers, ahead_s)
    clocks.play_to(gate_s(2.9))
    signs_nothing = role == "auditors" and ahead_s < -PERIOD_S  # no gate has closed by its clock
    assert clocks.cluster.interval == (1 if signs_nothing else 3)
    clocks.step(peers, 0)
    assert clocks.finish() == []
    unharmed = role == "coordinators" or (role, how) == ("hosts", "step")
    assert all(outcome == EVERYONE for outcome in outcomes(clocks.cluster)[0 if unharmed else 3 :])


@pytest.mark.parametrize("role", ["hosts", "coordinators"])
@pytest.mark.parametrize(("ahead_s", "phase"), [(YEAR_S, "committing"), (-YEAR_S, "waiting")])
def test_of_two_clocks_the_earlier_counts(monkeypatch, role, ahead_s, phase):
    clocks = Clocks(monkeypatch, 5)
    peers = getattr(clocks.cluster, role)
    clocks.play_to(gate_s(0.2))
    clocks.restart(clocks.cluster.auditors, down_s=3.5 * PERIOD_S)
    clocks.restart(peers, ahead_s)
    clocks.play_to(gate_s(0.9))
    assert health(clocks.cluster).phase in ("waiting", "recovering")
    clocks.play_to(gate_s(2.9))
    seen = health(clocks.cluster)
    if role == "hosts":
        assert seen.phase == phase and "disagree" in seen.problem
    else:
        assert "it waits for the auditor" in seen.problem
    clocks.step(peers, 0)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster)[4] == EVERYONE


@pytest.mark.parametrize(
    ("ahead_before_s", "ahead_s", "problem"),
    [
        (0.0, 0.0, "can't tell the time"),
        (YEAR_S, YEAR_S, "can't tell the time"),
        (0.0, YEAR_S, "it waits for the auditor"),  # the jump ends its term
    ],
)
def test_one_clock_alone_writes_no_record(monkeypatch, ahead_before_s, ahead_s, problem):
    clocks = Clocks(monkeypatch, 4)
    clocks.step([LEADER, clocks.cluster.hosts[0]], ahead_before_s)
    clocks.play_to(gate_s(0.2))
    clocks.restart(clocks.cluster.auditors + clocks.cluster.hosts[1:], down_s=2.5 * PERIOD_S)
    clocks.step([LEADER, clocks.cluster.hosts[0]], ahead_s)
    clocks.play_to(gate_s(2.6))
    assert clocks.cluster.interval == 1
    assert problem in health(clocks.cluster).problem
    clocks.step(clocks.cluster.nodes, 0)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster)[3] == EVERYONE


def test_a_host_follows_no_record_whose_gate_is_still_to_come(monkeypatch):
    """It takes the auditor and an altered leader to write one."""
    clocks = Clocks(monkeypatch, 20)
    cluster = clocks.cluster
    clocks.play_to(gate_s(0.2))
    monkeypatch.setattr(MarketTime, "_hold_back", lambda _: False)
    clocks.step(cluster.coordinators + cluster.auditors, 10 * PERIOD_S)
    clocks.play_to(gate_s(1.2))
    assert cluster.interval > 5
    followed = {
        interval for disk in cluster.disks.values() for kind, interval in disk.entries if kind == "record"
    }
    assert followed <= {0, 1}


@pytest.mark.parametrize("ahead_s", [0.0, -YEAR_S])
def test_the_time_costs_hosts_no_summons_and_a_slow_one_few_records(monkeypatch, ahead_s):
    entries = []
    clocks = Clocks(
        monkeypatch, 6, wrap=lambda peer, world, build: Recorder(peer, entries.append, world, build)
    )
    host = clocks.cluster.hosts[3]
    clocks.restart([host], ahead_s)
    clocks.play_to(gate_s(1.5))
    entries.clear()
    clocks.play_to(gate_s(5.5))
    sent = Counter(type(entry.message) for entry in entries if entry.sent and entry.node == LEADER)
    assert not sent.keys() & {m.Summon, m.AskTime}
    assert (
        sum(entry.sent and entry.node == host and isinstance(entry.message, m.Acted) for entry in entries)
        <= 16
    )


def test_a_leader_and_an_auditor_that_are_both_ahead_write_no_record_early(monkeypatch):
    clocks = Clocks(monkeypatch, 5)
    clocks.play_to(gate_s(0.2))
    clocks.step(clocks.cluster.coordinators + clocks.cluster.auditors, 3.5 * PERIOD_S)
    clocks.play_to(gate_s(0.9))
    assert clocks.cluster.interval == 1


@pytest.mark.parametrize("ahead_s", [12.0, 45.0, YEAR_S])
@pytest.mark.parametrize("how", ["step", "restart", "power cut", "hosts away", "standby"])
def test_nor_however_they_come_to_be_ahead(monkeypatch, how, ahead_s):
    """Every interval still gets its record, and the market clears once they are set."""
    clocks = Clocks(monkeypatch, 6, coordinators=2)
    cluster = clocks.cluster
    clocks.play_to(gate_s(0.2))
    leader, wrong = leader_of(cluster), cluster.coordinators + cluster.auditors
    if how == "standby":
        wrong.remove(leader)
        clocks.restart([leader], down_s=1000)
    if how in ("power cut", "hosts away"):
        clocks.restart(cluster.hosts, down_s=1.5 * PERIOD_S if how == "hosts away" else 1)
    (clocks.restart if how in ("restart", "power cut") else clocks.step)(wrong, ahead_s)
    clocks.play_to(gate_s(2.9))
    assert cluster.interval == 3
    assert "ahead of the hosts'" in cluster.network.processes[leader_of(cluster)].node.node.health().problem
    clocks.step(wrong, 0)
    assert clocks.finish() == []
    assert outcomes(cluster)[4:] == [EVERYONE] * 2


def test_nor_if_the_hosts_go_away_after_holding_a_new_leader_back(monkeypatch):
    clocks = Clocks(monkeypatch, 5)
    clocks.play_to(gate_s(0.2))
    clocks.restart(clocks.cluster.coordinators + clocks.cluster.auditors, YEAR_S)
    clocks.play_to(gate_s(0.7))
    clocks.restart(clocks.cluster.hosts, down_s=1000)
    clocks.play_to(gate_s(1.9))
    assert clocks.cluster.interval == 2


def test_nor_if_they_get_there_in_small_steps(monkeypatch):
    clocks = Clocks(monkeypatch, 5)
    for step in range(1, 100):
        clocks.play_to(gate_s(0.2) + step / 10)
        clocks.step(clocks.cluster.coordinators + clocks.cluster.auditors, step * 0.9)
    clocks.play_to(gate_s(1.4))
    assert clocks.cluster.interval <= 2


@pytest.mark.parametrize("leader_restarts", [False, True])
def test_one_host_with_most_of_the_agents_cannot_hold_the_time_back(monkeypatch, leader_restarts):
    agents = len(steady(12, 1).roles)
    clocks = Clocks(monkeypatch, 3, host=np.arange(agents).clip(max=6), fleet={"min_share": 0.25})
    clocks.play_to(gate_s(0.2))
    clocks.restart(clocks.cluster.hosts[-1:], ahead_s=-YEAR_S)
    clocks.restart([LEADER] * leader_restarts)
    clocks.play_to(gate_s(2.9))
    assert clocks.cluster.interval == 3


def test_a_new_leader_goes_on_if_the_hosts_have_kept_the_time_while_their_clocks_were_set_back(monkeypatch):
    clocks = Clocks(monkeypatch, 3)
    clocks.play_to(gate_s(0.2))
    clocks.step(clocks.cluster.hosts, -YEAR_S)
    clocks.restart([LEADER], down_s=2)
    clocks.play_to(gate_s(2.9))
    assert outcomes(clocks.cluster) == [EVERYONE] * 3


@pytest.mark.slow
@pytest.mark.parametrize("leader_restarts", [False, True])
@pytest.mark.parametrize("one_is_behind", [False, True])
def test_leader_and_auditor_are_not_believed_if_too_few_hosts_have_ever_answered(
    leader_restarts, one_is_behind
):
    story = Story(host=[*[0] * 11, 1, 2, 3, 4, *[5] * 14])
    story.stop(story.hosts[1 + one_is_behind :])
    story.cluster.clock_offsets_s[story.hosts[1]] = -YEAR_S
    story.play_to(1.5)
    for peer in (LEADER, *story.auditors):
        story.cluster.clock_offsets_s[peer] = 100
    if leader_restarts:
        story.restart_the_leader()
    story.play_to(2.95)
    assert len(story.ledger.records) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clocks that agree are believed")
def test_a_power_cut_after_which_most_clocks_are_ahead_uses_up_no_interval(monkeypatch):
    clocks = Clocks(monkeypatch, 12)
    cluster = clocks.cluster
    clocks.play_to(gate_s(0.2))
    clocks.step(cluster.auditors, 10 * PERIOD_S)
    clocks.restart(cluster.coordinators + cluster.hosts[:-1], 10 * PERIOD_S)
    clocks.play_to(gate_s(1.9))
    assert cluster.interval <= 2
