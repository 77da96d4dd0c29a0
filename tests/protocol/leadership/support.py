"""A simulated market whose coordinators can be cut off, and which notes who leads it."""

from functools import partial

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for

HOSTS, INTERVALS, PERIOD_S, FOR_EVER_S = 12, 4, 40.0, 1e6
MARKET = one_after_another([HARD_MARKETS["zero_price"](117)] * INTERVALS)
GATE_S = 5 + PERIOD_S
"""Of interval 1. The generators are on hosts 0 to 2, which the faults here spare."""


class Story:
    """A cluster that has cleared one interval, and everyone who has led it since."""

    def __init__(self, hosts: int = HOSTS) -> None:
        timetable = Timetable(PERIOD_S, EPOCH + GATE_S - PERIOD_S, 30.0, INTERVALS)
        self.cluster: Cluster = cluster_for(MARKET, hosts, coordinators=3, timetable=timetable)
        self.network, self.hosts = self.cluster.network, self.cluster.hosts
        self.network.run_until(lambda: False, GATE_S - 20)
        self.leaders = [self._leader()]
        self.followers = [peer for peer in self.cluster.coordinators if peer not in self.leaders]

    def cut(self, coordinator: Peer, peers: list[Peer], way: str = "both", lasts_s: float = FOR_EVER_S):
        out = [(coordinator, peer) for peer in peers]
        back = [(peer, coordinator) for peer in peers]
        self.network.cut({"out": out, "in": back, "both": out + back}[way], lasts_s)

    def when(self, moment: str, strike) -> None:
        """At the leader's first such step, or just before the gate."""
        strikes = [strike]

        def on_moment(peer: Peer, name: str) -> None:
            if strikes and peer == self.leaders[0] and name == moment:
                strikes.pop()()

        self.cluster.on_moment = on_moment
        if moment == "before the gate":
            self.network.after(GATE_S - 0.1 - self.network.now, strike)

    def every(self, period_s: float, strike) -> None:
        strike()
        self.network.after(period_s, partial(self.every, period_s, strike))

    def finish(self) -> list:
        def done() -> bool:
            if (leader := self._leader()) and leader != self.leaders[-1]:
                self.leaders.append(leader)
            return self.cluster.interval == INTERVALS

        self.network.run_until(done, GATE_S + INTERVALS * PERIOD_S)
        assert self.cluster.interval == INTERVALS
        return self.cluster.ledger.records[1:]

    def assert_nobody_is_left_out(self) -> None:
        assert [(record.status, len(record.left_out)) for record in self.finish()] == [("fresh", 0)] * 3
        self.cluster.run()
        assert audit(self.cluster) == []

    def _leader(self) -> Peer | None:
        holder = self.cluster.ledger.lease[0]
        return holder.now.__self__.peer if holder else None
