"""Healthy hosts take part though their lines lose packets. Times are virtual."""

import random
from collections import defaultdict

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import NotePass
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.street import A_HOME, ALL_IN, Street, sharing_a_host
from tests.protocol.support import LONG_WAIT_S, clearing_s, outcomes, steady

LOSS, FIRST_RESEND_S, HOSTS, INTERVALS = 0.05, 0.2, 8, 20
GATE_S = 3.0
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


@pytest.mark.slow
def test_every_interval_is_fresh_and_hosts_are_seldom_left_out():
    draw = random.Random(0)

    def losses() -> int:
        return 1 + losses() if draw.random() < LOSS else 0

    found = over_tcp(lambda *_: sum(resending_s(losses()) for _ in range(LEGS)), INTERVALS)
    assert {status for status, _ in found} == {"fresh"}
    assert sum(len(hosts) for _, hosts in found) <= 0.05 * HOSTS * INTERVALS


def stalling(*stalls_s: dict[int, float]):
    """For each interval: by host, how long its first `HandIn` is held up."""
    left = [dict(each) for each in stalls_s]
    plans: dict[int, int] = {}

    def stall_s(node, message) -> float:
        if not isinstance(message, m.HandIn):
            return 0.0
        return left[plans.setdefault(message.plan, len(plans))].pop(node.number, 0.0)

    return played(stall_s, len(stalls_s))


def test_a_host_whose_packet_is_lost_three_times_running_is_not_left_out():
    assert outcomes(stalling({7: resending_s(3)})) == [("fresh", set())]


def test_nor_are_a_third_of_the_hosts_whose_packets_are_all_lost_four_times():
    assert outcomes(stalling(dict.fromkeys((5, 6, 7), resending_s(4)))) == [("fresh", set())]


@pytest.mark.parametrize("losses", [3, 4])
def test_once_a_third_of_the_hosts_have_stalled_a_longer_stall_leaves_nobody_out(losses):
    cluster = stalling(*({host: resending_s(2)} for host in (4, 5, 6)), {7: resending_s(losses)})
    assert outcomes(cluster) == [("fresh", set())] * 4


@pytest.mark.slow
def test_two_hosts_that_stall_win_a_third_no_time():
    cluster = stalling(*({host: resending_s(2)} for host in (5, 6, 5, 6)), {7: 30.0})
    assert outcomes(cluster)[-1] == ("fresh", {7})
    assert clearing_s(cluster)[-1] < clearing_s(stalling({7: 30.0}))[0] + 0.1 < 2.0 + LONG_WAIT_S


@pytest.mark.slow
@pytest.mark.parametrize(("stalled", "limit_s"), [((5, 6, 5, 6), 1.5), ((4, 5, 6), 2.0)])
def test_hosts_that_have_stalled_win_a_dead_one_no_time(stalled, limit_s):
    cluster = stalling(*({host: resending_s(2)} for host in stalled), {7: 30.0})
    assert clearing_s(cluster)[-1] < limit_s + LONG_WAIT_S


@pytest.mark.slow
def test_on_lossy_links_a_host_that_falls_silent_in_each_pass_costs_one_wait_each_time():
    cluster = stalling(*({host: resending_s(2)} for host in (4, 5, 6)), {7: 30.0}, {7: 30.0})
    assert outcomes(cluster)[-2:] == [("fresh", {7})] * 2
    assert clearing_s(cluster)[-2] < 4.0 + LONG_WAIT_S and clearing_s(cluster)[-1] < 1.5 + LONG_WAIT_S


@pytest.mark.parametrize("first_losses", [2, 3, 4])
def test_the_one_home_on_a_lossy_line_is_not_left_out_again(first_losses):
    street, losses, plans = Street(intervals=4), [first_losses, 4, 0, 3], set()

    def stall_s(hand_in):
        is_the_first = hand_in.plan not in plans
        plans.add(hand_in.plan)
        return resending_s(losses[street.cluster.interval]) if is_the_first else 0.0

    street.delay(A_HOME, stall_s, m.HandIn, queued=True)
    assert street.outcomes[1:] == [ALL_IN] * 3


@pytest.mark.slow
@pytest.mark.parametrize("losses", [2, 4])
def test_a_home_of_a_large_fleet_keeps_its_place_though_it_stalls_in_each_pass(losses):
    street, plans = Street(homes=200, intervals=2), set()

    def stall_s(hand_in):
        is_the_first = hand_in.plan not in plans
        plans.add(hand_in.plan)
        return resending_s(losses) if is_the_first else 0.0

    street.delay(A_HOME, stall_s, m.HandIn, queued=True)
    assert street.outcomes == [ALL_IN] * 2 and street.struck


@pytest.mark.parametrize("form", ["tree", "cells"])
@pytest.mark.parametrize("losses", [2, 3, 4])
def test_nor_is_a_home_left_out_for_its_first_stall(losses, form):
    street = Street(form)
    street.delay(
        A_HOME,
        lambda _: max(0.0, resending_s(losses) + GATE_S - street.cluster.network.now) * bool(street.begun),
    )
    assert street.outcomes == [ALL_IN] and street.struck


def test_a_dead_host_of_many_homes_costs_one_long_wait_more_than_a_live_one_that_loses_three_packets():
    dead, stalled = Street(host=sharing_a_host(8)), Street(host=sharing_a_host(8))
    dead.silence_at_the_gate(A_HOME)
    stalled.delay(
        A_HOME,
        lambda _: max(0.0, resending_s(3) + GATE_S - stalled.cluster.network.now) * bool(stalled.begun),
    )
    assert (dead.outcomes, stalled.outcomes) == ([("fresh", {A_HOME})], [ALL_IN])
    assert dead.clearing_s[0] < stalled.clearing_s[0] + 0.3 + LONG_WAIT_S


@pytest.mark.slow
def test_far_homes_slow_disks_and_thin_lines_take_part_when_one_packet_in_a_hundred_is_lost():
    draw, far, slow, thin = random.Random(0), {3, 4, 5}, {5, 6, 7}, {7, 8, 9}
    street = Street(intervals=10, first_gate_s=20.0)

    def stall_s(round_trip_s):
        def of(message):
            packets = LEGS * (1 + len(m.encode(message)) // 1400)
            return (FIRST_RESEND_S + round_trip_s) * (draw.random() > 0.99**packets)

        return of

    street.delay(thin, lambda message: 8 * len(m.encode(message)) / 500e3, queued=True)
    street.delay(far, stall_s(0.6), queued=True)
    street.delay({*range(street.fleet.hosts)} - far, stall_s(0.0), queued=True)
    street.delay(far, 0.6)
    for host in slow:
        street.slow_job(host, NotePass, 1.5)
    assert street.outcomes == [ALL_IN] * 10


def test_trees_carry_every_row_though_each_branch_is_as_late_as_a_reordered_one():
    street, asks = Street(), []
    street.delay("host", 0.3, m.Branch)
    street.alter("coordinator", m.Ask, lambda ask: asks.append(ask) or ask)
    assert street.outcomes == [ALL_IN]
    assert street.struck and not any(ask.row for ask in asks)
