"""A fleet of twenty cells, with a blur and a least size that let it look as a large one does."""

import logging

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market import search
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.auditor.log import LookFixed
from hushgrid_testbed.faults.injection import Faults, Relay
from hushgrid_testbed.scenario.markets import GENERATORS, HARD_MARKETS
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.cells import FRESH, PERIOD_S, altering
from tests.protocol.simulated.support import cluster_for, leader_of
from tests.protocol.support import clearing_s, once_at, outcomes

HOMES, HOSTS, CELLS = 200, 20, 10
MOST_S = (PERIOD_S - 5) / 4
"""For a look: a quarter of the deadline."""
INTERVALS = 3
"""The price jumps a hundredfold in the second, and back in the third."""


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch, caplog):
    monkeypatch.setattr(looks, "FEWEST_HOMES", HOMES)
    monkeypatch.setattr(search, "_FEWEST_HOMES_FOR_A_WINDOW", 0)
    monkeypatch.setattr(search, "_LEAST_BLUR_KW", 0.0)
    monkeypatch.setattr(search, "_BLUR_KW", 0.3)
    caplog.set_level(logging.INFO, "hushgrid.protocol.coordinator")


def cluster_of(hosts=HOSTS, cells=CELLS, first_cell=1, **setup):
    """Host 0 has the generators, and is in cell 0. The homes' cells are numbered from `first_cell`."""
    host = np.concatenate([np.zeros(GENERATORS, int), 1 + np.arange(HOMES) * hosts // HOMES])
    fleet = {
        "host_cell": np.concatenate([[0], first_cell + np.arange(hosts) * cells // hosts]).astype(np.int32),
        "cell_versions": (1,) * (first_cell + cells),
    }
    timetable = Timetable(PERIOD_S, EPOCH + 5, PERIOD_S - 5, INTERVALS)
    market = HARD_MARKETS["hundredfold_jump"](HOMES)
    return cluster_for(market, host=host, fleet=fleet, timetable=timetable, concentrators=2, **setup)


def played(cluster):
    """Returns how often the whole fleet was summed in each interval, all of which must be right."""
    cluster.run()
    assert audit(cluster) == [] and outcomes(cluster) == [FRESH] * INTERVALS
    return [record.passes for record in cluster.ledger.records]


def logged(caplog, message="look", field="outcome"):
    return [each.fields[field] for each in caplog.records if each.msg == message]


def looks_in(cluster):
    return [entry for entry in cluster.audit_log.confirmed if isinstance(entry, LookFixed)]


@pytest.mark.parametrize("first_cell", [0, 1], ids=["homes in cell 0", "none"])
def test_the_fleet_is_summed_once_however_the_price_jumps(first_cell, caplog):
    cluster = cluster_of(first_cell=first_cell)
    assert played(cluster) == [1, 1, 1] and logged(caplog) == ["placed"] * INTERVALS
    assert [each.homes for each in looks_in(cluster)] == [HOMES // 10] * INTERVALS
    assert max(logged(caplog, "pass", "probes")) < 300 and max(clearing_s(cluster)) < 0.5


def test_a_smaller_fleet_keeps_its_two_passes(monkeypatch, caplog):
    monkeypatch.setattr(looks, "FEWEST_HOMES", HOMES + 1)
    assert played(cluster_of()) == [2, 2, 2] and logged(caplog) == []


def test_an_auditor_that_offers_no_look_is_asked_for_none(caplog):
    def as_an_earlier_release(_, message):
        assert not isinstance(message, m.AskLook)
        return replace(message, may_look=False) if isinstance(message, m.AuditStanding) else message

    assert played(cluster_of(wrap=altering(as_an_earlier_release))) == [2, 2, 2] and logged(caplog) == []


@pytest.mark.parametrize("kind", [m.AskLook, m.LookOpenings])
def test_a_lost_message_to_or_from_the_auditor_is_made_good(kind):
    lost = []

    class Lossy(Relay):
        def send(self, peers, message):
            if isinstance(message, kind) and len(lost) < 3:
                lost.append(message)
            else:
                self.world.send(peers, message)

    assert played(cluster_of(wrap=lambda _, world, build: build(Lossy(world)))) == [1, 1, 1]
    assert len(lost) == 3


def unheard(_, message):
    is_of_a_look = isinstance(message, m.Orders) and any(
        isinstance(each, m.Sum) and each.prompt_only for each in message.requests.values()
    )
    return replace(message, requests={}, turn=message.turn - 1) if is_of_a_look else message


def unanswered(_, message):
    return replace(message, nonce=0) if isinstance(message, m.LookOpenings) else message


def refused(_, message):
    return replace(message, stands_for=0) if isinstance(message, m.AskLook) else message


def garbled(_, message):
    is_an_answer = isinstance(message, m.LookOpenings)
    return replace(message, weighed=[b"\x7f" * 24] * len(message.totals)) if is_an_answer else message


@pytest.mark.parametrize(
    ("fault", "outcome", "costs_s"),
    [
        (unheard, "too_slow", MOST_S / 2),
        (unanswered, "too_slow", MOST_S),
        (refused, "refused", 0.0),
        (garbled, "placed", 0.0),
    ],
)
def test_a_look_that_fails_costs_a_moment_and_a_second_pass(fault, outcome, costs_s, caplog):
    cluster = cluster_of(wrap=altering(fault))
    assert played(cluster) == [2, 2, 2] and logged(caplog) == [outcome] * INTERVALS
    assert max(clearing_s(cluster)) < costs_s + 0.5


@pytest.mark.parametrize(("last_took_s", "outcome"), [(0.0, "too_slow"), (5.5, "placed")])
def test_a_look_is_waited_for_longer_if_the_last_clearing_was_slow(last_took_s, outcome, caplog):
    cluster = cluster_of()
    network = cluster.network
    network.after(4.9, lambda: network.processes[cluster.auditors[0]].pause(last_took_s))
    for peer in cluster.concentrators:
        network.after(PERIOD_S + 4.9, lambda peer=peer: network.processes[peer].pause(2.5))
    played(cluster)
    assert logged(caplog)[1] == outcome


def test_a_cell_that_straggles_is_not_waited_for_if_the_rest_have_enough(monkeypatch, caplog):
    monkeypatch.setattr(looks, "ONE_CELL_IN", 2)

    def one_cell_short(peer, message):
        if not (peer == Peer("concentrator", 0) and isinstance(message, m.Orders)):
            return message
        asked = [cell for cell, each in message.requests.items() if getattr(each, "prompt_only", False)]
        late.update(dict.fromkeys([message.turn], min(asked)) if asked and message.turn not in late else {})
        return replace(
            message, requests={c: it for c, it in message.requests.items() if c != late.get(message.turn)}
        )

    late = {}
    cluster = cluster_of(wrap=altering(one_cell_short))
    assert played(cluster) == [1, 1, 1] and max(logged(caplog, field="took_s")) < 0.3
    assert [each.missing_cells for each in looks_in(cluster)] == [(cell,) for cell in late.values()]


@pytest.mark.parametrize(
    ("moment", "looks_fixed", "sums"),
    [("sending AskLook", 1, 1), ("sending LookOpenings", 1, 2), ("sending CellSums", 1, 1)],
    ids=["before it is opened", "while it is opened", "during the pass"],
)
def test_a_successor_finishes_the_interval_with_one_opened_look(moment, looks_fixed, sums, caplog):
    cluster = cluster_of(coordinators=2)
    once_at(cluster, moment, 1, lambda: cluster.kill(leader_of(cluster), down_s=1000.0))
    played(cluster)
    assert len({record.coordinator for record in cluster.ledger.records}) == 2
    assert [each.interval for each in looks_in(cluster)].count(1) == looks_fixed
    assert logged(caplog, "pass", "interval").count(1) == sums


@pytest.mark.slow
def test_a_look_waits_for_no_far_home(caplog):
    class Far(Relay):
        def send(self, peers, message):
            cluster.network.after(0.6, lambda: self.world.send(peers, message))

    def wrap(peer, world, build):
        return build(Far(world) if peer.role == "host" and peer.number % 20 == 1 else world)

    cluster = cluster_of(hosts=HOMES, wrap=wrap)
    assert played(cluster) == [1, 1, 1] and max(logged(caplog, "look", "summed_s")) < 0.3
    assert [each.homes for each in looks_in(cluster)] == [HOMES // 10 - 1] * INTERVALS


@pytest.mark.slow
def test_nor_for_a_slow_disk_whose_host_has_restarted_and_forgotten_that(monkeypatch, caplog):
    monkeypatch.setattr(looks, "ONE_CELL_IN", 2)
    cluster = cluster_of(hosts=HOMES, cells=2, faults=Faults(1, slow_disks=0.03))
    for host in sorted(cluster._slow_disks):
        cluster.network.after(PERIOD_S + 15, lambda host=host: cluster.kill(host, down_s=1.0))
    assert played(cluster) == [1, 1, 1]
    assert max(logged(caplog, field="took_s")) < 0.3


@pytest.mark.slow
def test_a_home_that_is_silent_in_a_look_costs_it_little_and_is_in_the_pass(monkeypatch, caplog):
    monkeypatch.setattr(looks, "ONE_CELL_IN", 2)
    silent, looked_at = {1, HOMES}, set()

    def deaf_to_looks(peer, message):
        if isinstance(message, m.Begin) and message.announce.probes[0] > cluster.setup.fleet.price_floor:
            looked_at.add(message.plan)
        is_lost = (
            peer.role == "host" and peer.number in silent and getattr(message, "plan", None) in looked_at
        )
        return m.Echo(0) if is_lost else message

    cluster = cluster_of(hosts=HOMES, cells=2, wrap=altering(deaf_to_looks))
    assert played(cluster) == [1, 1, 1] and max(logged(caplog, field="summed_s")) < 0.4
    assert [each.homes for each in looks_in(cluster)] == [HOMES // 2 - 1] * INTERVALS


def test_a_far_host_of_many_homes_is_in_the_look(monkeypatch, caplog):
    monkeypatch.setattr(looks, "ONE_CELL_IN", 2)
    cluster = cluster_of(cells=2)
    cluster.network.extra_delay_s = {Peer("host", host): 0.15 for host in (1, 2, 11, 12)}
    assert played(cluster) == [1, 1, 1]
    assert [each.homes for each in looks_in(cluster)] == [HOMES // 2] * INTERVALS


@pytest.mark.slow
def test_a_look_stands_for_the_homes_that_have_come_back_since_the_last_record(monkeypatch):
    monkeypatch.setattr(looks, "ONE_CELL_IN", 2)
    cluster, away = cluster_of(hosts=HOMES, cells=2), [Peer("host", host) for host in range(1, HOMES, 10)]
    for host in away:
        cluster.network.after(1.0, lambda host=host: cluster.kill(host, down_s=PERIOD_S + 20))
    cluster.run()
    assert [record.homes for record in cluster.ledger.records[1:]] == [HOMES - len(away), HOMES]
    assert [each.stands_for for each in looks_in(cluster)[1:]] == [HOMES - len(away), HOMES]
