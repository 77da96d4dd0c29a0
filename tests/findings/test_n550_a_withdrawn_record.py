"""N550: when a directory ended the key of a host's newest records, its devices went back an interval."""

import pytest

from hushgrid_testbed.scenario.markets import HARD_MARKETS
from tests.findings.simulated import LEADER, health
from tests.findings.withdrawn import Keys
from tests.protocol.simulated.test_grid import order, town
from tests.protocol.simulated.test_lost_records import Story

OUT = 0
"""Its least output is 5 kW, and it is alone on host 0."""


def withdrawn(monkeypatch, restarts: bool, leader_until: float | None = None) -> Story:
    """A generator is out from interval 2 on. In interval 3, the records from 1 on are withdrawn."""
    monkeypatch.setitem(HARD_MARKETS, "zero_price", lambda _: town(1.0))
    keys, story = Keys(monkeypatch), Story(host=[0, *[1] * 10, *[2] * 10])
    story.play_to(1.5)
    order(story.cluster, generators={OUT: True})
    story.play_to(3.3)
    if leader_until:
        story.stop([LEADER], until=leader_until)
    if restarts:
        for host in story.hosts:
            story.cluster.network.processes[host].node.host.mark_stale()
        story.play_to(3.34)
        story.stop(story.hosts, until=3.35)
    keys.change("coordinator")
    keys.end("coordinator", since=1)
    return story


def told(story: Story, host: int = 0):
    return [act.setpoints for act in story.cluster.acts if act.host == host]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("leader_until", [None, 3.6, 5.5])
def test_devices_never_go_back_and_a_generator_stays_out(monkeypatch, restarts, leader_until):
    story = withdrawn(monkeypatch, restarts, leader_until)
    story.assert_one_chain_that_clears()
    intervals = [each.interval for each in told(story)]
    assert intervals == sorted(intervals)
    since = [(each.switched_off, *each.setpoint_kw) for each in told(story)[intervals.index(2) :]]
    assert set(since) == {((OUT,), 0.0)}
    assert (4 in [each.interval for each in told(story) if each.hash is None]) == (leader_until == 5.5)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_record_that_is_signed_again_is_fresh_and_counts_as_acted_on(monkeypatch, restarts):
    story = withdrawn(monkeypatch, restarts)
    story.play_to(3.9)
    newest = told(story, 1)[-1]
    assert newest.hash == story.ledger.records[3].hash
    assert set(newest.stale_for.tolist()) == {0}
    story.assert_one_chain_that_clears()
    assert story.ledger.records[4].not_acted.tolist() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N550: it counts all that it sets aside")
def test_no_host_reports_its_withdrawn_records_as_damaged_files(monkeypatch):
    story = withdrawn(monkeypatch, restarts=False)
    story.play_to(4.9)
    assert [each.host for each in health(story.cluster).hosts if each.damaged] == []
