"""Many hosts that stall together for some seconds cost time, and not the interval."""

import pytest

from hushgrid.protocol import timeouts
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady

DEADLINE_S = 240.0


def stalled_for(seconds: float, one_dies: bool = False):
    """Half of the hosts stall at the first announcement, and the rest are too few."""
    cluster = cluster_for(steady(200, 1), hosts=8, deadline_s=DEADLINE_S, fleet={"min_share": 0.75})
    running = set(cluster.hosts[4:])

    def stall(_peer, name):
        if name == "sending Begin" and running and one_dies:
            cluster.kill(cluster.hosts[3], 1000)
        while name == "sending Begin" and running:
            cluster.network.processes[running.pop()].pause(seconds)

    cluster.on_moment = stall
    cluster.run()
    return cluster.ledger.records[0]


@pytest.mark.parametrize("seconds", [5, 15, 30, 45, 180])
def test_the_interval_clears_once_they_answer_again(seconds):
    record = stalled_for(seconds)
    assert (record.status, len(record.left_out)) == ("fresh", 0)


@pytest.mark.slow
@pytest.mark.parametrize("seconds", [120, 180])
def test_a_leader_that_waits_for_a_dead_host_anyway_goes_on_trying_them(seconds):
    record = stalled_for(seconds, one_dies=True)
    assert record.status == "fresh" and len(record.left_out) < 40


@pytest.mark.slow
def test_hosts_that_stay_stalled_are_given_up_on_only_once_a_fresh_record_would_be_too_late():
    last_s = timeouts.commit_within_s(DEADLINE_S, fresh_for_s=DEADLINE_S)
    assert stalled_for(last_s - 2).status == "fresh"
    record = stalled_for(300)
    assert record.reason == "too_few_homes"
    assert record.committed_at - record.gate_closed_at < last_s + 2 * timeouts.LEADER_TICK_S


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like hosts that are back at 180 s")
def test_hosts_that_stay_stalled_give_a_stale_record_within_90_seconds():
    record = stalled_for(300)
    assert record.committed_at - record.gate_closed_at < 90
