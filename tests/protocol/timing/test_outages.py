"""A carrier takes two fifths of the homes of every cell. They are waited for once, and no link is closed."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import HOSTS, cluster_of
from tests.protocol.street import ALL_IN, GENERATORS, LEADER, Street
from tests.protocol.support import LONG_WAIT_S, USUAL_WAIT_S, clearing_s, once_at, outcomes, play_until

HOMES, GATE_S = 100, 20.0


def freeze(cluster, hosts) -> None:
    for host in hosts:
        cluster.network.processes[Peer("host", host)].pause(1e6)


def test_a_crowd_is_waited_for_in_one_pass_only_though_the_outage_reaches_another_cell_later():
    cluster = cluster_of(1, homes=3000, timetable=Timetable(None, intervals=1))
    early, late = {*range(1, HOSTS, 3)[:3]}, {*range(2, HOSTS, 3)[:3]}

    def strike():
        freeze(cluster, early)
        cluster.network.after(5.0, lambda: freeze(cluster, late))

    once_at(cluster, "sending Begin", 0, strike)
    cluster.network.run_until(lambda: cluster.interval == 1, 100)
    assert outcomes(cluster) == [("fresh", early | late)] and cluster.ledger.records[0].passes == 2
    assert LONG_WAIT_S < clearing_s(cluster)[0] < 22 + LONG_WAIT_S


@pytest.mark.parametrize(("ahead_s", "waits_s"), [(20.0, 0.0), (0.01, LONG_WAIT_S)])
def test_homes_that_were_silent_all_through_the_preparation_have_had_their_time(ahead_s, waits_s):
    cluster, away = cluster_of(2, timetable=Timetable(60.0, EPOCH + 5, 60.0 * 4, 2)), {*range(1, 10)}
    play_until(cluster, 65 - ahead_s)
    freeze(cluster, away)
    cluster.network.run_until(lambda: cluster.interval == 2, 200)
    assert outcomes(cluster)[1] == ("fresh", away)
    assert clearing_s(cluster)[1] == pytest.approx(waits_s, abs=1.0)


def in_an_outage() -> tuple[Street, set[int]]:
    """It begins at the first gate, and takes all the usual neighbours of one home."""
    street = Street(homes=HOMES, intervals=3, first_gate_s=GATE_S, faults=Faults(delay_ms=30))
    edges, last = host_edges(street.fleet), GENERATORS + HOMES - 1
    neighbours = {*edges.dst[edges.src == last].tolist(), *edges.src[edges.dst == last].tolist()}
    away = (neighbours | {*range(GENERATORS, last, 3)}) - {*range(GENERATORS)}
    play_until(street.cluster, GATE_S - 0.01)
    freeze(street.cluster, away)
    return street, away


@pytest.mark.slow
def test_later_intervals_have_their_backup_neighbours_before_the_gate():
    (street, away), asked_at = in_an_outage(), {}
    network = street.cluster.network
    street.alter(LEADER, m.Prepare, lambda said: asked_at.setdefault(said.preparation, network.now) and said)
    assert street.outcomes[1:] == [("fresh", away)] * 2
    ahead_s = [-(at - GATE_S) % 60 for at in asked_at.values() if at > GATE_S + 30]
    assert len(ahead_s) == 4 and all(5 < each <= timeouts.PREPARE_AHEAD_S for each in ahead_s)


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [20.0, 5.0], ids=["before it prepares", "afterwards"])
def test_homes_that_come_back_before_a_gate_take_part(ahead_s):
    street, away = in_an_outage()
    play_until(street.cluster, GATE_S + 120 - ahead_s)
    for host in away:
        street.cluster.kill(Peer("host", host), down_s=1.0)
    assert street.outcomes[1:] == [("fresh", away), ALL_IN] and street.clearing_s[2] < 2


@pytest.mark.slow
def test_homes_that_come_back_one_by_one_after_a_gate_do_not_hold_it_up():
    street, away = in_an_outage()
    play_until(street.cluster, GATE_S + 119)
    street.delay({*range(GENERATORS, GENERATORS + HOMES)} - away, 0.6, m.Ready)
    for turn, host in enumerate(sorted(away)):
        street.cluster.kill(Peer("host", host), down_s=0.1 + 0.25 * turn)
    assert street.outcomes[2][0] == "fresh" and street.outcomes[2][1] < away
    assert street.clearing_s[2] < 4 + USUAL_WAIT_S


@pytest.mark.slow
def test_a_return_around_a_gate_costs_one_more_preparation_and_no_home_that_started_before_it():
    (street, away), asked_at, gate_s = in_an_outage(), {}, GATE_S + 120
    network = street.cluster.network
    street.alter(LEADER, m.Prepare, lambda said: asked_at.setdefault(said.preparation, network.now) and said)
    play_until(street.cluster, gate_s - 3.0)
    street.delay({*range(GENERATORS, GENERATORS + HOMES)} - away, 0.6, m.Ready)
    for turn, host in enumerate(sorted(away)):
        street.cluster.kill(Peer("host", host), down_s=0.1 + 0.25 * turn)
    assert street.outcomes[2] == ("fresh", {*sorted(away)[12:]})
    assert sum(at > gate_s for at in asked_at.values()) == 1
