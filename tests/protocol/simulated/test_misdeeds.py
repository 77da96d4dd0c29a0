"""No one home, however it misbehaves, makes an interval stale or costs an honest home its place."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import MISDEEDS, misbehaving
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import TUNINGS, cluster_for
from tests.protocol.support import health, outcomes, steady

LIAR = 4


@pytest.mark.parametrize("misdeed", MISDEEDS)
@pytest.mark.parametrize(
    ("homes", "hosts", "consensus"), [(20, 21, "tree"), (100, 5, "tree"), (100, 5, "gossip")]
)
def test_the_interval_is_fresh_and_a_liar_that_is_left_out_is_named(misdeed, homes, hosts, consensus):
    wrap = misbehaving(Peer("host", LIAR), misdeed)
    cluster = cluster_for(
        steady(homes, 2),
        hosts,
        wrap=wrap,
        tuning=TUNINGS[consensus],
        fleet={"min_share": 0.5, "min_homes": 10},
    )
    agents = cluster.setup.fleet.agents_of(LIAR).tolist()
    cluster.notes.append({"interval": 0, "until": 1, "kind": "misbehaving", "agents": agents})
    cluster.run()
    assert all(reason == "fresh" and left_out <= {LIAR} for reason, left_out in outcomes(cluster))
    assert audit(cluster) == []
    if len(cluster.ledger.records[-1].left_out):
        named = {host.host: host.complaint for host in health(cluster).hosts if host.complaint}
        assert named.pop(LIAR)
        assert not named


def test_a_fraction_of_the_fleet_gets_no_fresh_record():
    def outcome(min_share, delay_ms):
        faults = Faults(seed=3, slow_hosts=1, slow_delay_ms=delay_ms)
        cluster = cluster_for(steady(40, 1), faults=faults, fleet={"min_share": min_share})
        cluster.run()
        return outcomes(cluster)[0]

    assert outcome(0.7, 2000)[0] == outcome(0.7, 8000)[0] == "fresh"
    assert outcome(0.8, 30_000)[0] == "too_few_homes"
    assert outcome(0.8, 2000) == ("fresh", set())  # a host that is needed is waited for
