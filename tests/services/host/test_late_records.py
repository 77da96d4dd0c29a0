"""A record that comes late is not taken as fresh, and does not erase the setpoints being held."""

import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, once_at, play_until, sending_through, steady

PERIOD_S = 10.0


def paced(intervals: int) -> Timetable:
    return Timetable(PERIOD_S, EPOCH + 1, 5.0, intervals)


def late_fresh_acts(cluster) -> list[int]:
    """The intervals whose record some device took as fresh after its period."""
    acts = (act.setpoints for act in cluster.acts)
    return [
        each.interval
        for each in acts
        if ((each.stale_for == 0) & (each.acted_at > EPOCH + 1 + PERIOD_S * (each.interval + 1))).any()
    ]


def held_up_commits(cluster_of, first: int):
    """A cluster whose leader's `Commit`s are kept back once the ledger has so many records, and those."""
    held = []

    def send(world, peer, message):
        if isinstance(message, m.Commit) and cluster.interval >= first:
            held.append(lambda: world.send([peer], message))
        else:
            world.send([peer], message)

    cluster = cluster_of(sending_through(LEADER, send))
    return cluster, held


@pytest.mark.parametrize("periods", [2, 18])
@pytest.mark.parametrize("clock_error_s", [0, -3600])
def test_a_record_that_was_long_on_its_way_is_not_fresh_and_wakes_nothing(periods, clock_error_s):
    market, timetable = steady(10, 20), paced(20)
    cluster, held = held_up_commits(lambda wrap: cluster_for(market, timetable=timetable, wrap=wrap), first=2)
    play_until(cluster, 5)
    cluster.clock_offsets_s[cluster.hosts[0]] = clock_error_s
    cluster.network.run_until(lambda: bool(held), 60)
    cluster.ledger.down_until = np.inf
    play_until(cluster, 15 + periods * PERIOD_S)
    before = len(cluster.acts)
    for deliver in held:
        deliver()
    play_until(cluster, cluster.network.now + 5)
    assert cluster.ledger.records[1].status == "fresh"
    since = [act.setpoints for act in cluster.acts[before:]]
    assert not any((setpoints.stale_for == 0).any() for setpoints in since)
    assert all(setpoints.expired.all() == (periods > 12) for setpoints in since)


def test_a_record_in_flight_when_quorum_is_lost_is_not_acted_on_when_it_returns():
    cluster = cluster_for(steady(10, 2), timetable=paced(2))

    def lose_quorum():
        cluster.ledger.down_until = cluster.ledger.unsure_until = cluster.network.now + 18 * PERIOD_S
        cluster.notes.append({"interval": 1, "kind": "no_quorum"})

    once_at(cluster, "after appending", 2, lose_quorum)
    cluster.run()
    assert cluster.ledger.records[1].status == "fresh"
    assert late_fresh_acts(cluster) == []
    assert all(setpoints.stale_for.all() for setpoints in cluster.setpoints(1))
    assert audit(cluster) == []


def test_an_answer_that_waits_for_the_ledger_past_its_period_moves_no_device():
    cluster = cluster_for(steady(10, 2), timetable=Timetable(PERIOD_S, EPOCH + 1, 2.0, 2))
    once_at(
        cluster,
        "before appending",
        1,
        lambda: setattr(cluster.ledger, "down_until", cluster.network.now + PERIOD_S),
    )
    cluster.run()
    assert [record.reason for record in cluster.ledger.records] == [None, None]
    assert all(act.setpoints.stale_for.all() for act in cluster.acts if act.setpoints.interval == 1)
    assert cluster.acts[-1].setpoints.interval == 1


@pytest.mark.parametrize("restart", [False, True])
def test_setpoints_are_held_for_twelve_intervals_although_a_late_records_bids_are_gone(monkeypatch, restart):
    market, timetable, read = steady(10, 16), paced(16), VirtualEquipment.bids

    def only_the_present(equipment, interval, agents):
        gone = interval < timetable.interval_at(EPOCH + cluster.network.now)
        return read(equipment, interval, agents[:0] if gone else agents)

    monkeypatch.setattr(VirtualEquipment, "bids", only_the_present)
    cluster, held = held_up_commits(lambda wrap: cluster_for(market, timetable=timetable, wrap=wrap), first=2)
    play_until(cluster, 5)
    cluster.network.processes[LEADER].pause(11.5)  # through interval 1, so no host freezes a bid for it
    cluster.network.run_until(lambda: bool(held), 60)
    cluster.ledger.down_until = np.inf
    play_until(cluster, 35)
    for deliver in held:
        deliver()
    play_until(cluster, 36)
    if restart:
        cluster.kill(cluster.hosts[0], down_s=0.1)
    play_until(cluster, 160)
    holds = [act.setpoints for act in cluster.acts if act.host == 0 and act.setpoints.hash is None]
    assert min(each.interval for each in holds if len(each.agent) and each.expired.all()) == 13
