"""N582: with gossip, one far home kept every device from working out the price, in every interval."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import outcomes, play_until, sending_through, steady
from tests.protocol.simulated.support import cluster_for

FAR, INTERVALS, PERIOD_S = Peer("host", 6), 4, 60.0


def played(far_for=INTERVALS):
    def send(world, peer, message):
        cluster.network.after(0.6 * (cluster.interval < far_for), lambda: world.send([peer], message))

    market = steady(35, INTERVALS)
    host = np.arange(len(market.roles)) % FAR.number
    host[-1] = FAR.number
    cluster = cluster_for(
        market,
        host=host,
        timetable=Timetable(PERIOD_S, EPOCH + 11, PERIOD_S - 1, INTERVALS),
        faults=Faults(delay_ms=10),
        tuning=Tuning("gossip"),
        wrap=sending_through(FAR, send),
    )
    play_until(cluster, INTERVALS * PERIOD_S + 10)
    assert (outcomes(cluster), audit(cluster)) == ([("fresh", set())] * INTERVALS, [])
    return cluster


def devices_that_tell(cluster, interval):
    return sum(np.isfinite(each.price).sum() for each in cluster.own_prices(interval))


def test_every_device_works_out_the_price_once_gossip_has_failed():
    cluster = played()
    told = [devices_that_tell(cluster, interval) for interval in range(1, INTERVALS)]
    assert told == [cluster.setup.fleet.agents] * (INTERVALS - 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N582: the leader learns it only by trying")
def test_and_in_the_interval_in_which_it_fails():
    cluster = played()
    assert devices_that_tell(cluster, 0) == cluster.setup.fleet.agents


def test_gossip_is_tried_again_later(monkeypatch):
    monkeypatch.setattr(timeouts, "TREE_AFTER_GOSSIP_FOR", 2)
    assert [each.consensus for each in played(far_for=1).ledger.records] == ["sum", "tree", "tree", "gossip"]
