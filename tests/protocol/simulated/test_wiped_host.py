"""A host that comes back empty while a record that counts it in is still the newest."""

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for


@pytest.mark.parametrize("has_a_copy", [False, True])
def test_its_devices_are_told_nothing_that_contradicts_the_record(has_a_copy):
    market = one_after_another([HARD_MARKETS["negative_price"](20)] * 2)
    cluster = cluster_for(market, timetable=Timetable(20.0, EPOCH + 1, 10.0, 2))
    cluster.network.run_until(lambda: False, 5)
    wiped, acts_before = cluster.hosts[0], len(cluster.acts)
    cluster.kill(wiped, down_s=1.0)
    cluster.disks[wiped].become({})
    if not has_a_copy:
        cluster.kill(cluster.coordinators[0], down_s=0.1)
    cluster.run()
    assert [(r.status, len(r.left_out)) for r in cluster.ledger.records] == [("fresh", 0)] * 2
    told = [act.setpoints for act in cluster.acts[acts_before:] if act.host == wiped.number]
    (first,) = (act.setpoints for act in cluster.acts[:acts_before] if act.host == wiped.number)
    kept = first if has_a_copy else first.select(first.agent == 0)
    assert told[:-1] and all(each.interval == 0 for each in told[:-1])
    for each in told[:-1]:
        assert each.agent.tolist() == kept.agent.tolist()
        assert each.setpoint_kw == pytest.approx(kept.setpoint_kw, abs=1e-6)
    assert told[-1].interval == 1 and len(set(told[-1].agent.tolist())) == 6
