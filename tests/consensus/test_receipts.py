"""Receipts add up as their rows do, and give the operator no way to make another."""

import itertools

import numpy as np
import pytest

from hushgrid.consensus import field, receipts
from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import mismatches
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import Seals

LAYOUT = Columns(probes=5, canaries=2, weight_unit=1)
KEY, SEALED, COLUMNS = receipts.draw_key(b"secret", b"digest"), LAYOUT.sealed, LAYOUT.checksum
ROWS = np.random.default_rng(0).integers(-(2**62), 2**62, (2, COLUMNS + 2))


def seals_of(host):
    return Seals(bytes([host]), b"digest")


def given(host, kind, positions, rows=ROWS, altered_by=0, secret=b"its own"):
    seal = seals_of(host).of(np.array([host], np.int32), range(SEALED, SEALED + 1))[0]
    hidden = int(receipts.under_seals(KEY, seal)[0]) + altered_by
    return receipts.Receipts(seals_of(host), host, LAYOUT, secret).of(hidden, kind, positions, rows)


@pytest.mark.parametrize("needed", [[1, 2, 5, 7], [0, 1], [3, 3], [3, 4], [0, 4], [1, 6]])
def test_they_bear_out_the_sum_of_their_rows_and_no_other(needed):
    handed_in = [
        (5, Fact.OPEN_HEARD, [9, 0], ROWS),
        (2, Fact.MASS, [0], ROWS[:1]),
        (5, Fact.MASS, [9], ROWS[:1]),
    ]
    named = np.concatenate([receipts.names(*each[:3]) for each in handed_in])
    about = LAYOUT, needed, receipts.unpack_names(receipts.pack_names(named)), KEY, seals_of
    total, whole = field.added(np.concatenate([given(*each) for each in handed_in])), ROWS[0] - ROWS[1]
    tops = sum((receipts.as_counted(kind, rows) >> 32).sum(axis=0) for _, kind, _, rows in handed_in)
    sums = receipts.shown(LAYOUT, needed, whole[: LAYOUT.probes], tops, total).tobytes()
    correction, tops = whole[needed], tops[needed]
    assert receipts.bear_out(sums, tops.tobytes(), correction, *about)
    for bit, place in itertools.product(range(64), np.eye(len(needed), dtype=np.int64)):
        other = correction ^ np.left_shift(place, bit)
        for claimed in (tops, tops + (other - correction >> 32)):
            assert not receipts.bear_out(sums, claimed.tobytes(), other, *about)


@pytest.mark.parametrize("needed", [[1, 2], [0, 2], [1, 3], [3, 3]])
def test_the_other_probe_in_a_receipt_is_shown_under_a_blind_that_serves_nothing_else(needed):
    zeros, own = np.zeros(COLUMNS, np.int64), given(1, Fact.MASS, [0], ROWS[:1])[0]
    blinds = receipts.shown(LAYOUT, needed, zeros[: LAYOUT.probes], zeros, own)[2:].tolist()
    lows, tops = own[-12:].reshape(2, 6).tolist()
    assert len({*blinds}) == 4 and {*blinds} < {*lows[2:], *tops[2:]}


def test_under_no_two_keys_does_the_same_guess_serve_for_any_bit():
    """With one factor for the whole number, a few guesses served all keys for its top bits."""
    changed = np.left_shift(1, np.arange(64))[:, None]
    zero = np.zeros((1, COLUMNS), np.int64)
    moves = [
        [given(1, Fact.MASS, [0], zero + each, by)[0, 0].item() for each in changed]
        - given(1, Fact.MASS, [0], zero, by)[0, :1]
        for by in range(20)
    ]
    assert all(len(set(by_key)) == 20 for by_key in (np.array(moves) % field.PRIME).T.tolist())


def test_halves_that_no_rows_could_have_are_refused():
    """A large enough multiple of a power of two would pass under every key."""
    named, row = receipts.names(1, Fact.MASS, [0]), ROWS[:1]
    sums = receipts.shown(
        LAYOUT, [0], row[0, : LAYOUT.probes], row[0] >> 32, given(1, Fact.MASS, [0], row)[0]
    )
    true, about = row[0, :1], (LAYOUT, [0], named, KEY, seals_of)
    assert receipts.bear_out(sums.tobytes(), (true >> 32).tobytes(), true, *about)
    for guess in (sums, sums + np.array([1 << 60, 0, 0])):
        for tops in (true >> 32, (true >> 32) + -(2**63), (true >> 32) + field.PRIME):
            other = true + -(2**63)
            assert not receipts.bear_out(guess.tobytes(), tops.tobytes(), other, *about)


def test_no_pad_is_used_twice_even_under_a_key_that_the_operator_has_altered():
    zeros = np.zeros_like(ROWS)
    occasions = [
        (host, kind, by) for host in (1, 2) for kind in range(receipts.REPAIRED + 1) for by in (0, 1, 2)
    ]
    pads = np.array(
        [given(host, kind, [0, 2**31 - 1], zeros, by, bytes([host])) for host, kind, by in occasions]
    )
    assert len(np.unique(pads)) == pads.size


def test_the_arithmetic_is_exact_at_the_ends_of_its_range():
    ends = [0, 1, 2**29, 2**32 - 1, 2**32, field.PRIME - 1]
    factors = np.array([*ends, *field.drawn(b"factors", 200)])[:, None]
    drawn = np.random.default_rng(0).integers(-(2**63), 2**63 - 1, 200)
    values = np.array([*ends, field.PRIME, -1, -(2**63), 2**63 - 1, *drawn])
    exact = factors.astype(object) * values.astype(object) % field.PRIME
    assert (field.times(factors, values) == exact).all()
    many = np.tile(values, (5000, 1))
    assert (field.added(many) == 5000 * values.astype(object) % field.PRIME).all()


def folded(rows, given_for_them, seed=b"weights"):
    return receipts.fold(
        LAYOUT, seed, rows.sum(axis=0), (rows >> 32).sum(axis=0), field.added(given_for_them)
    )


def checked(named, folds):
    check = receipts.FoldCheck(named, np.array(folds), KEY, b"weights", LAYOUT, seals_of)
    assert sum(check.to_add) == len(named)
    return check


@pytest.mark.parametrize("pads_at_once", [1, 3 * 12, 1000])
def test_folds_show_any_false_number_in_a_receipt_and_whose_it_is(monkeypatch, pads_at_once):
    monkeypatch.setattr(receipts, "_PADS_AT_ONCE", pads_at_once)
    hosts, rows = (1, 4, 6), ROWS[:, :COLUMNS]
    named = np.concatenate([receipts.names(host, Fact.MASS, [0, 7]) for host in hosts])
    errors = np.eye(receipts.width(LAYOUT), dtype=np.int64)
    for error in (0 * errors[0], *errors, *errors << 60, *errors << 63, errors[0] - errors[1]):
        each = [given(host, Fact.MASS, [0, 7]) + np.outer([host == 4, 0], error) for host in hosts]
        together = checked(named, [folded(np.tile(rows, (3, 1)), np.concatenate(each))])
        by_host = checked(named, [folded(rows, own) for own in each])
        assert (together.passes, by_host.hosts_at_fault) == ((False, [4]) if error.any() else (True, []))


def test_a_fold_tells_the_auditor_nothing_of_the_rows():
    """With no blinds but the first two, one row gives halves that are all over the field."""
    rows, folds = ROWS[:1, :COLUMNS], []
    for secret, place in itertools.product(range(250), (0, 1)):
        own = given(1, Fact.MASS, [place], rows, secret=secret.to_bytes(2))
        own[0, -12:].reshape(2, 6)[:, 2:] = 0
        folds.append(folded(rows, own)[:4])
    assert len(np.unique(folds)) == 4 * 500
    assert all(np.histogram(each, 4, (0, field.PRIME))[0].min() > 90 for each in np.array(folds).T)


def test_a_row_gets_the_same_receipt_however_it_is_asked_for():
    """Two pairs of blinds under one pad would show the key."""
    assert (given(1, Fact.MASS, [7], ROWS[1:]) == given(1, Fact.MASS, [0, 7])[1:]).all()


def test_a_row_cannot_be_named_twice():
    assert receipts.unpack_names(receipts.pack_names(receipts.names(1, Fact.MASS, [4, 7, 4]))) is None


def test_each_rows_hidden_canary_has_a_pad_of_its_own_and_its_checksum_still_holds():
    pads = []
    for host in (1, 2):
        for kind in range(receipts.REPAIRED + 1):
            added = receipts.Receipts(seals_of(host), host, LAYOUT, b"").padded(kind, [0, 7], ROWS) - ROWS
            assert np.flatnonzero(added.any(axis=0)).tolist() == [LAYOUT.hidden, LAYOUT.checksum]
            assert not mismatches(added[:, :-1]).any()
            counted = receipts.as_counted(kind, added)[:, LAYOUT.hidden]
            assert counted.sum() == receipts.hiding(receipts.names(host, kind, [0, 7]), seals_of)
            pads += counted.tolist()
    assert len(set(pads)) == len(pads)
