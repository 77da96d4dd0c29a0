"""The waits for the servers of a lost site run side by side."""

from hushgrid.fleet.names import Peer
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import PERIOD_S, cluster_of
from tests.protocol.support import play_until

GATE_S = 5 + PERIOD_S


def seconds_to_the_record(*lost):
    """Those servers lose power just before the second gate, so none of their links is closed."""
    cluster = cluster_of(2, coordinators=2)
    play_until(cluster, GATE_S - 0.1)
    servers = {"leader": cluster.ledger.lease[0].now.__self__.peer, "concentrator": Peer("concentrator", 0)}
    for name in lost:
        cluster.kill(servers[name], 1e6, power_loss=True)
    cluster.run()
    record = cluster.ledger.records[1]
    assert (record.status, len(record.left_out), audit(cluster)) == ("fresh", 0, [])
    return record.committed_at - EPOCH - GATE_S


def test_a_leader_and_a_concentrator_together_cost_little_more_than_the_slower_of_them():
    alone_s = max(seconds_to_the_record("leader"), seconds_to_the_record("concentrator"))
    assert seconds_to_the_record("leader", "concentrator") < alone_s + 1.5
