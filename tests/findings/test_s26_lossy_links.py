"""S26: when every link lost 5% of its packets, healthy hosts were given up on. Times are virtual."""

import random
from collections import defaultdict

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.messages import Present, Report, Shares
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import clearing_s, outcomes, steady
from tests.protocol.simulated.support import cluster_for

LOSS, FIRST_RESEND_S, HOSTS, INTERVALS = 0.05, 0.2, 8, 20
LEGS = 2  # to the broker, and from it


def played(stall_s, intervals):
    """`stall_s(node, message)` is how long TCP takes to make good that message's losses."""
    free_at = defaultdict(float)

    class OverTcp(Relay):
        def send(self, peers, message):
            """A node has one connection, so a stall holds up all that it sends afterwards."""
            for peer in peers:
                now = cluster.network.now
                free_at[self] = max(free_at[self] + 1e-6, now + stall_s(self.world.peer, message))
                cluster.network.after(free_at[self] - now, lambda peer=peer: self.world.send([peer], message))

    cluster = cluster_for(
        steady(200, intervals),
        hosts=HOSTS,
        timetable=Timetable(60.0, EPOCH + 11, 59.0, intervals),
        wrap=lambda _, world, build: build(OverTcp(world)),
    )
    cluster.run()
    return cluster


def over_tcp(stall_s, intervals):
    return outcomes(played(stall_s, intervals))


def resending_s(losses: int) -> float:
    """TCP waits twice as long after each loss of the same packet."""
    return FIRST_RESEND_S * (2**losses - 1)


def test_every_interval_is_fresh_and_hosts_are_seldom_left_out():
    draw = random.Random(0)

    def losses() -> int:
        return 1 + losses() if draw.random() < LOSS else 0

    found = over_tcp(lambda *_: sum(resending_s(losses()) for _ in range(LEGS)), INTERVALS)
    assert {status for status, _ in found} == {"fresh"}
    assert sum(len(hosts) for _, hosts in found) <= 0.05 * HOSTS * INTERVALS


def stalling(*stalls_s: dict[int, float]):
    """For each interval: by host, how long its first `Present` is held up."""
    left = [dict(each) for each in stalls_s]
    passes: dict[int, int] = {}

    def stall_s(node, message) -> float:
        if not isinstance(message, Present):
            return 0.0
        return left[passes.setdefault(message.pass_id, len(passes))].pop(node.number, 0.0)

    return played(stall_s, len(stalls_s))


@pytest.mark.parametrize("losses", [3, 4])
def test_once_a_third_of_the_hosts_have_stalled_a_longer_stall_leaves_nobody_out(losses):
    cluster = stalling(*({host: resending_s(2)} for host in (4, 5, 6)), {7: resending_s(losses)})
    assert outcomes(cluster) == [("fresh", set())] * 4


def test_two_hosts_that_stall_win_a_third_no_time():
    cluster = stalling(*({host: resending_s(2)} for host in (5, 6, 5, 6)), {7: 30.0})
    assert outcomes(cluster)[-1] == ("fresh", {7}) and clearing_s(cluster)[-1] < 1.5


def test_on_lossy_links_a_host_that_stays_silent_has_the_extra_time_only_once():
    cluster = stalling(*({host: resending_s(2)} for host in (4, 5, 6)), {7: 30.0}, {7: 30.0})
    assert outcomes(cluster)[-2:] == [("fresh", {7})] * 2
    assert clearing_s(cluster)[-2] < 4.0 and clearing_s(cluster)[-1] < 1.5


def test_one_host_cant_make_links_with_long_round_trips_count_as_lossy():
    """N88. Neighbours that wait for it reply a round trip after they are hurried. Then it falls silent."""

    def last_clearing_s(victims):
        class Far(Relay):
            def send(self, peers, message):
                for peer in peers:
                    if self.world.peer != Peer("host", 5) or not withholds(peer, message):
                        cluster.network.after(0.3, lambda peer=peer: self.world.send([peer], message))

        def withholds(peer, message):
            if cluster.interval:
                return isinstance(message, Shares | Present | Report)
            return isinstance(message, Shares) and peer.number in victims

        cluster = cluster_for(
            steady(200, 2),
            hosts=HOSTS,
            timetable=Timetable(60.0, EPOCH + 11, 59.0, 2),
            wrap=lambda _, world, build: build(Far(world)),
        )
        cluster.run()
        assert outcomes(cluster) == [("fresh", set()), ("fresh", {5})]
        return clearing_s(cluster)[-1]

    assert last_clearing_s(victims=(0, 1, 2)) < last_clearing_s(victims=()) + 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="S26: a first stall looks like a dead host")
def test_a_host_whose_packet_is_lost_three_times_running_is_not_left_out():
    stalls_s = [resending_s(3)]

    def stall_s(node, message) -> float:
        is_struck = stalls_s and node == Peer("host", HOSTS - 1) and isinstance(message, Present)
        return stalls_s.pop() if is_struck else 0.0

    assert over_tcp(stall_s, 1) == [("fresh", set())]
