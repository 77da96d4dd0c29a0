"""A leader that can't reach the auditor gives way to one that can. If none can, it stays, and refuses."""

from functools import partial
from pathlib import Path

import pytest

from hushgrid.fleet.names import Peer
from hushgrid_testbed.chaos.storms import LEADER, Blow, of_role
from hushgrid_testbed.cluster.prepare import Options
from tests.protocol.leadership.support import GATE_S, PERIOD_S, Story
from tests.testbed.chaos.support import small_campaign

AUDITOR = Peer("auditor", 0)


@pytest.mark.parametrize("way", ["both", "out", "in"])
@pytest.mark.parametrize("moment", ["before the gate", "sending Proofs", "sending AskCountersignature"])
def test_a_cut_from_the_auditor_costs_no_interval(moment, way):
    story = Story()
    story.when(moment, partial(story.cut, story.leaders[0], [AUDITOR], way))
    story.assert_nobody_is_left_out()
    assert len(story.leaders) == 2


def test_a_leader_that_was_cut_off_before_the_gate_gives_way_in_time_for_a_short_deadline():
    story = Story()
    story.when("before the gate", partial(story.cut, story.leaders[0], [AUDITOR]))
    first, *_ = story.finish()
    assert first.status == "fresh" and first.committed_at - first.gate_closed_at < 6


@pytest.mark.parametrize("good", [0, 1])
def test_the_lead_goes_to_the_follower_that_reaches_it(good):
    story = Story()
    for coordinator in (story.leaders[0], story.followers[1 - good]):
        story.when("before the gate", partial(story.cut, coordinator, [AUDITOR]))
    story.assert_nobody_is_left_out()
    assert story.leaders[1:] == [story.followers[good]]


def test_the_lead_comes_back_from_a_successor_that_reaches_fewer_hosts():
    story = Story()
    for follower in story.followers:
        story.cut(follower, story.hosts[8:])
    story.when("before the gate", partial(story.cut, story.leaders[0], [AUDITOR], lasts_s=20))
    assert [len(record.left_out) for record in story.finish()] == [40, 0, 0]


def with_the_auditor_away(fault) -> Story:
    story, away_s = Story(), 2 * PERIOD_S + 35

    def strike() -> None:
        if fault == "kill":
            story.cluster.kill(AUDITOR, away_s)
        elif fault == "stall":
            story.network.processes[AUDITOR].pause(away_s)
        else:
            story.cut(AUDITOR, list(story.cluster.coordinators), lasts_s=away_s)

    story.network.after(GATE_S - 0.1 - story.network.now, strike)
    return story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the auditor's signature commits a record")
@pytest.mark.parametrize("fault", ["kill", "stall", "cut"])
def test_stale_records_come_within_31_s_of_their_gates_while_the_auditor_is_away(fault):
    story = with_the_auditor_away(fault)
    story.network.run_until(lambda: False, GATE_S + 2 * PERIOD_S + 31)
    records = story.cluster.ledger.records[1:]
    assert [record.reason for record in records] == ["no_auditor"] * 3
    assert all(record.committed_at - record.gate_closed_at < 31 for record in records)
    assert len(story.leaders) == 1


@pytest.mark.parametrize("fault", ["kill", "stall", "cut"])
def test_an_auditor_that_fails_for_all_moves_nothing_and_devices_hold_on_time(fault):
    records = (story := with_the_auditor_away(fault)).finish()
    assert [record.reason for record in records] == ["no_auditor"] * 3
    held = {(act.host, act.setpoints.interval) for act in story.cluster.acts if act.setpoints.hash is None}
    assert held == {(host.number, interval) for host in story.hosts for interval in (1, 2, 3)}
    assert len(story.leaders) == 1


@pytest.mark.parametrize(("down_s", "period_s"), [(0.5, 1.3), (4, 5.7), (7, 9.1)])
@pytest.mark.parametrize("fault", ["kill", "stall"])
def test_nor_does_one_that_comes_and_goes(fault, down_s, period_s):
    story = Story()

    def strike() -> None:
        if fault == "kill":
            story.cluster.kill(AUDITOR, down_s)
        else:
            story.network.processes[AUDITOR].pause(down_s)

    story.every(period_s, strike)
    story.finish()
    assert len(story.leaders) == 1


@pytest.mark.processes
def test_real_processes(tmp_path: Path) -> None:
    with small_campaign(tmp_path, 10, Options(4, 2, deadline_s=40.0), delay_ms=10) as campaign:
        campaign.start()
        campaign.strike(Blow("cut", (LEADER,), lasts_s=1e9, peers=of_role(campaign.names, "auditor")))
        first = campaign.clients.newest + 1
        for interval in range(first, first + 3):
            assert campaign.launcher.wait_for(interval).status == "fresh"
        report = campaign.finish()
    assert report.ok, report.findings
