"""A failed certificate is put right within its pass. A home with no way to the reader is asked directly."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import GOSSIP_CANARIES
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator import clearing
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.faults.misdeeds import SPOILERS, misbehaving
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.transcripts.cells import graph_of
from tests.findings.simulated import clearing_s, health, outcomes, sending_through, steady
from tests.protocol.simulated.support import cluster_for

LIAR = Peer("host", 4)
NAMED_AS = {
    "spoils_every_edge": "disputed_a_sum",
    "false_repair": "spoiled_the_total",
    "false_canaries": "spoiled_the_total",
    "spoils_and_hides": "disputed_a_sum",
}
EVICTED = {"false_repair", "false_canaries", "spoils_and_hides", "false_masked_input"}

in_both_modes = pytest.mark.parametrize("consensus", ["tree", "gossip"])
on_small_and_large_hosts = pytest.mark.parametrize(("homes", "hosts"), [(30, 33), (200, 8)])


def with_a_liar(misdeed, homes, hosts, consensus, crashing=lambda _: [], crash_at=m.Report):
    """Given the graph, `crashing` gives the agents that die just before their host first sends `crash_at`."""

    class Crashing(Relay):
        def send(self, peers, message):
            if isinstance(message, crash_at):
                device = cluster.network.processes[self.peer].node.device
                device.lose(np.intersect1d(victims, device.agents))
                if not device.current.alive.any():
                    return
            super().send(peers, message)

    def wrap(peer, world, build):
        (world := Crashing(world)).peer = peer
        return misbehaving(LIAR, misdeed)(peer, world, build)

    cluster = cluster_for(
        steady(homes, 1), hosts, wrap=wrap, tuning=Tuning(consensus), fleet={"min_share": 0.5}
    )
    fleet = cluster.setup.fleet
    victims = crashing(graph_of(fleet, ()))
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


@in_both_modes
@on_small_and_large_hosts
@pytest.mark.parametrize("misdeed", sorted(SPOILERS))
def test_each_lie_is_repaired_in_its_pass(misdeed, homes, hosts, consensus):
    cluster = with_a_liar(misdeed, homes, hosts, consensus)
    (record,) = cluster.ledger.records
    if misdeed not in ("false_answer", "false_report"):  # those need not touch a tree's total
        assert (record.consensus, record.ratio_terms) == ("sum", [])
    assert outcomes(cluster) == [("fresh", {LIAR.number} if misdeed in EVICTED else set())]
    if misdeed in NAMED_AS:
        assert named(cluster) == {LIAR.number: NAMED_AS[misdeed]}
    assert set(health(cluster).guilty) <= set(cluster.setup.fleet.agents_of(LIAR.number).tolist())


@in_both_modes
@on_small_and_large_hosts
@pytest.mark.parametrize("crash_at", [m.Present, m.Report, m.RepairReply])
@pytest.mark.parametrize("misdeed", sorted(SPOILERS))
def test_also_when_homes_crash_on_both_sides_of_the_liar(misdeed, crash_at, homes, hosts, consensus):
    def beside_the_liar(graph):
        liar, fleet = graph.fleet.agents_of(LIAR.number)[0], graph.fleet
        sides = graph.dst[graph.out_of.of(liar)], graph.src[graph.into.of(liar)]
        return [int(side[fleet.homes[side] & (fleet.host[side] != LIAR.number)][0]) for side in sides]

    cluster = with_a_liar(misdeed, homes, hosts, consensus, beside_the_liar, crash_at)
    assert {host for host, why in named(cluster).items() if why == "spoiled_the_total"} <= {LIAR.number}


@in_both_modes
def test_a_home_with_no_route_to_the_reader_is_asked_directly_and_keeps_its_place(consensus):
    """Nothing that it sends its neighbours arrives. What it hears from them is cover enough."""
    replies = []

    def send(world, peer, message):
        if isinstance(message, m.RecoveryReply):
            replies.append(message)
        if peer.role == "coordinator":
            world.send([peer], message)

    cluster = cluster_for(steady(30, 1), 33, wrap=sending_through(LIAR, send), tuning=Tuning(consensus))
    cluster.run()
    (record,) = cluster.ledger.records
    assert outcomes(cluster) == [("fresh", set())]
    assert (record.passes, record.consensus) == (1, consensus)
    assert [bool(reply.rows[Fact.MASS]) for reply in replies] == [True]
    assert audit(cluster) == []
    assert max(clearing_s(cluster)) < 1  # virtual seconds


@pytest.mark.parametrize(
    ("market", "loss", "source"),
    [("negative_price", 0.0, "gossip"), ("negative_price", 0.4, "sum"), ("range_of_prices", 0.0, "sum")],
)
def test_gossip_turns_to_the_sum_only_when_in_doubt_and_needs_no_other_pass(market, loss, source):
    """Heavy loss leaves it unmixed. In a range of prices the total is zero, so its sign is in doubt."""
    cluster = cluster_for(HARD_MARKETS[market](40), tuning=Tuning("gossip"), faults=Faults(1, loss=loss))
    cluster.run()
    record = cluster.ledger.records[0]
    assert (record.status, record.passes, record.consensus) == ("fresh", 1, source)
    assert audit(cluster) == []


@pytest.mark.parametrize("lie", [0, 1 << 30, -(1 << 30), 1 << 45, -(1 << 45)])
def test_gossip_that_is_too_coarse_for_the_supply_turns_to_the_sum_even_if_the_two_disagree(monkeypatch, lie):
    """A lie about the power in the mass that is handed in reaches only the sum. Its checksum matches."""

    def send(world, peer, message):
        if isinstance(message, m.RecoveryReply) and message.rows[Fact.MASS]:
            rows = [m.view(each, np.int64).copy() for each in message.rows]
            first = rows[Fact.MASS].reshape(agents, -1)[0]
            before = checksums(first[:-2])
            first[: -GOSSIP_CANARIES - 2] += lie
            first[-2:-1] += checksums(first[None, :-2]) - before
            message = replace(message, rows=[*map(m.pack, rows)])
        world.send([peer], message)

    monkeypatch.setattr(clearing, "balance_tolerance_kw", lambda _: 0.0)
    cluster = cluster_for(steady(900, 1), 8, wrap=sending_through(LIAR, send), tuning=Tuning("gossip"))
    agents = len(cluster.setup.fleet.agents_of(LIAR.number))
    cluster.run()
    (record,) = cluster.ledger.records  # the leader has not crashed
    assert (record.passes, record.consensus, record.bound_kw or 0) == (1, "sum", 0)
    if not lie:
        assert (record.status, audit(cluster)) == ("fresh", [])
