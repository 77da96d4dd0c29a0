"""N71 and N72: ways around the receipts, for the operator and for one host."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import receipts
from hushgrid.consensus.certificate import TREE_CANARIES, signed
from hushgrid.consensus.checksum import checksums
from hushgrid.market.bracket import bracket_between
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.device.own_ratio import OwnRatio
from tests.findings.simulated import outcomes, play_until, sending_through, steady
from tests.findings.test_b15_forged_totals import (
    A_HOME,
    HOSTS,
    IN_CELLS,
    MARKET,
    cut_off,
    forged,
    in_both_modes,
    is_stopped,
    played,
    shares,
    watching_the_records,
)
from tests.findings.test_h7_h8_one_member import named
from tests.protocol.simulated.support import cluster_for


@pytest.mark.parametrize("setup", [{}, {"wrap": cut_off}], ids=["no correction", "a true correction"])
@pytest.mark.parametrize(("added", "in_the_tops"), [(1 << 60, 0), (1 << 60, 1 << 31), (0, -(1 << 31))])
def test_the_top_bit_of_a_total_cannot_be_forged_without_the_key(setup, added, in_the_tops):
    """Any odd key times 2**63 is 2**63. That makes a surplus a huge shortfall, so the price lies above it."""
    honest = SealedTotals.of

    def of(*given):
        sealed = honest(*given)
        probes = np.array(sealed.announce.probes)
        raised = np.flatnonzero((probes > true_price) & (probes < probes[-2]))
        at_probes, terms = list(sealed.at_probes), list(sealed.ratio_terms)
        for column in raised:
            at_probes[column], terms[column] = (signed(each[column] + 2**63) for each in (at_probes, terms))
        sums = m.view(sealed.receipts.sums, np.int64).copy()
        sums[raised // 2] += added
        tops = m.view(sealed.receipts.tops, np.int64).copy()
        tops[raised] += in_the_tops
        forged = replace(sealed.receipts, sums=sums.tobytes(), tops=tops.tobytes())
        return replace(sealed, at_probes=at_probes, ratio_terms=terms, receipts=forged)

    true_price = played(**setup).ledger.records[0].price
    with (
        mock.patch.object(SealedTotals, "of", of),
        mock.patch.object(SealedTotals, "is_damaged", lambda _: False),
        mock.patch.object(Unsealing, "is_damaged", lambda _: False),
        watching_the_records() as asked_for,
    ):
        cluster = played(**setup)
    assert asked_for[0].price > 2 * true_price and is_stopped(cluster)


def test_a_host_has_one_row_in_a_repair_however_many_steps_it_is_asked_at():
    """Each step gives the same row another name, and multiples of a few rows can make up any sum."""
    two_hosts = receipts.names(np.array([1, 2]), receipts.REPAIRED, [4, 5])
    assert receipts.unpack_names(receipts.pack_names(two_hosts)) is not None
    assert receipts.unpack_names(receipts.pack_names(receipts.names(1, receipts.REPAIRED, [4, 5]))) is None


def test_a_wide_bound_in_a_gossiped_record_does_not_excuse_false_totals():
    """The terms are true. The record claims an error that is nearly as large as its false totals."""
    honest = Unsealing.verdict

    def verdict(self, generator_seals=b""):
        true = honest(self, generator_seals)
        was = true.bracket
        large_kw = 1000 * (was.total_lo_kw - was.total_hi_kw)
        false = bracket_between(was.price_lo, was.price_hi, large_kw, -large_kw, self._fleet.limits)
        return true._replace(bracket=false, bound_kw=large_kw - 1e-9 * large_kw)

    with mock.patch.object(Unsealing, "verdict", verdict), watching_the_records() as asked_for:
        cluster = played("gossip")
    (true,) = played("gossip").ledger.records
    assert asked_for[0].price != pytest.approx(true.price, abs=1e-3) and is_stopped(cluster)


def giving_false_receipts(world, peer, said):
    if isinstance(said, m.RecoveryReply):
        said = replace(said, receipts=[memoryview(bytes(len(each))) for each in said.receipts])
    if not (isinstance(said, m.Shares) and said.phase == "open"):  # so that it has a row to hand in
        world.send([peer], said)


def with_false_receipts():
    return played(wrap=sending_through(A_HOME, giving_false_receipts))


@pytest.mark.parametrize("setup", [{}, IN_CELLS], ids=["one cell", "cells"])
def test_a_host_that_gives_false_receipts_in_every_interval_raises_no_alarm_and_costs_no_pass(setup):
    cluster = cluster_for(steady(40, 5), HOSTS, wrap=sending_through(A_HOME, giving_false_receipts), **setup)
    cluster.run()
    play_until(cluster, cluster.network.now + 5)
    alarms = [any(each.differs.any() for each in cluster.own_prices(at)) for at in range(5)]
    assert alarms == [False] * 5
    others = [(status, left_out - {A_HOME.number}) for status, left_out in outcomes(cluster)]
    assert others == [("fresh", set())] * 5  # it counts as silent, so it may lose its own place
    assert [record.passes for record in cluster.ledger.records] == [1] * 5
    assert named(cluster) == {A_HOME.number: "false_receipt"}


@in_both_modes
def test_a_false_receipt_for_the_mass_that_is_read_is_named_too(consensus):
    def send(world, peer, said):
        if isinstance(said, m.RecoveryReply):
            said = replace(said, receipts=[memoryview(bytes(len(each))) for each in said.receipts])
        world.send([peer], said)

    def wrap(peer, *rest):
        return sending_through(peer if MARKET.roles[peer.number] == "generator" else None, send)(peer, *rest)

    cluster = played(consensus, wrap=wrap)
    assert cluster.ledger.records[0].status == "fresh" and set(named(cluster).values()) == {"false_receipt"}
    assert {MARKET.roles[host] for host in named(cluster)} == {"generator"}


def test_the_log_names_that_host_alone_and_speaks_of_no_forgery(caplog):
    cluster = with_false_receipts()
    assert not any(each.stale_for.any() for each in cluster.setpoints(0))
    errors = [each.message for each in caplog.records if each.levelname == "ERROR"]
    assert errors == [f"host {A_HOME.number} gave a false receipt"]


def test_a_host_that_gives_a_false_receipt_is_named():
    assert named(with_false_receipts()) == {A_HOME.number: "false_receipt"}


@pytest.mark.parametrize("given", ["true", "false", "none"])
@pytest.mark.parametrize("mode", ["tree", "gossip", "cells", "repair"])
def test_only_a_host_that_spoils_its_receipts_is_named(mode, given):
    """Others hand in rows too. For a repair, it spoils the open rounds."""

    def spoiled(receipts):
        return m.pack(m.view(receipts, np.int64) + 1) if given == "false" else None

    def send(world, peer, said):
        if isinstance(said, m.RecoveryReply) and given != "true":
            said = replace(said, receipts=[*map(spoiled, said.receipts)] if given == "false" else [])
        if isinstance(said, m.RepairReply) and given != "true":
            said = replace(said, receipt=spoiled(said.receipt))
        if not (isinstance(said, m.Shares) and said.phase == "open"):
            world.send([peer], said)
        elif mode == "repair":
            world.send([peer], replace(said, totals=m.pack(m.view(said.totals, np.int64) + 1)))

    cluster = played(
        "gossip" if mode == "gossip" else "tree",
        wrap=sending_through(A_HOME, send),
        **(IN_CELLS if mode in ("cells", "repair") else {}),
    )
    assert cluster.ledger.records[0].status == "fresh"
    assert named(cluster) == ({} if given == "true" else {A_HOME.number: "false_receipt"})


def test_no_host_is_named_for_the_operators_forgery():
    assert named(forged(wrap=cut_off)) == {}


def test_one_hosts_false_receipt_raises_no_alarm():
    assert shares(with_false_receipts())[1] == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N72: a device can't tell whose totals are false"
)
def test_a_reader_that_signs_a_false_ratio_raises_no_alarm(monkeypatch):
    sign = OwnRatio._sign
    monkeypatch.setattr(OwnRatio, "_sign", lambda own, columns: sign(own, [columns[0] + 2**40, *columns[1:]]))
    assert shares(played())[1] == 0


@pytest.mark.xfail(strict=True, reason="N72: nobody can check one host's part in the hidden canary")
def test_a_host_that_spoils_the_hidden_canary_is_named():
    cluster = with_a_spoiled_hidden_canary()
    assert shares(cluster)[0] == 1 or A_HOME.number in named(cluster)


def test_it_raises_no_alarm_and_does_not_stop_the_market():
    cluster = with_a_spoiled_hidden_canary()
    assert cluster.ledger.records[0].price == played().ledger.records[0].price and shares(cluster) == (0, 0)
    assert not any(each.stale_for.any() for each in cluster.setpoints(0))


def with_a_spoiled_hidden_canary():
    def send(world, peer, said):
        if isinstance(said, m.Shares) and said.phase == "open":
            rows = m.view(said.totals, np.int64, len(m.view(said.edges, np.int32)), -1).copy()
            before = checksums(rows[:, :-2])
            rows[:, -TREE_CANARIES - 3] += 1
            rows[:, -2] += checksums(rows[:, :-2]) - before
            said = replace(said, totals=m.pack(rows))
        world.send([peer], said)

    return played(wrap=sending_through(A_HOME, send))
