"""Servers that can tell that they have lost their past do not fork, though few hosts hold the last record."""

import pytest

from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import Process
from tests.protocol.simulated.stories import INTERVALS, PERIOD_S, Story, in_any_layout

pytestmark = pytest.mark.slow


def with_a_record_that_only_two_absent_hosts_hold(layout, until, **setup):
    story = Story(layout, **setup)
    story.play_to(1.5)
    story.stop(story.hosts[2:], until=3)
    story.play_to(2.95)
    assert len(story.ledger.records) == 3
    story.stop(story.hosts[:2], until)
    return story


@in_any_layout
@pytest.mark.parametrize(("kept", "logged"), [(2, 0), (0, 0), (2, 1)])
def test_they_wait_for_the_hosts_that_are_away(layout, kept, logged):
    story = with_a_record_that_only_two_absent_hosts_hold(layout, until=5.5)
    story.put_back(kept)
    story.put_the_log_back(logged)
    story.play_to(5.4)
    story.assert_no_interval_has_two_records()
    assert "any one host may hold record 2; it waits for hosts 0, 1" in story.problem
    story.assert_one_chain_that_clears()


def test_so_does_a_leader_whose_ledger_is_cut_while_it_runs():
    story = with_a_record_that_only_two_absent_hosts_hold("one cell", until=5.5)
    del story.ledger.records[2:]
    story.put_the_log_back(0)
    story.assert_one_chain_that_clears()


def test_and_a_standby_that_has_run_throughout():
    story = with_a_record_that_only_two_absent_hosts_hold("one cell", until=5.5, coordinators=2)
    story.stop([story.leader])
    del story.ledger.records[2:]
    story.put_the_log_back(0)
    story.assert_one_chain_that_clears()


def test_and_a_leader_whose_clock_has_gone_back_with_the_auditors(monkeypatch):
    story, wall = with_a_record_that_only_two_absent_hosts_hold("one cell", until=INTERVALS), Process.wall
    monkeypatch.setattr(Process, "wall", lambda it: wall(it) - 2 * PERIOD_S * (it.peer.role != "host"))
    story.put_back(2)
    story.put_the_log_back(0)
    story.play_to(6.5)
    story.assert_no_interval_has_two_records()
    assert "any one host may hold record 2" in story.problem


def test_an_override_ends_that_wait():
    story = with_a_record_that_only_two_absent_hosts_hold("one cell", until=INTERVALS)
    story.put_back(2)
    story.put_the_log_back(0)
    story.play_to(4.5)
    story.override(len(story.ledger.records))
    story.play_to(INTERVALS - 0.1)
    assert story.statuses[INTERVALS - 1 :] == ["fresh"]


@in_any_layout
@pytest.mark.parametrize("leader_dies", [False, True])
def test_the_loss_of_the_log_alone_waits_for_no_dead_host(layout, leader_dies):
    story = Story(layout, coordinators=2)
    story.play_to(1.5)
    story.stop(story.hosts[-2:] + [story.leader] * leader_dies)
    story.stop(story.auditors, until=3.5)
    story.cluster.lose_notes()
    story.cluster.audit_log.put_back(0)
    story.assert_one_chain_that_clears()


def test_nor_if_the_term_ends_just_after_the_leader_has_posted_its_reach():
    story, held_back = Story(), []
    story.play_to(1.5)
    story.stop(story.hosts[-2:])
    story.stop(story.auditors, until=3.5)
    story.cluster.lose_notes()
    story.cluster.audit_log.put_back(0)
    story.play_to(3.4)
    with_no_auditor = story.ledger.notices["notice"]

    def alter(_, message):
        if isinstance(message, m.AuditRefusal) and story.ledger.notices["notice"] == with_no_auditor:
            held_back.append(message.reason)
            return m.Ping()
        return message

    story.alter = alter
    story.play_to(4.9)
    assert (held_back[0], story.problem, story.statuses[4:]) == ("not_leading", None, ["fresh"])
