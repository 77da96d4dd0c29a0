"""A lasting trouble is logged, and only once."""

import logging

import pytest

from hushgrid_testbed.scenario.markets import HARD_MARKETS
from tests.protocol.simulated.support import cluster_for

MARKET = HARD_MARKETS["zero_price"](9)


def test_every_coordinator_says_when_the_ledger_goes_and_when_it_is_back(caplog):
    caplog.set_level(logging.INFO)
    cluster = cluster_for(MARKET, coordinators=3)
    cluster.run()
    cluster.ledger.down_until = cluster.network.now + 30
    cluster.network.run_until(lambda: False, cluster.network.now + 40)
    assert sum(line.startswith("the ledger is unavailable") for line in caplog.messages) == 3
    assert caplog.messages.count("the ledger is available again") == 3


@pytest.mark.slow
def test_coordinators_with_no_hosts_fall_silent(caplog):
    caplog.set_level(logging.INFO)
    cluster = cluster_for(MARKET, coordinators=3)
    cluster.run()
    caplog.clear()
    for host in cluster.hosts:
        cluster.kill(host, down_s=1000)
    cluster.network.run_until(lambda: False, cluster.network.now + 300)
    assert 1 <= sum(line.startswith("no host is connected") for line in caplog.messages) <= 3
    assert len(caplog.messages) <= 6
