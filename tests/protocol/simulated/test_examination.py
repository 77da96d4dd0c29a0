"""A total that fails the equation is put right within its pass, also while homes crash beside the liar."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.faults.misdeeds import SPOILERS, misbehaving
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import health, outcomes, sending_through, steady

LIAR = Peer("host", 4)


def with_a_liar(misdeed, consensus, is_the_last):
    """Two of the liar's neighbours die just before they send a message that `is_the_last`."""

    class Crashing(Relay):
        def send(self, peers, message):
            if is_the_last(message):
                device = cluster.network.processes[self.peer].node.device
                device.lose(np.intersect1d(victims, device.agents))
                if not device.current.alive.any():
                    return
            super().send(peers, message)

    def wrap(peer, world, build):
        (world := Crashing(world)).peer = peer
        return misbehaving(LIAR, misdeed)(peer, world, build)

    cluster = cluster_for(steady(17, 1), 20, wrap=wrap, tuning=Tuning(consensus), fleet={"min_share": 0.5})
    fleet = cluster.setup.fleet
    wiring = Wiring(fleet, LIAR.number)
    victims = [next(host for host in side if fleet.homes[host]) for side in (wiring.out, wiring.into)]
    faulty = [*fleet.agents_of(LIAR.number).tolist(), *victims]
    cluster.notes.append({"interval": 0, "until": 1, "kind": "misbehaving", "agents": faulty})
    cluster.network.run_until(lambda: cluster.interval == 1, 100)
    cluster.network.run_until(lambda: False, cluster.network.now + 8)
    (record,) = cluster.ledger.records
    assert (record.status, record.passes) == ("fresh", 1)
    assert set(record.left_out.tolist()) <= set(faulty)
    assert audit(cluster) == []
    return cluster


def named(cluster):
    return {host.host: host.complaint for host in health(cluster).hosts if host.complaint}


LAST_MESSAGES = {
    "its bid": lambda message: isinstance(message, m.HandIn),
    "its branch": lambda message: isinstance(message, m.Branch),
    "its evidence": lambda message: isinstance(message, m.HandIn) and message.evidence,
}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("consensus", "last"), [*(("tree", last) for last in LAST_MESSAGES), ("gossip", "its bid")]
)
@pytest.mark.parametrize("misdeed", sorted(SPOILERS))
def test_only_the_liar_is_named_when_homes_crash_on_both_sides_of_it(misdeed, consensus, last):
    cluster = with_a_liar(misdeed, consensus, LAST_MESSAGES[last])
    assert {host for host, why in named(cluster).items() if why in m.PROVEN} <= {LIAR.number}


def test_a_home_whose_parent_hears_nothing_is_asked_directly_and_keeps_its_place():
    rows, child = [], Peer("host", LIAR.number + 1)

    def send(world, peer, message):
        rows.extend([message.row] if isinstance(message, m.HandIn) and message.row else [])
        if not isinstance(message, m.Branch):
            world.send([peer], message)

    cluster = cluster_for(steady(30, 1), 33, wrap=sending_through(child, send))
    cluster.run()
    (record,) = cluster.ledger.records
    assert (outcomes(cluster), audit(cluster)) == ([("fresh", set())], [])
    assert (record.passes, record.consensus, len(rows)) == (1, "tree", 1)


@pytest.mark.parametrize(
    ("market", "loss", "source"),
    [("negative_price", 0.0, "gossip"), ("negative_price", 0.8, "sum"), ("range_of_prices", 0.0, "gossip")],
)
def test_a_record_says_gossip_only_if_that_converged_and_needs_no_other_pass(market, loss, source):
    cluster = cluster_for(HARD_MARKETS[market](40), tuning=Tuning("gossip"), faults=Faults(1, loss=loss))
    cluster.run()
    record = cluster.ledger.records[0]
    assert (record.status, record.passes, record.consensus) == ("fresh", 1, source)
    assert audit(cluster) == []
