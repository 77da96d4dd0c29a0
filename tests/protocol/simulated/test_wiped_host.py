"""A host that comes back empty while a record that counts it in is still the newest."""

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for


def test_its_devices_are_told_nothing_that_contradicts_the_record():
    market = one_after_another([HARD_MARKETS["negative_price"](20)] * 2)
    cluster = cluster_for(market, timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    cluster.network.run_until(lambda: False, 5)
    wiped, acts_before = cluster.hosts[0], len(cluster.acts)
    cluster.kill(wiped, down_s=1.0)
    cluster.disks[wiped].become({})
    cluster.run()
    assert [(r.status, len(r.left_out)) for r in cluster.ledger.records] == [("fresh", 0)] * 2
    told = [act.setpoints for act in cluster.acts[acts_before:] if act.host == wiped.number]
    assert [(setpoints.interval, set(setpoints.agent.tolist())) for setpoints in told[:-1]] == [(0, {0})]
    assert told[0].setpoint_kw.sum() == pytest.approx(cluster.ledger.records[0].generators[0], abs=1e-6)
    assert told[-1].interval == 1 and len(set(told[-1].agent.tolist())) == 6
