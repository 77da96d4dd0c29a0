"""The waits for the servers of a lost site run side by side, and cost no healthy host its place."""

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import PERIOD_S, cluster_of
from tests.protocol.simulated.support import leader_of
from tests.protocol.street import ALL_IN, Street
from tests.protocol.support import play_until

GATE_S = 5 + PERIOD_S


def seconds_to_the_record(*lost):
    """Those servers lose power just before the second gate, so none of their links is closed."""
    cluster = cluster_of(2, coordinators=2)
    play_until(cluster, GATE_S - 0.1)
    servers = {"leader": leader_of(cluster), "concentrator": Peer("concentrator", 0)}
    for name in lost:
        cluster.kill(servers[name], 1e6, power_loss=True)
    cluster.run()
    record = cluster.ledger.records[1]
    assert (record.status, len(record.left_out), audit(cluster)) == ("fresh", 0, [])
    return record.committed_at - EPOCH - GATE_S


def test_a_leader_and_a_concentrator_together_cost_little_more_than_the_slower_of_them():
    alone_s = max(seconds_to_the_record("leader"), seconds_to_the_record("concentrator"))
    assert seconds_to_the_record("leader", "concentrator") < alone_s + 1.5


def test_a_cell_that_has_moved_waits_for_hosts_that_are_still_calling_when_the_route_is_sound():
    """Its standby is behind with their handshakes."""
    street, gate_s = Street("cells", intervals=2, coordinators=2), 63.0
    cluster, standby = street.cluster, Peer("concentrator", 0)
    play_until(cluster, gate_s - 0.1)
    for server in (leader_of(cluster), Peer("concentrator", 1)):
        cluster.kill(server, 1e6, power_loss=True)
    cluster.network.rerouted_at[standby] = gate_s + 10.5
    for turn, host in enumerate(street.fleet.cell(2).host_numbers):
        street.delay(host, 5 + 0.2 * turn, m.Hello)
    assert street.outcomes == [ALL_IN] * 2
    assert cluster.ledger.records[1].committed_at > EPOCH + gate_s + 10.5


def test_a_host_that_has_changed_brokers_is_summoned_again_soon_if_its_first_hello_is_lost():
    """The summonses that it missed while it was away had grown seconds apart."""
    street, gate_s = Street("cells", intervals=2, coordinators=2), 63.0
    cluster, standby, lost = street.cluster, Peer("concentrator", 0), []
    network, host, back_s = cluster.network, street.fleet.cell(2).host_numbers[0], gate_s + 15.0

    def lose_those_until_one_after_it_is_back(hello):
        if any(at >= back_s for at in lost):
            return hello
        lost.append(network.now)

    def come_back():
        process = network.processes[standby]
        process.deliver(lambda: process.node.receive(Peer("host", host), m.Echo(0)))

    play_until(cluster, gate_s - 0.1)
    for server in (leader_of(cluster), Peer("concentrator", 1)):
        cluster.kill(server, 1e6, power_loss=True)
    street.alter(host, m.Hello, lose_those_until_one_after_it_is_back)
    network.after(back_s - network.now, come_back)
    network.rerouted_at[standby] = back_s + 0.5
    assert street.outcomes == [ALL_IN] * 2 and lost[-1] >= back_s
