"""A server's fault may cost time, but the price is that of the same run without the fault."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.clocks import NO_DEADLINE
from hushgrid.protocol.device.gates import Gates
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import LEDGER
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.nemesis import Nemesis
from hushgrid_testbed.simulator.planted import BUGS
from tests.protocol.simulated.support import leader_of
from tests.protocol.street import (
    A_HOME,
    ALL_IN,
    AUDITOR,
    GENERATORS,
    LEADER,
    PRICE,
    Street,
    sharing_a_host,
    usual_rows,
)
from tests.protocol.support import once_at, play_until

CONCENTRATOR, GENERATOR = Peer("concentrator", 0), Peer("host", 0)
STEPS = ("Prepare", "Seed", "Begin", "HandIn", "AskSeals", "AskOpening", "Countersignature", "Commit")
HOMES = 12
DEADLINE_S = 120.0
AWAY_S = 30.0
"""It is longer than any cell or host is waited for."""
SPARE_SUPPLY = {
    "bids": Bids.from_rows([*usual_rows(2 * HOMES)[:GENERATORS], *usual_rows(HOMES)[GENERATORS:]]),
    "fleet": {"rating_kw": np.full(GENERATORS + HOMES, 2.0 * HOMES)},
}
"""Either generator can supply all the homes."""


def cut_off(cluster, peer, seconds, others=None):
    others = [*cluster.nodes, LEDGER] if others is None else others
    cluster.network.cut([path for other in others for path in ((peer, other), (other, peer))], seconds)


FAULTS = {
    "killed": lambda cluster, peer: cluster.kill(peer, AWAY_S),
    "frozen": lambda cluster, peer: cluster.network.processes[peer].pause(AWAY_S),
    "cut off": lambda cluster, peer: cut_off(cluster, peer, AWAY_S),
}


def struck_at(step, strike, form="cells", **terms) -> Street:
    street, struck = Street(form, **{"homes": HOMES, "deadline_s": DEADLINE_S} | terms), []
    once_at(
        street.cluster, f"sending {step}", step == "Commit", lambda: struck.append(strike(street.cluster))
    )
    street.play()
    assert struck
    return street


def assert_as_without_the_fault(street: Street) -> None:
    assert street.outcomes == [ALL_IN]
    assert street.record.price == pytest.approx(PRICE, rel=0.005)


@pytest.mark.slow
@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("server", [LEADER, CONCENTRATOR, AUDITOR], ids=lambda peer: peer.role)
def test_any_server_may_fail_at_any_step(server, fault, step):
    assert_as_without_the_fault(struck_at(step, lambda cluster: FAULTS[fault](cluster, server)))


@pytest.mark.parametrize("step", STEPS[:5])
@pytest.mark.parametrize("host", [GENERATOR, Peer("host", A_HOME)], ids=["a generator's", "a home's"])
@pytest.mark.parametrize("form", ["tree", "cells"])
def test_so_may_a_broker(form, host, step):
    street = struck_at(step, lambda cluster: Nemesis(cluster).freeze_broker(host, AWAY_S), form)
    assert_as_without_the_fault(street)


def test_a_home_that_says_hello_from_another_broker_is_asked_anew_before_it_is_called_silent():
    """Its hello is all that is heard of it until the brokers are known to be sound."""
    street, home, sound_at = Street(homes=HOMES), Peer("host", A_HOME), []

    def freeze():
        Nemesis(street.cluster).freeze_broker(home, AWAY_S)
        sound_at.append(street.cluster.network.rerouted_at[LEADER])

    def unless_lost(message):
        is_lost = sound_at and street.cluster.network.now < sound_at[0] + 0.2
        return None if is_lost and not isinstance(message, m.Hello) else message

    once_at(street.cluster, "sending Begin", 0, freeze)
    street.alter(A_HOME, object, unless_lost)
    assert_as_without_the_fault(street)
    assert street.struck


def test_a_generator_that_is_back_just_within_its_patience_is_begun_at_once_however_often_that_is_lost():
    street, lost = Street(homes=HOMES), []
    network, back_at = street.cluster.network, 3.0 + 4.5

    def unless_lost(receiver, message):
        if receiver != GENERATOR or network.now < 3.0:
            return message
        if network.now > back_at and isinstance(message, m.Begin) and len(lost) < 3:
            return lost.append(message)
        return message if network.now > back_at else None

    street.alter_by_receiver(LEADER, object, unless_lost)
    assert_as_without_the_fault(street)
    assert len(lost) == 3


@pytest.mark.parametrize("step", STEPS[:4])
def test_a_generator_whose_own_way_fails_is_waited_for_until_it_can_be_back(step):
    assert_as_without_the_fault(struck_at(step, lambda cluster: cut_off(cluster, GENERATOR, 8.5)))


@pytest.mark.parametrize("step", STEPS[:4])
def test_so_is_one_that_restarts(step):
    assert_as_without_the_fault(struck_at(step, lambda cluster: cluster.kill(GENERATOR, 8.0)))


@pytest.mark.slow
@pytest.mark.parametrize("deadline_s", [5.0, 29.0])
@pytest.mark.parametrize("fault", ["killed", "frozen"])
def test_a_dead_generator_costs_no_interval_and_is_waited_for_once(fault, deadline_s):
    def strike(cluster):
        cluster.kill(GENERATOR, 1e6) if fault == "killed" else cluster.network.processes[GENERATOR].pause(1e6)

    street = struck_at("Begin", strike, "tree", intervals=3, deadline_s=deadline_s, **SPARE_SUPPLY)
    assert street.outcomes == [("fresh", {GENERATOR.number})] * 3
    first_s, *later_s = street.clearing_s
    assert first_s < min(timeouts.REDIAL_S, deadline_s / 2) + 1 and max(later_s) < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one that is on its way back")
def test_a_generator_that_dies_holds_up_its_clearing_for_only_its_patience():
    street = struck_at("Begin", lambda cluster: cluster.kill(GENERATOR, 1e6), "tree", **SPARE_SUPPLY)
    assert street.clearing_s[0] < 6.0


@pytest.mark.parametrize("away_s", [25.0, 57.0, 80.0, 122.0])
@pytest.mark.parametrize("late", [GENERATOR, Peer("host", A_HOME)], ids=["a generator", "a home"])
def test_hosts_have_their_time_to_dial_a_broker_that_starts_long_after_the_leader(late, away_s):
    """It comes early in a clearing, at half of its deadline, after that, or just before the next gate."""
    street = Street(homes=HOMES, deadline_s=DEADLINE_S, intervals=1 + (away_s > DEADLINE_S))
    cluster = street.cluster
    cluster.network.rerouted_at[LEADER] = away_s + timeouts.REDIAL_S
    play_until(cluster, 1.0)
    for host in cluster.hosts:
        cluster.kill(host, away_s - 1 + 8.0 * (host == late))
    cluster.kill(LEADER, 0.5)
    street.alter("host", m.Hello, lambda said: replace(said, running_s=None))
    with patch.object(Gates, "read_by", lambda *_: NO_DEADLINE):  # these hosts are only out of reach
        assert street.outcomes[-1] == ALL_IN


@pytest.mark.parametrize("away_s", [17.0, 24.0, 64.0, 100.0])
@pytest.mark.parametrize("late", [GENERATOR, Peer("host", A_HOME)], ids=["a generator", "a home"])
@pytest.mark.parametrize("form", ["tree", "cells"])
def test_so_they_do_after_the_lines_of_all_hosts_have_failed_unseen(form, late, away_s):
    street = Street(form, homes=HOMES, deadline_s=DEADLINE_S, first_gate_s=20.0)
    play_until(street.cluster, 4.0)
    for host in street.cluster.hosts:
        cut_off(street.cluster, host, away_s + 8.0 * (host == late))
    assert_as_without_the_fault(street)


@pytest.mark.parametrize("form", ["tree", "cells"])
def test_or_after_those_of_most_hosts_have_until_just_before_the_next_gate(form):
    street = Street(form, homes=HOMES, first_gate_s=20.0, intervals=2)
    play_until(street.cluster, 4.0)
    for host in street.cluster.hosts[:-4]:
        cut_off(street.cluster, host, 72.0 + 6.0 * (host == GENERATOR))
    assert street.outcomes[0][0] == "too_few_homes" and street.outcomes[1] == ALL_IN


def test_a_new_leader_goes_on_waiting_for_them():
    street = Street(homes=HOMES, deadline_s=DEADLINE_S, first_gate_s=20.0, coordinators=2)
    play_until(street.cluster, 4.0)
    for host in street.cluster.hosts:
        cut_off(street.cluster, host, 64.0 + 11.0 * (host == GENERATOR))
        for coordinator in street.cluster.coordinators:
            street.cluster.network.reset(host, coordinator, 0.1)
    play_until(street.cluster, 70.0)
    street.cluster.kill(leader_of(street.cluster), 1e6)
    assert_as_without_the_fault(street)


def test_but_not_for_a_generator_that_the_last_record_left_out():
    street = Street(homes=HOMES, intervals=2, coordinators=2, **SPARE_SUPPLY)
    once_at(street.cluster, "sending Begin", 0, lambda: street.cluster.kill(GENERATOR, 1e6))
    play_until(street.cluster, 58.0)
    street.cluster.kill(leader_of(street.cluster), 1e6)
    assert street.outcomes == [("fresh", {GENERATOR.number})] * 2
    assert street.clearing_s[1] < 3


def test_a_home_that_is_not_back_after_such_an_outage_holds_up_one_clearing():
    street = Street(homes=HOMES, first_gate_s=20.0, intervals=2)
    play_until(street.cluster, 4.0)
    for host in street.cluster.hosts:
        cut_off(street.cluster, host, 1e6 if host.number == A_HOME else 36.0)
    assert street.outcomes == [("fresh", {A_HOME})] * 2
    assert street.clearing_s[0] < 20 + timeouts.REDIAL_S + 5 and street.clearing_s[1] < 1


def test_a_concentrator_that_loses_its_brokers_hands_its_cell_on_within_the_interval():
    street = struck_at("Begin", lambda cluster: Nemesis(cluster).cut_from_brokers(CONCENTRATOR, 1000))
    assert_as_without_the_fault(street)


@pytest.mark.slow
@pytest.mark.parametrize("is_mended", [True, False])
def test_it_gets_its_cell_back_once_it_is_mended_and_trying_that_costs_no_clearing_any_time(is_mended):
    street = Street("cells", homes=6, intervals=13)
    cluster, has_its_cell = street.cluster, []
    away_s = 100.0 if is_mended else 1e6
    once_at(cluster, "sending Begin", 0, lambda: Nemesis(cluster).cut_from_brokers(CONCENTRATOR, away_s))
    for at_s in 2.9, 600.0, 670.0, 720.0:
        play_until(cluster, at_s)
        has_its_cell.append(bool(cluster.network._served[CONCENTRATOR]))
    assert has_its_cell == [True, False, is_mended, is_mended]
    assert street.outcomes == [ALL_IN] * 13 and max(street.clearing_s[1:]) < 1
    assert not any(len(record.not_acted) for record in cluster.ledger.records)


@pytest.mark.parametrize("away_s", [25.0, 57.0, 80.0])
def test_hosts_have_their_time_to_dial_a_broker_that_starts_long_after_their_concentrator(away_s):
    street = Street("cells", homes=HOMES, deadline_s=DEADLINE_S)
    cluster = street.cluster
    play_until(cluster, 1.0)
    for host in cluster.hosts:
        cut_off(cluster, host, away_s - 1 + 8.0 * (host.number == A_HOME))
    for runner in LEADER, *cluster.concentrators:
        cluster.network.rerouted_at[runner] = away_s + timeouts.REDIAL_S
    for concentrator in cluster.concentrators:
        cluster.kill(concentrator, 0.5)
    assert_as_without_the_fault(street)


@pytest.mark.parametrize("back_at_s", [12.0, 14.3, 17.0, 20.0])
def test_an_auditor_that_is_back_just_before_the_deadline_costs_no_cell(back_at_s):
    """One cell asks for its seals a second after the others, since one of its hosts stalls."""

    def strike(cluster):
        cluster.network.processes[Peer("host", A_HOME)].pause(1.2)
        cluster.kill(AUDITOR, back_at_s)

    street = struck_at("HandIn", strike, deadline_s=22.0, homes=30, host=sharing_a_host(2))
    assert_as_without_the_fault(street)
    assert street.clearing_s[0] < back_at_s + 1.5


def test_nor_do_two_restarts_of_the_auditor_that_lose_a_finished_cells_proofs():
    street = Street("cells", HOMES, deadline_s=DEADLINE_S)
    once_at(street.cluster, "sending Seals", 0, lambda: street.cluster.kill(AUDITOR, 1.0))
    play_until(street.cluster, 4.0)
    once_at(street.cluster, "sending CellSums", 0, lambda: street.cluster.kill(AUDITOR, AWAY_S))
    assert_as_without_the_fault(street)
    assert street.clearing_s[0] > AWAY_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with its `min_share`, two sets need not meet")
def test_an_auditor_that_first_starts_after_a_gate_costs_that_interval_nothing():
    street = Street(homes=HOMES)
    street.cluster.kill(AUDITOR, 5.0)
    street.cluster.audit_log.created_at = EPOCH + 5.0
    assert_as_without_the_fault(street)


@pytest.mark.parametrize("terms", [{}, SPARE_SUPPLY], ids=["a shortage", "a higher price"])
def test_the_judge_sees_what_a_generator_without_grace_costs(terms):
    with BUGS["no-grace"]():
        street = struck_at(
            "Begin", lambda cluster: Nemesis(cluster).freeze_broker(GENERATOR, AWAY_S), "tree", **terms
        )
    (finding,) = audit(street.cluster)
    assert "would differ with generator 0" in finding


def test_a_generator_that_had_no_bid_at_one_gate_still_has_its_grace_at_the_next():
    street = Street(homes=HOMES, intervals=2, deadline_s=29.0)
    cluster = street.cluster
    street.alter(
        GENERATOR, m.HandIn, lambda said: said if cluster.interval else m.Refusal(said.plan, "no_bids")
    )
    once_at(cluster, "sending Begin", 1, lambda: cut_off(cluster, GENERATOR, 7.5))
    assert street.outcomes == [("shortage", {GENERATOR.number}), ALL_IN]
