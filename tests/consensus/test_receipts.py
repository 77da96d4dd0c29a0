"""Receipts add up as their rows do, and give the operator no way to make another."""

import numpy as np

from hushgrid.consensus import receipts
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import Seals

KEY, SEALED, COLUMNS = receipts.draw_key(b"secret", b"digest"), 3, 4
ROWS = np.random.default_rng(0).integers(-(2**62), 2**62, (2, COLUMNS + 2))


def seals_of(host):
    return Seals(bytes([host]), b"digest")


def given(host, kind, positions, rows=ROWS, altered_by=0):
    seal = seals_of(host).of(np.array([host], np.int32), range(SEALED, SEALED + 1))[0]
    hidden = int(receipts.under_seals(KEY, seal)[0]) + altered_by
    return receipts.Receipts(seals_of(host), host, SEALED, COLUMNS).of(hidden, kind, positions, rows)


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
    assert receipts.bear_out(total[columns].tobytes(), correction, columns, named, KEY, seals_of)
    for bit in range(64):
        other = correction ^ np.left_shift(np.array([0, 1]), bit)
        assert not receipts.bear_out(total[columns].tobytes(), other, columns, named, KEY, seals_of)


def test_no_pad_is_used_twice_even_under_a_key_that_the_operator_has_altered():
    zeros = np.zeros_like(ROWS)
    occasions = [
        (host, kind, by) for host in (1, 2) for kind in range(receipts.REPAIRED + 1) for by in (0, 1, 2)
    ]
    pads = np.array([given(host, kind, [0, 2**31 - 1], zeros, by) for host, kind, by in occasions])
    assert len(np.unique(pads)) == pads.size


def test_a_row_cannot_be_named_twice():
    assert receipts.unpack_names(receipts.pack_names(receipts.names(1, Fact.MASS, [4, 7, 4]))) is None
