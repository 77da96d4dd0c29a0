"""N580: when a cell got a new concentrator at a gate, the record said that its homes had not acted."""

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import play_until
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
