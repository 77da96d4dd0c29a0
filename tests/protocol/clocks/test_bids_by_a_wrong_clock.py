"""Bids that a host read by a wrong clock are never used for the interval that it thought had come."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.clocks.wrong_clocks import PERIOD_S, Clocks, gate_s, warnings_of
from tests.protocol.support import LEADER, health, once_at, outcomes, sending_through

HOST = Peer("host", 3)
WITH, WITHOUT = ("fresh", set()), ("fresh", {HOST.number})


def ahead_for_two_seconds(monkeypatch) -> Clocks:
    """In the middle of interval 0, the host starts a second before what it takes for the gate of 3."""
    clocks = Clocks(monkeypatch, 5)
    clocks.play_to(gate_s(0.5))
    clocks.restart([HOST], ahead_s=2.5 * PERIOD_S - 1)
    clocks.play_to(gate_s(0.5) + 2)
    clocks.step([HOST], 0)
    return clocks


def test_a_clock_that_was_ahead_for_two_seconds_moves_no_price(monkeypatch):
    clocks = ahead_for_two_seconds(monkeypatch)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster) == [WITH] * 5


@pytest.mark.parametrize(("down_s", "outcome"), [(0.1, WITH), (11.0, WITHOUT)])
def test_nor_does_it_after_a_restart_before_that_gate_or_across_it(monkeypatch, down_s, outcome):
    clocks = ahead_for_two_seconds(monkeypatch)
    clocks.restart([HOST])
    clocks.play_to(gate_s(2.5))
    clocks.restart([HOST], down_s=down_s)
    clocks.restart([LEADER], down_s=12)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster)[3:] == [outcome, WITH]


def test_nor_if_the_host_was_down_from_then_until_that_gate_had_closed(monkeypatch):
    clocks = ahead_for_two_seconds(monkeypatch)
    clocks.restart([HOST], down_s=gate_s(3) + 1 - clocks.network.now)
    clocks.play_to(gate_s(3) - 1)
    clocks.restart([LEADER], down_s=3)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster)[3:] == [WITHOUT, WITH]


def test_bids_that_are_on_disk_already_for_a_gate_to_come_are_not_used(monkeypatch):
    with monkeypatch.context() as patched:
        patched.setattr("tests.protocol.clocks.wrong_clocks._AT_THE_GATE_S", -1)
        earlier = Clocks(patched, 3)
        earlier.finish()
    clocks = Clocks(monkeypatch, 3)
    clocks.play_to(gate_s(0.5))
    clocks.restart([HOST])
    disk = clocks.cluster.disks[HOST]
    disk.become(disk.entries | {("bids", 2): earlier.cluster.disks[HOST].entries["bids", 2]})
    assert clocks.finish() == []
    assert outcomes(clocks.cluster) == [WITH] * 3


def test_bids_that_went_into_a_pass_before_their_gate_are_neither_used_again_nor_replaced(monkeypatch):
    """It takes every clock to be wrong at once, and the leader to die before the record."""
    clocks = Clocks(monkeypatch, 3)
    cluster, homes = clocks.cluster, clocks.cluster.hosts
    clocks.play_to(gate_s(0.1))
    clocks.restart(cluster.nodes, ahead_s=0.7 * PERIOD_S)
    once_at(cluster, "sending AskSeals", 1, lambda: clocks.restart(cluster.nodes))
    clocks.play_to(gate_s(0.9))
    used = [cluster.disks[host].entries["bids", 1] for host in homes]
    assert clocks.finish() == []
    assert [record.status for record in cluster.ledger.records] == ["fresh", "stale", "fresh"]
    assert [cluster.disks[host].entries["bids", 1] for host in homes] == used


@pytest.mark.parametrize("ahead_s", [-12.0, 7.0, 12.0])
def test_a_host_whose_clock_is_out_by_part_of_a_period_sits_out_and_says_so(monkeypatch, caplog, ahead_s):
    clocks = Clocks(monkeypatch, 4)
    clocks.play_to(gate_s(0.1))
    clocks.restart([HOST], ahead_s)
    clocks.play_to(gate_s(2.1))
    side = "ahead of" if ahead_s > 0 else "behind"
    assert f"sitting out: this machine's clock is {abs(ahead_s):.0f} s {side}" in warnings_of(caplog)
    assert [host.complaint for host in health(clocks.cluster).hosts] == [None, None, None, "wrong_clock"]
    clocks.step([HOST], 0)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster) == [WITH, WITHOUT, WITHOUT, WITH]


def test_a_clock_that_is_set_between_the_gate_and_the_pass_leaves_no_early_bid_behind(monkeypatch):
    clocks = Clocks(monkeypatch, 3)
    clocks.play_to(gate_s(0.1))
    clocks.restart([HOST], ahead_s=9.0)
    clocks.play_to(gate_s(1) - 1)
    clocks.restart([LEADER], down_s=3)
    clocks.play_to(gate_s(1) + 1)
    clocks.step([HOST], 0)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster) == [WITH] * 3


def test_a_host_that_never_hears_that_its_clock_is_wrong_is_left_out_all_the_same(monkeypatch):
    def send(world, peer, message):
        if not isinstance(message, m.Commit) or message.records:
            world.send([peer], message)

    clocks = Clocks(monkeypatch, 2, wrap=sending_through(LEADER, send))
    clocks.play_to(gate_s(0.1))
    clocks.restart([HOST], ahead_s=12.0)
    assert clocks.finish() == []
    assert outcomes(clocks.cluster) == [WITH, WITHOUT]
