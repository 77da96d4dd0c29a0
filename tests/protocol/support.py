"""What the findings that are reproduced in the simulator share."""

from collections.abc import Callable

from hushgrid.fleet.names import Peer
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.scenario.markets import HARD_MARKETS, Market, one_after_another
from hushgrid_testbed.simulator.cluster import Cluster

LEADER = Peer("coordinator", 0)

USUAL_WAIT_S, LONG_WAIT_S = 4.0, 14.0
"""For up to 0.5% of the homes, and for more. docs/waiting.md promises both."""


def steady(homes: int, intervals: int) -> Market:
    """Its generators are the first agents."""
    return one_after_another([HARD_MARKETS["negative_price"](homes)] * intervals)


def sending_through(node: Peer, send: Callable):
    """For `Setup.wrap`: all that one node sends goes to `send(world, peer, message)` instead."""

    class Altered(Relay):
        def send(self, peers, message):
            for peer in peers:
                send(self.world, peer, message)

    return lambda peer, world, build: build(Altered(world) if peer == node else world)


def once_at(cluster: Cluster, moment: str, interval: int, strike: Callable[[], object]) -> None:
    """`interval` is how many records the ledger holds at that moment."""

    def watch(_peer, name):
        if name == moment and cluster.interval == interval:
            cluster.on_moment = lambda *_: None
            strike()

    cluster.on_moment = watch


def play_until(cluster: Cluster, seconds: float) -> None:
    cluster.network.run_until(lambda: False, seconds)


def outcomes(cluster: Cluster) -> list[tuple[str, set[int]]]:
    """For each interval: fresh or why not, and the hosts of those left out."""
    host = cluster.setup.fleet.host
    return [
        (record.reason or "fresh", set(host[record.left_out].tolist())) for record in cluster.ledger.records
    ]


def clearing_s(cluster: Cluster) -> list[float]:
    """Virtual seconds, so they follow from the timeouts alone."""
    return [record.committed_at - record.gate_closed_at for record in cluster.ledger.records]


def health(cluster: Cluster):
    return cluster.network.processes[LEADER].node.node.health()


def named(cluster: Cluster) -> dict[int, str]:
    """Returns the leader's complaints, by host."""
    return {host.host: host.complaint for host in health(cluster).hosts if host.complaint}
