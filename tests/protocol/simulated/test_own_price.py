"""Each device reaches the price from what its neighbours sent, and holds the record against it."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import price_tolerance
from hushgrid.protocol import messages as m
from hushgrid.protocol import opened
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.auditor import AuditorMachine
from hushgrid.protocol.coordinator import clearing, leader, unsealing
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.opened import to_kw
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import health, play_until, sending_through, steady

HOMES = 40
PERIOD_S = 20.0
OUTSIDER = Peer("host", 20)  # one home, in a fleet with a host for each agent

in_both_modes = pytest.mark.parametrize("consensus", ["tree", "gossip"])


@pytest.fixture
def any_totals(monkeypatch):
    """The auditor signs whatever it is asked to."""
    true_terms = AuditorMachine._true_terms
    monkeypatch.setattr(AuditorMachine, "_true_terms", lambda *arguments: true_terms(*arguments) or [])


def cluster_of(consensus: str, intervals: int = 1, hosts: int = 4, **setup) -> Cluster:
    timetable = Timetable(PERIOD_S, EPOCH + 1, PERIOD_S / 2, intervals + 1)
    market = steady(HOMES, intervals + 1)
    return cluster_for(market, hosts, timetable=timetable, tuning=Tuning(consensus), **setup)


def play(cluster: Cluster, intervals: int = 1) -> None:
    play_until(cluster, intervals * PERIOD_S)


def checks_of_the_first_interval(cluster: Cluster):
    """Hosts tell of them with the next record."""
    play(cluster, 2)
    checks = health(cluster).price_checks
    assert checks.interval == 0
    return checks


def own_prices(cluster: Cluster, interval: int = 0) -> dict[int, float]:
    entries = cluster.own_prices(interval)
    return {agent: price for e in entries for agent, price in zip(e.agent.tolist(), e.price, strict=True)}


def setpoints_kw(cluster: Cluster, interval: int) -> list[float]:
    return np.concatenate([entry.setpoint_kw for entry in cluster.setpoints(interval)]).tolist()


def stale(cluster: Cluster, interval: int) -> set[bool]:
    return {bool(age) for entry in cluster.setpoints(interval) for age in entry.stale_for}


@in_both_modes
@pytest.mark.parametrize("name", HARD_MARKETS)
def test_in_a_hard_market_every_participant_reaches_the_price(name, consensus):
    cluster = cluster_for(HARD_MARKETS[name](HOMES), tuning=Tuning(consensus), faults=Faults(1, loss=0.01))
    cluster.run()
    play_until(cluster, cluster.network.now + 5)
    assert audit(cluster) == []
    for record in (record for record in cluster.ledger.records if record.status == "fresh"):
        prices = np.array(list(own_prices(cluster, record.interval).values()))
        known = prices[~np.isnan(prices)]
        assert len(prices) == record.homes + len(record.generators)
        assert known == pytest.approx(record.price, abs=price_tolerance(record.price))
        assert len(known) == len(prices)


@in_both_modes
def test_the_record_names_the_weighting_and_the_leader_hears_that_all_agree(consensus):
    play(cluster := cluster_of(consensus))
    checks = checks_of_the_first_interval(cluster)
    assert cluster.ledger.records[0].consensus == consensus
    assert (checks.agreeing, checks.unknown) == (cluster.setup.fleet.agents, 0)


@pytest.mark.parametrize(("withheld", "unknown"), [(m.Ratio, 0), (m.Ratio | m.Masses, 1)])
def test_a_device_that_is_given_no_ratio_asks_its_cell_or_else_says_that_it_cannot_tell(withheld, unknown):
    class Withholding(Relay):
        def send(self, peers, message):
            self.world.send([p for p in peers if p != OUTSIDER or not isinstance(message, withheld)], message)

    agents = len(steady(HOMES, 1).roles)
    play(cluster := cluster_of("tree", hosts=agents, wrap=lambda _, world, build: build(Withholding(world))))
    assert [agent for agent, price in own_prices(cluster).items() if np.isnan(price)] == [
        OUTSIDER.number
    ] * unknown
    assert stale(cluster, 0) == {False}
    checks = checks_of_the_first_interval(cluster)
    assert (checks.agreeing, checks.unknown) == (agents - unknown, unknown)


def test_a_home_that_alters_the_ratio_on_its_way_fools_nobody():
    altered = []

    def send(world, peer, message):
        if isinstance(message, m.Ratio):
            message = replace(message, mass=Mass.sum([Mass.read(message.mass), Mass(2**60, 0, 0)]).to_bytes())
            altered.append(peer)
        world.send([peer], message)

    agents = len(steady(HOMES, 1).roles)
    play(cluster := cluster_of("tree", hosts=agents, wrap=sending_through(OUTSIDER, send)))
    assert altered
    assert checks_of_the_first_interval(cluster).agreeing == agents


def off_the_ladder(record):
    return replace(record, price_lo=record.price_lo - 1e-4)


def totals_of_one_sign(record):
    return replace(record, total_hi_kw=record.total_lo_kw)


@in_both_modes
@pytest.mark.parametrize(
    ("tamper", "why"),
    [
        (lambda record: replace(record, price=10 * record.price), "wrong_price"),
        (lambda record: replace(record, fill=float(record.fill < 0.5)), "wrong_fill"),
        (lambda record: replace(record, total_lo_kw=None), "no_bracket"),
        (lambda record: replace(record, bound_kw=1e9), "no_bracket"),
        (lambda record: replace(record, homes_kw=10 * record.homes_kw), "wrong_sums"),
        (off_the_ladder, "off_the_ladder"),
        (totals_of_one_sign, "no_bracket"),
    ],
)
@pytest.mark.usefixtures("any_totals")
def test_devices_hold_on_a_record_that_contradicts_itself_and_follow_the_next(
    monkeypatch, tamper, why, consensus
):
    honest = leader.record_of

    def record_of(*arguments, **named):
        record = honest(*arguments, **named)
        return tamper(record) if record.interval == 1 else record

    monkeypatch.setattr(leader, "record_of", record_of)
    monkeypatch.setattr(rules, "check_record", lambda *_: None)  # devices must not depend on the auditor
    monkeypatch.setattr(clearing, "contradiction", lambda *_: None)  # nor on the leader
    cluster = cluster_of(consensus, intervals=3)
    play(cluster, 2)
    assert cluster.ledger.records[1].status == "fresh"
    assert (stale(cluster, 1), setpoints_kw(cluster, 1)) == ({True}, setpoints_kw(cluster, 0))
    assert health(cluster).price_checks.holding == dict.fromkeys(range(4), why)
    assert health(cluster).idle_generators == sorted(cluster.ledger.records[1].generators)
    play(cluster, 3)
    assert (stale(cluster, 2), health(cluster).price_checks.holding) == ({False}, {})


@pytest.mark.usefixtures("any_totals")
def test_a_host_that_restarts_does_not_take_up_a_record_that_it_refused(monkeypatch):
    honest = leader.record_of
    monkeypatch.setattr(leader, "record_of", lambda *a, **named: replace(honest(*a, **named), fill=2.0))
    monkeypatch.setattr(clearing, "contradiction", lambda *_: None)
    cluster = cluster_of("tree")
    play_until(cluster, 5)
    cluster.kill(cluster.hosts[1], down_s=1)
    play(cluster)
    assert all(act.setpoints.stale_for.all() for act in cluster.acts)
    assert health(cluster).price_checks.holding[1] == "wrong_fill"


@in_both_modes
def test_devices_cannot_tell_the_price_of_totals_that_leader_and_auditor_forge_together(
    monkeypatch, consensus
):
    for module in (opened, unsealing):
        monkeypatch.setattr(module, "to_kw", lambda units, true_kw=to_kw: true_kw(units) + 5e-4)
    play(cluster := cluster_of(consensus))
    checks = checks_of_the_first_interval(cluster)
    assert stale(cluster, 0) == {False}
    assert (checks.agreeing, checks.unknown, checks.holding) == (0, cluster.setup.fleet.agents, {})


def test_a_stale_record_is_not_followed_even_if_it_shows_prices(monkeypatch):
    honest = leader.record_of
    monkeypatch.setattr(leader, "record_of", lambda *a, **named: replace(honest(*a, **named), status="stale"))
    play(cluster := cluster_of("tree"))
    assert stale(cluster, 0) == {True}


@pytest.mark.parametrize(
    "lie",
    [
        {"next_interval": 10**6, "contradiction": "wrong_fill"},
        {"price_check": m.PriceCheck(0, agreeing=0, unknown=10**6)},
    ],
)
def test_a_host_is_not_believed_about_the_future_or_about_more_agents_than_it_has(lie):
    def send(world, peer, message):
        world.send([peer], replace(message, **lie) if isinstance(message, m.Acted) else message)

    play(cluster := cluster_of("tree", wrap=sending_through(Peer("host", 3), send)))
    checks = checks_of_the_first_interval(cluster)
    assert checks.agreeing and (checks.unknown, checks.holding) == (0, {})
