"""Receipts add up as their rows do, and give the operator no way to make another."""

import numpy as np

from hushgrid.consensus import receipts
from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import mismatches
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import Seals

LAYOUT = Columns(probes=1, canaries=2, weight_unit=1)
KEY, SEALED, COLUMNS = receipts.draw_key(b"secret", b"digest"), LAYOUT.sealed, LAYOUT.checksum
ROWS = np.random.default_rng(0).integers(-(2**62), 2**62, (2, COLUMNS + 2))


def seals_of(host):
    return Seals(bytes([host]), b"digest")


def given(host, kind, positions, rows=ROWS, altered_by=0):
    seal = seals_of(host).of(np.array([host], np.int32), range(SEALED, SEALED + 1))[0]
    hidden = int(receipts.under_seals(KEY, seal)[0]) + altered_by
    return receipts.Receipts(seals_of(host), host, LAYOUT).of(hidden, kind, positions, rows)


def test_they_bear_out_the_sum_of_their_rows_and_no_other():
    handed_in = [
        (5, Fact.OPEN_HEARD, [9, 0], ROWS),
        (2, Fact.MASS, [0], ROWS[:1]),
        (5, Fact.MASS, [9], ROWS[:1]),
    ]
    named = np.concatenate([receipts.names(*each[:3]) for each in handed_in])
    named = receipts.unpack_names(receipts.pack_names(named))
    total, columns = sum(given(*each).sum(axis=0, dtype=np.uint32) for each in handed_in), [1, 3]
    correction = (ROWS[0] - ROWS[1])[columns]
    sums = total[columns].tobytes()
    tops = sum((receipts.as_counted(kind, rows) >> 32).sum(axis=0) for _, kind, _, rows in handed_in)[columns]
    assert receipts.bear_out(sums, tops.tobytes(), correction, columns, named, KEY, seals_of)
    for bit in range(64):
        other = correction ^ np.left_shift(np.array([0, 1]), bit)
        for claimed in (tops, tops + (other - correction >> 32)):
            assert not receipts.bear_out(sums, claimed.tobytes(), other, columns, named, KEY, seals_of)


def test_under_no_two_keys_does_the_same_guess_serve_for_any_bit():
    """With one factor for the whole number, a few guesses served all keys for its top bits."""
    changed = np.left_shift(1, np.arange(64))[:, None]
    zero = np.zeros((1, COLUMNS), np.int64)
    moves = [
        [given(1, Fact.MASS, [0], zero + each, by)[0, 0].item() for each in changed]
        - given(1, Fact.MASS, [0], zero, by)[0, :1]
        for by in range(20)
    ]
    assert all(len(set(by_key)) == 20 for by_key in (np.array(moves) % 2**32).T.tolist())


def test_halves_that_no_rows_could_have_are_refused():
    """A large enough multiple of a power of two would pass under every key."""
    named, row = receipts.names(1, Fact.MASS, [0]), ROWS[:1]
    sums, true = given(1, Fact.MASS, [0], row)[0, :1], row[0, :1]
    for guess in (sums, sums + np.uint32(1 << 31)):
        for tops in (true >> 32, (true >> 32) + -(2**63)):
            other = true + -(2**63)
            assert not receipts.bear_out(guess.tobytes(), tops.tobytes(), other, [0], named, KEY, seals_of)


def test_no_pad_is_used_twice_even_under_a_key_that_the_operator_has_altered():
    zeros = np.zeros_like(ROWS)
    occasions = [
        (host, kind, by) for host in (1, 2) for kind in range(receipts.REPAIRED + 1) for by in (0, 1, 2)
    ]
    pads = np.array([given(host, kind, [0, 2**31 - 1], zeros, by) for host, kind, by in occasions])
    assert len(np.unique(pads)) == pads.size


def test_a_row_cannot_be_named_twice():
    assert receipts.unpack_names(receipts.pack_names(receipts.names(1, Fact.MASS, [4, 7, 4]))) is None


def test_each_rows_hidden_canary_has_a_pad_of_its_own_and_its_checksum_still_holds():
    pads = []
    for host in (1, 2):
        for kind in range(receipts.REPAIRED + 1):
            added = receipts.Receipts(seals_of(host), host, LAYOUT).padded(kind, [0, 7], ROWS) - ROWS
            assert np.flatnonzero(added.any(axis=0)).tolist() == [LAYOUT.hidden, LAYOUT.checksum]
            assert not mismatches(added[:, :-1]).any()
            counted = receipts.as_counted(kind, added)[:, LAYOUT.hidden]
            assert counted.sum() == receipts.hiding(receipts.names(host, kind, [0, 7]), seals_of)
            pads += counted.tolist()
    assert len(set(pads)) == len(pads)
