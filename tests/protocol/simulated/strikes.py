"""A small fleet, and a fault that strikes it at each step of a clearing in turn."""

import itertools

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady

PERIODIC = Timetable(30.0, EPOCH + 1, 25.0, 2)


def small_fleet(timetable=PERIODIC, **setup):
    """It loses homes all the time, so no second pass could have the same set."""
    return cluster_for(steady(40, 2), faults=Faults(1, agent_churn=0.1), timetable=timetable, **setup)


def reasons(cluster):
    return [record.reason for record in cluster.ledger.records]


def struck_at_every_step(cluster_of, role, strike):
    """Plays once for each step of the first audit that a node of that role takes."""
    for place in itertools.count():
        cluster, steps, struck = cluster_of(), [], []

        def moment(peer, name, cluster=cluster, steps=steps, struck=struck, place=place):
            audited = peer.role == "auditor" or name.startswith("sending Ask") or "appending" in name
            if peer.role == role and audited and not cluster.interval:
                steps.append(name)
                if len(steps) == place + 1:
                    struck.append(name)
                    strike(cluster, peer)

        cluster.on_moment = moment
        cluster.run()
        if not struck:
            assert place > 8
            return
        assert audit(cluster) == [], struck
        yield cluster
