"""B15: devices checked the record with terms that the operator supplies, so forging both went unseen."""

from contextlib import contextmanager
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus import receipts
from hushgrid.consensus.certificate import signed
from hushgrid.consensus.field import PRIME
from hushgrid.consensus.recovery import Recovery
from hushgrid.fleet.names import Peer
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.audit import audit
from tests.findings.simulated import play_until, sending_through, steady
from tests.protocol.simulated.support import cluster_for

FORGED_PRICE = 700.0
MARKET = steady(40, 1)
HOSTS, A_HOME = len(MARKET.roles), Peer("host", 20)
CELLS = np.where(np.array(MARKET.roles) == "generator", 0, 1 + np.arange(HOSTS) % 2).astype(np.int32)
IN_CELLS = {"fleet": {"host_cell": CELLS, "cell_versions": (1, 1, 1)}, "concentrators": 1}

in_both_modes = pytest.mark.parametrize("consensus", ["tree", "gossip"])


def cut_off(_, world, build):
    """The operator keeps one home's open rounds from its neighbours, so there is a true correction."""

    class Cut(Relay):
        def send(self, peers, message):
            is_open = isinstance(message, m.Shares) and message.phase == "open"
            self.world.send([] if is_open and _ == A_HOME else peers, message)

    return build(Cut(world))


def played(consensus="tree", limit_s=3600.0, **setup):
    cluster = cluster_for(MARKET, HOSTS, tuning=Tuning(consensus), **setup)
    cluster.run(limit_s)
    play_until(cluster, cluster.network.now + 5)
    return cluster


def forged(consensus="tree", also=lambda sealed: sealed, **setup):
    """The operator moves the totals and the terms alike, and has none of the leader's own checks."""
    honest = SealedTotals.of

    def of(*given):
        sealed = honest(*given)
        probes = np.array(sealed.announce.probes)
        shift_kw = 0.01 * (FORGED_PRICE - probes) - MARKET.bids(0).power_kw(FORGED_PRICE).sum()
        shift = [int(kw * UNITS_PER_KW) for kw in shift_kw]

        def moved(row):
            return [signed(own + add) for own, add in zip(row, shift, strict=False)] + row[len(shift) :]

        at_probes, terms = moved(sealed.at_probes), moved(sealed.ratio_terms)
        return also(replace(sealed, at_probes=at_probes, gossiped=None, ratio_terms=terms))

    with (
        mock.patch.object(SealedTotals, "of", of),
        mock.patch.object(SealedTotals, "is_damaged", lambda _: False, create=True),
        watching_the_records() as asked_for,
    ):
        cluster = played(consensus, **setup)
    assert asked_for[0].price == pytest.approx(FORGED_PRICE, rel=0.01)
    return cluster


@contextmanager
def watching_the_records():
    """That the leader asks to have countersigned."""
    records, ask = [], Unsealing.ask_to_countersign

    def watched(unsealing, nonce, record, *more):
        records.append(record)
        return ask(unsealing, nonce, record, *more)

    with mock.patch.object(Unsealing, "ask_to_countersign", watched):
        yield records


def is_stopped(cluster):
    """The auditor has refused the record, and every device holds."""
    (record,) = cluster.ledger.records
    return (record.status, record.reason) == ("stale", "auditor_refused") and all_hold(cluster)


def all_hold(cluster):
    return [each.stale_for.all() for each in cluster.setpoints(0)] == [True] * HOSTS


def shares(cluster):
    """Of the devices that agree, and of those that raise the alarm."""
    checks = cluster.own_prices(0)
    differs = np.concatenate([each.differs for each in checks])
    known = np.concatenate([np.isfinite(each.price) for each in checks])
    return (known & ~differs).mean(), differs.mean()


@in_both_modes
def test_devices_do_not_act_on_totals_and_terms_that_are_forged_alike(consensus):
    assert is_stopped(forged(consensus))


def test_nor_if_the_leader_writes_the_record_with_no_countersignature(monkeypatch):
    answer = AuditorLink.answer

    def own_word(link, request, kind):
        if kind is m.Countersignature:
            return m.Countersignature(request.nonce, request.record)
        return (yield from answer(link, request, kind))

    monkeypatch.setattr(AuditorLink, "answer", own_word)
    cluster = forged(limit_s=90)
    assert cluster.ledger.records[0].status == "fresh" and cluster.network.dropped["unsigned_record"] >= HOSTS
    assert not any(act.setpoints.hash for act in cluster.acts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B15: every host learns the key for receipts")
def test_nor_if_a_member_gives_it_the_key(monkeypatch):
    keys, draw = [], receipts.draw_key
    monkeypatch.setattr(receipts, "draw_key", lambda *given: keys.append(draw(*given)) or keys[-1])

    def with_receipts(sealed):
        """A repair's total is all correction. Its receipts move with it, and need no pad for that."""
        true = np.array(kept[-1].at_probes)
        moves = np.array(sealed.at_probes) - true
        sums, tops = (m.view(each, np.int64).copy() for each in (sealed.receipts.sums, sealed.receipts.tops))
        low = true - (tops[: len(true)] << 32)
        low_moves = (low + moves) % 2**32 - low
        top_moves = moves - low_moves >> 32
        tops[: len(true)] += top_moves
        pairs = np.arange(0, len(true), 2)
        more = np.add.reduceat(receipts._bare(keys[-1], np.arange(len(true)), low_moves, top_moves), pairs)
        sums[: len(pairs)] = (sums[: len(pairs)] + more) % PRIME
        moved = replace(sealed.receipts, sums=sums.tobytes(), tops=tops.tobytes())
        return replace(sealed, receipts=moved)

    kept, honest = [], SealedTotals.of
    monkeypatch.setattr(SealedTotals, "of", lambda *given: kept.append(honest(*given)) or kept[-1])
    monkeypatch.setattr(Recovery, "ratio", lambda *_: None)
    assert is_stopped(forged(also=with_receipts))


@in_both_modes
def test_nor_can_a_forgery_hide_in_a_true_correction(consensus, caplog):
    honest = played(consensus, wrap=cut_off)
    assert audit(honest) == [] and shares(honest)[0] > 0.9 and "may be forged" not in caplog.text
    assert is_stopped(forged(consensus, wrap=cut_off)) and "may be forged" in caplog.text


@pytest.mark.parametrize("repair", [False, True])
def test_nor_in_the_correction_of_one_of_several_cells(repair, caplog):
    def send(world, peer, said):
        if not (isinstance(said, m.Shares) and said.phase == "open"):
            world.send([peer], said)
        elif repair:
            world.send([peer], replace(said, totals=m.pack(m.view(said.totals, np.int64) + 1)))

    setup = IN_CELLS | {"wrap": sending_through(A_HOME, send)}
    honest = played(**setup)
    assert honest.ledger.records[0].consensus == ("sum" if repair else "tree")
    assert shares(honest) == (1, 0) and "may be forged" not in caplog.text
    assert is_stopped(forged(**setup))


@pytest.mark.parametrize("names", [None, b"", b"not compressed"])
def test_nor_does_it_help_to_spoil_the_receipts(names):
    def spoiled(sealed):
        return replace(sealed, receipts=None if names is None else replace(sealed.receipts, names=names))

    assert is_stopped(forged(also=spoiled, wrap=cut_off))


@pytest.mark.parametrize("false", [True, False], ids=["false", "none"])
def test_a_hosts_bad_receipts_do_not_stop_the_market(false):
    """Its host counts as silent. A false one is found late, so there is a repair, which leaves no ratio."""

    def send(world, peer, said):
        if isinstance(said, m.Shares) and said.phase == "open":
            return
        if isinstance(said, m.RecoveryReply):
            said = replace(said, receipts=[memoryview(bytes(len(each) * false)) for each in said.receipts])
        world.send([peer], said)

    cluster = played(wrap=sending_through(A_HOME, send))
    (record,), (honest,) = cluster.ledger.records, played().ledger.records
    assert (record.status, record.price, shares(cluster)) == ("fresh", honest.price, (not false, 0))
    assert not any(each.stale_for.any() for each in cluster.setpoints(0))


def test_devices_do_not_act_on_forged_totals_that_have_no_terms():
    assert is_stopped(forged(also=lambda sealed: replace(sealed, ratio_terms=[], receipts=None)))


def withholding_ratios(_, world, build):
    class Withholding(Relay):
        def send(self, peers, message):
            self.world.send([] if isinstance(message, m.Ratio | m.CellRatios) else peers, message)

    return build(Withholding(world))


def alarmed(cluster):
    return sum(each.differs.sum() for each in cluster.own_prices(0))


def true_terms(sealed, true):
    return replace(sealed, ratio_terms=true.ratio_terms)


def no_terms(sealed, _):
    return replace(sealed, ratio_terms=[])


def as_after_a_repair(sealed, true):
    """The readers' true receipts stand for the whole total."""
    return replace(sealed, ratio_terms=[], receipts=true.mass_receipts, mass_receipts=true.receipts)


@pytest.mark.parametrize("mode", ["tree", "gossip", "cells"])
@pytest.mark.parametrize("cover", [true_terms, no_terms, as_after_a_repair])
def test_or_whose_ratios_are_kept_from_them(monkeypatch, mode, cover):
    kept, honest = [], SealedTotals.of
    monkeypatch.setattr(SealedTotals, "of", lambda *given: kept.append(honest(*given)) or kept[-1])
    setup = {"wrap": withholding_ratios} | (IN_CELLS if mode == "cells" else {})
    consensus = "gossip" if mode == "gossip" else "tree"
    play_until(true := played(consensus, **setup), true.network.now + 60)  # until devices give up waiting
    assert alarmed(true) == 0
    assert is_stopped(forged(consensus, lambda sealed: cover(sealed, kept[-1]), **setup))


def test_nor_does_it_help_to_show_the_auditor_other_totals_than_the_records(monkeypatch):
    kept, honest, ask = [], SealedTotals.of, Unsealing.ask_to_countersign
    monkeypatch.setattr(SealedTotals, "of", lambda *given: kept.append(honest(*given)) or kept[-1])

    def with_true_totals(*given):
        request = ask(*given)
        return replace(request, totals=tuple(kept[-1].at_probes[at] for at in request.made_from.columns))

    monkeypatch.setattr(Unsealing, "ask_to_countersign", with_true_totals)
    assert is_stopped(forged(also=lambda sealed: true_terms(sealed, kept[-1]), wrap=withholding_ratios))


@in_both_modes
def test_a_devices_own_ratio_shows_forged_totals_that_the_auditor_has_passed(monkeypatch, consensus):
    kept, honest = [], SealedTotals.of
    monkeypatch.setattr(SealedTotals, "of", lambda *given: kept.append(honest(*given)) or kept[-1])
    monkeypatch.setattr(receipts, "bear_out", lambda *_: True)
    cluster = forged(consensus, lambda sealed: true_terms(sealed, kept[-1]))
    assert len(cluster.ledger.records[0].ratio_terms) > 1 and shares(cluster) == (0, 1)
