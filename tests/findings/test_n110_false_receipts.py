"""N110 and N72: a false receipt is found before its pass is opened, and its host then counts as silent.

The auditor refuses totals that receipts don't bear out. So no member may be able to make them fail.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import receipts
from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.summing import Summing
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.device.open_phase import OpenPhase
from hushgrid.protocol.device.proofs import Proofs
from hushgrid_testbed.simulator.audit import audit
from tests.findings import test_l1_false_power as inspected
from tests.findings.simulated import LEADER, once_at, outcomes, play_until, sending_through
from tests.findings.test_b15_forged_totals import A_HOME, HOSTS, IN_CELLS, MARKET, played, shares
from tests.findings.test_h7_h8_one_member import named
from tests.findings.test_l1_false_power import altering, in_every_form
from tests.protocol.auditor.support import Replica, fleet_of, record_of, refused
from tests.protocol.simulated.support import cluster_for

AUDITOR, CONCENTRATOR = Peer("auditor", 0), Peer("concentrator", 0)


def spoiled(given):
    return m.pack(m.view(given, np.int64) + 1)


def lying(said):
    """It keeps its mass, so that it has a row to hand in."""
    if isinstance(said, m.RecoveryReply):
        return replace(said, receipts=[*map(spoiled, said.receipts)])
    if isinstance(said, m.RepairReply):
        return replace(said, receipt=spoiled(said.receipt))
    return None if isinstance(said, m.Shares) and said.phase == "open" else said


def cluster_with(alter, form="tree", hosts=HOSTS, **setup):
    setup |= IN_CELLS if form == "cells" else {}
    tuning = Tuning("gossip" if form == "gossip" else "tree")
    return cluster_for(MARKET, hosts, tuning=tuning, wrap=altering(alter), **setup)


def by_one_home(host, said):
    return lying(said) if host == A_HOME.number else said


def ended(cluster, at_fault=(A_HOME.number,)):
    """The passes and those left out, of a record that is fresh and right, and that raises no alarm."""
    agents = np.flatnonzero(np.isin(cluster.setup.fleet.host, at_fault)).tolist()
    cluster.notes.append({"interval": 0, "kind": "misbehaving", "agents": agents})
    cluster.run()
    play_until(cluster, cluster.network.now + 20)
    ((why, left_out),) = outcomes(cluster)
    assert (why, audit(cluster), shares(cluster)[1]) == ("fresh", [], 0)
    return cluster.ledger.records[0].passes, left_out


@in_every_form
def test_it_costs_no_pass_and_nobodys_place(form):
    cluster = cluster_with(by_one_home, form)
    assert ended(cluster) == (1, set()) and named(cluster) == {A_HOME.number: "false_receipt"}


@in_every_form
def test_nor_if_the_auditor_adds_up_its_pads_a_few_at_a_time(monkeypatch, form):
    monkeypatch.setattr(receipts, "_PADS_AT_ONCE", 1)
    monkeypatch.setattr("hushgrid.protocol.auditor.auditor._ROWS_AT_ONCE", 1)
    assert ended(cluster_with(by_one_home, form)) == (1, set())


@pytest.mark.parametrize("form", ["tree", "cells"])
def test_liars_that_take_turns_cost_no_pass_either(form):
    """Each begins to lie at a later step than the one before."""
    liars = list(range(10, 34, 4))

    def alter(host, said):
        step = getattr(said, "step", 0)
        return lying(said) if host == liars[0] or (host in liars and step > liars.index(host)) else said

    passes, left_out = ended(cluster_with(alter, form), liars)
    assert passes == 1 and left_out <= {*liars}


def test_a_false_receipt_for_a_dead_neighbours_input_does_not_stop_the_market():
    dead = set()

    def alter(host, said):
        if host == A_HOME.number and isinstance(said, m.Report):
            dead.add(host)
        if isinstance(said, m.RecoveryReply) and len(said.rows[Fact.MASKED_INPUT]) and not holders:
            holders.append(host)
        return None if host in dead else lying(said) if host in holders else said

    holders = []
    cluster = cluster_with(alter)
    cluster.network.run_until(lambda: bool(holders), 60)
    passes, left_out = ended(cluster, [A_HOME.number, *holders])
    assert (
        passes == 1
        and left_out <= {A_HOME.number, *holders}
        and named(cluster)[holders[0]] == "false_receipt"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N110: a tree's reader leaves no copy")
def test_one_from_the_trees_reader_does_not_cost_its_place():
    """With no other fault, only the reader hands in a row. Its receipts are false just once."""
    false = []

    def alter(_, said):
        if isinstance(said, m.RecoveryReply) and not false:
            false.append(lying(said))
            return false[0]
        return said

    cluster = cluster_with(alter)
    cluster.run()
    assert outcomes(cluster) == [("fresh", set())]


def test_nor_does_one_from_a_host_of_many_homes():
    cluster = cluster_with(lambda host, said: lying(said) if host == 3 else said, hosts=4)
    passes, left_out = ended(cluster, [3])
    assert passes == 1 and left_out <= {3} and named(cluster) == {3: "false_receipt"}


@in_every_form
def test_nor_one_that_is_encrypted_for_an_inspection_by_a_home_that_then_falls_silent(monkeypatch, form):
    honest = OpenPhase.own_inputs

    def own_inputs(phase, key):
        rows, given = honest(phase, key)
        return rows, given + (inspected.LIAR.number in phase._wiring.agent_numbers)

    def with_every_key(proofs, report):
        """Otherwise it depends on the graph whether that input is decrypted, and so whether it is used."""
        return replace(report, keys=proofs._copies_keys[m.view(report.masked_inputs, np.bool_)].tobytes())

    monkeypatch.setattr(OpenPhase, "own_inputs", own_inputs)
    monkeypatch.setattr(Proofs, "with_copies_keys", with_every_key)
    cluster = inspected.played(form, wrap=inspected.crashing_before(m.Report))
    assert inspected.outcome(cluster) == (1, [], {inspected.LIAR.number: "false_receipt"})


@pytest.mark.parametrize("replicas", [1, 2])
@pytest.mark.parametrize("moment", ["AskOpening", "AskFalseReceipts", "AskCountersignature"])
def test_the_auditor_needs_to_remember_nothing(moment, replicas):
    cluster = cluster_with(by_one_home, auditors=replicas)
    down_s = 0.5 if replicas == 1 else 1000
    once_at(cluster, f"sending {moment}", 0, lambda: struck.append(cluster.kill(AUDITOR, down_s)))
    struck = []
    assert ended(cluster) == (1, set()) and struck


@pytest.mark.parametrize("moment", ["AskOpening", "AskFalseReceipts", "RepairRequest", "AskCountersignature"])
def test_a_successor_does_not_open_the_totals_that_have_a_false_receipt(moment):
    cluster = cluster_with(by_one_home)
    once_at(cluster, f"sending {moment}", 0, lambda: struck.append(cluster.kill(LEADER, 0.5)))
    struck = []
    assert ended(cluster)[1] == set() and struck


@pytest.mark.parametrize("moment", ["AskOpening", "AskFalseReceipts", "RepairRequest"])
def test_nor_does_a_concentrator_that_restarts_meanwhile_cost_the_interval(moment):
    cluster = cluster_with(by_one_home, "cells")
    once_at(cluster, f"sending {moment}", 0, lambda: struck.append(cluster.kill(CONCENTRATOR, 0.5)))
    struck = []
    assert ended(cluster, range(HOSTS)) and struck


@pytest.mark.parametrize("kind", [m.AuditRefusal, m.AskFalseReceipts, m.FalseReceipts])
def test_a_lost_message_about_them_is_made_good(kind):
    def send(world, peer, said):
        if isinstance(said, kind) and len(lost) < 3:
            return lost.append(said)
        world.send([peer], said)

    def wrap(peer, *rest):
        return (altering(by_one_home) if peer.role == "host" else sending_through(peer, send))(peer, *rest)

    lost = []
    assert ended(cluster_for(MARKET, HOSTS, wrap=wrap)) == (1, set()) and len(lost) == 3


def test_receipts_that_are_damaged_on_their_way_from_a_cell_cost_a_pass_and_name_nobody(monkeypatch):
    honest = SealedTotals.of

    def of(fleet, announce, window, cells, *more):
        if announce.number == 1:
            damaged = replace(cells[0].receipts, sums=bytes(spoiled(cells[0].receipts.sums)))
            cells = {0: replace(cells[0], receipts=damaged)}
        return honest(fleet, announce, window, cells, *more)

    monkeypatch.setattr(SealedTotals, "of", of)
    cluster = played()
    assert ended(cluster, ()) == (2, set()) and named(cluster) == {}


def test_those_that_are_damaged_once_the_pass_is_open_are_read_back_from_the_store(monkeypatch):
    ask, asked = Unsealing.ask_to_countersign, []

    def damaged_once(*given):
        asked.append(request := ask(*given))
        damaged = replace(request.receipts, sums=bytes(spoiled(request.receipts.sums)))
        return request if len(asked) > 1 else replace(request, receipts=damaged)

    monkeypatch.setattr(Unsealing, "ask_to_countersign", damaged_once)
    assert ended(played(), ()) == (1, set()) and len(asked) == 2


def test_n631_the_console_does_not_blame_the_auditor_meanwhile(monkeypatch):
    problems, do_without = [], Summing._do_without_false_receipts

    def watched(summing, totals):
        problems.append(summing._resources.auditor.health().problem)
        return do_without(summing, totals)

    monkeypatch.setattr(Summing, "_do_without_false_receipts", watched)
    assert ended(cluster_with(by_one_home)) == (1, set()) and problems == [None]


def test_a_refusal_opens_nothing():
    def send(world, peer, said):
        if refused(said) == "false_receipt":
            logged.append([type(each).__name__ for each in cluster.audit_log.entries])
        world.send([peer], said)

    def wrap(peer, *rest):
        return (sending_through(AUDITOR, send) if peer == AUDITOR else altering(by_one_home))(peer, *rest)

    logged = []
    cluster = cluster_for(MARKET, HOSTS, wrap=wrap)
    assert ended(cluster) == (1, set()) and logged == [["Begun"]]


@pytest.mark.parametrize(
    "names", [b"rubbish", receipts.pack_names(receipts.names(np.array([0, 4]), 0, [0, 0]))]
)
@pytest.mark.parametrize("numbers", [b"", b"\xff" * 39, b"\x7f" * 40, b"\x80" * 120])
def test_folds_of_no_sense_are_refused(names, numbers):
    auditor = Replica(fleet_of(20))
    announce = auditor.announce()
    for folds in (m.Folds(names, numbers), m.Folds(receipts.pack_names(receipts.names(1, 0, [0])), numbers)):
        reply = auditor.ask(m.AskFalseReceipts(1, 0, announce, [folds]))
        assert refused(reply) or reply.hosts == [1]


def test_no_record_is_countersigned_that_comes_with_no_receipts():
    auditor = Replica(fleet := fleet_of(20))
    del auditor.machine._true_terms  # the auditor's own, again
    auditor.open(announce := auditor.announce(), fleet.active)
    assert refused(auditor.countersign(record_of(fleet, announce, fleet.active, (0, 0)))) == "unconfirmed"
    assert auditor.log.newest().log.committed is None


def test_totals_that_an_earlier_release_has_left_are_not_opened(monkeypatch):
    """They have no folds, and receipts of another kind."""
    to_bytes = SealedTotals.to_bytes

    def as_before(sealed):
        return to_bytes(replace(sealed, folds=[], receipts=replace(sealed.receipts, sums=b"1234")))

    monkeypatch.setattr(SealedTotals, "to_bytes", as_before)
    cluster = cluster_for(MARKET, HOSTS)
    once_at(cluster, "sending AskOpening", 0, lambda: cluster.kill(LEADER, 0.5))
    assert ended(cluster, ()) == (2, set())
