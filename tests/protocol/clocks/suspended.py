"""A simulated market whose machines can be suspended. Their monotonic clocks then stand still."""

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.clocks.wrong_clocks import PERIOD_S, Clocks, gate_s
from tests.protocol.support import LEADER, once_at, outcomes, steady

HOST = Peer("host", 3)
EVERYONE = "fresh", set()


def in_cells():
    """Host 0 has the generators, and a concentrator runs two cells of homes."""
    generators = len(steady(12, 1).roles) - 12
    fleet = {"host_cell": np.array([0, 1, 2, 1, 2], np.int32), "cell_versions": (1, 1, 1)}
    return {"host": np.r_[[0] * generators, 1 + np.arange(12) % 4], "concentrators": 1, "fleet": fleet}


class Machines(Clocks):
    def __init__(self, monkeypatch, intervals, **setup):
        super().__init__(monkeypatch, intervals, **setup)
        self.taken_too_late: list[tuple[int, int]] = []
        """Hosts and intervals."""
        act = VirtualEquipment.act

        def watched(equipment, setpoints):
            if not setpoints.stale_for.all() and self.network.now > gate_s(setpoints.interval + 1):
                self.taken_too_late.append((equipment.host, setpoints.interval))
            act(equipment, setpoints)

        monkeypatch.setattr(VirtualEquipment, "act", watched)

    def suspend(self, peers, seconds):
        for peer in peers:
            self.network.processes[peer].suspend(seconds)

    def suspend_in_a_job(self, peer, seconds):
        """A job takes no time here. So its rest sees the wall clock's jump, and then the time passes."""
        self.step([peer], seconds)
        self.network.after(0, lambda: (self.step([peer], 0.0), self.suspend([peer], seconds)))

    def named(self, who):
        cluster = self.cluster
        servers = cluster.coordinators + cluster.auditors
        groups = {
            "a host": [HOST],
            "the leader": [LEADER],
            "the leader and a host": [LEADER, HOST],
            "the servers and a host": [*servers, HOST],
            "a concentrator and a host": [*cluster.concentrators, HOST],
            "all": cluster.nodes,
        }
        return groups.get(who) or getattr(cluster, who)

    def last_told(self, host):
        return [act.setpoints for act in self.cluster.acts if act.host == host.number][-1]


def play_a_suspension(machines, who, moment, seconds):
    def strike():
        machines.network.after(0, lambda: machines.suspend(machines.named(who), seconds))

    if isinstance(moment, str):
        once_at(machines.cluster, moment, 1 + (moment == "sending Commit"), strike)
    else:
        machines.network.after(gate_s(moment), strike)
    broken = machines.finish()
    assert (machines.taken_too_late, broken) == ([], [])
    first_gate_after = int((moment if isinstance(moment, float) else 1) + seconds / PERIOD_S) + 1
    assert outcomes(machines.cluster)[first_gate_after:] == [EVERYONE] * (6 - first_gate_after)


CONCENTRATOR = Peer("concentrator", 0)


def two_concentrators(monkeypatch, **setup):
    return Machines(monkeypatch, 3, **in_cells() | {"concentrators": 2} | setup)


def in_its_second_pass(machines, strike):
    def watch(peer, moment):
        if (peer, moment, machines.cluster.interval) == (CONCENTRATOR, "sending Begin", 1):
            machines.cluster.on_moment = lambda *_: None
            machines.network.after(0, strike)

    machines.cluster.on_moment = watch
    assert machines.finish() == []
    return outcomes(machines.cluster), machines.cluster.ledger.records[1].passes
