"""N580: when a cell got a new concentrator at a gate, the record said that its homes had not acted."""

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import once_at, play_until, sending_through
from tests.protocol.simulated.test_cells import PERIOD_S, altering, cluster_of

CONCENTRATOR = Peer("concentrator", 0)


def not_acted(cluster, before_the_gate_s, down_s):
    play_until(cluster, cluster.setup.timetable.gate_at(1) - EPOCH - before_the_gate_s)
    cluster.kill(CONCENTRATOR, down_s=down_s)
    play_until(cluster, 2 * PERIOD_S + 5)
    first, second = cluster.ledger.records
    assert (first.status, first.left_out.tolist()) == ("fresh", [])
    return second.not_acted.tolist()


@pytest.mark.parametrize(("before_the_gate_s", "down_s"), [(0.01, 0.1), (0.01, 3.0), (0.5, 0.1)])
def test_homes_that_have_acted_are_not_listed_after_a_restart_at_the_gate(down_s, before_the_gate_s):
    assert not_acted(cluster_of(2), before_the_gate_s, down_s) == []


def test_nor_if_they_have_yet_to_reach_their_new_concentrator():
    def lose_hellos(peer, message):
        is_lost = isinstance(message, m.Hello) and cluster.interval and peer.role == "concentrator"
        return m.Ping() if is_lost else message

    cluster = cluster_of(2, wrap=altering(lose_hellos))
    assert not_acted(cluster, 0.5, 60.0) == []
    assert len(cluster.ledger.records[1].left_out)


def test_nor_if_only_their_new_concentrator_can_say_so():
    """As for a new leader, which knows nothing from before."""

    def keep_health_back(_, message):
        if isinstance(message, m.CellStates) and cluster.network.now < gate_s - 0.01:
            return replace(message, cells={n: replace(at, health=None) for n, at in message.cells.items()})
        return message

    cluster = cluster_of(2, wrap=altering(keep_health_back))
    gate_s = cluster.setup.timetable.gate_at(1) - EPOCH
    assert not_acted(cluster, 0.01, 0.1) == []


IDLE = Peer("host", 1)
"""In cell 1, which that concentrator runs."""


def stop_before_it_acts(cluster, interval):
    once_at(cluster, "before appending", interval, lambda: cluster.kill(IDLE, down_s=4 * PERIOD_S))
    return cluster.setup.fleet.agents_of(IDLE.number).tolist()


@pytest.mark.parametrize("interval", [0, 1], ids=["before the move", "after it"])
@pytest.mark.parametrize("down_s", [0.1, 4 * PERIOD_S])
def test_a_home_that_has_not_acted_is_still_listed(down_s, interval):
    cluster = cluster_of(3)
    idle = stop_before_it_acts(cluster, interval)
    play_until(cluster, cluster.setup.timetable.gate_at(1) - EPOCH - 5)
    cluster.kill(CONCENTRATOR, down_s=down_s)
    play_until(cluster, 3 * PERIOD_S + 5)
    assert cluster.ledger.records[interval + 1].not_acted.tolist() == idle


def test_n660_a_concentrator_that_has_gone_cannot_have_spoken_for_a_later_interval():
    def speak_ahead(world, peer, message):
        if isinstance(message, m.CellStates) and cluster.interval:
            ahead = {
                number: replace(at, health=at.health and replace(at.health, next_interval=2))
                for number, at in message.cells.items()
            }
            message = replace(message, cells=ahead)
        world.send([peer], message)

    cluster = cluster_of(3, wrap=sending_through(CONCENTRATOR, speak_ahead))
    idle = stop_before_it_acts(cluster, 1)
    play_until(cluster, cluster.setup.timetable.gate_at(1) - EPOCH - 15)
    cluster.kill(CONCENTRATOR, down_s=4 * PERIOD_S)
    play_until(cluster, 3 * PERIOD_S + 5)
    assert cluster.ledger.records[2].not_acted.tolist() == idle
