"""The proof that an input is within its rating: whom it passes, and that it shows nothing."""

import math

import numpy as np
import pytest

from hushgrid.consensus.proof import (
    FEWEST_OPENED,
    NOISE_RATINGS,
    TRIALS,
    Challenge,
    Prover,
    Shared,
    hash_of,
)
from hushgrid.market.units import UNITS_PER_KW

RATING, PROBES = 100 * UNITS_PER_KW, np.arange(100.0)
TRUE_BIDS = {
    "draws all": np.full(100, RATING),
    "gives all": np.full(100, -RATING),
    "one step": np.where(PROBES < 37, RATING, -RATING),
    "a slope": np.linspace(RATING, -RATING, 100).astype(np.int64),
    "nothing": np.zeros(100, np.int64),
}


def shown(bid, number, probes=PROBES):
    """By trial: what somebody sees who knows all the pads, and whether it is opened."""
    nothing, challenge = Shared(0 * bid, b""), Challenge(b"%d" % number, probes)
    proof = Prover(b"%d" % number + bid.tobytes(), bid, RATING, nothing, [], []).prove(challenge)
    return proof.committed - nothing.pad + challenge.centred(bid, RATING), proof.opened


def chance(opened, each):
    return sum(math.comb(TRIALS, n) * each**n * (1 - each) ** (TRIALS - n) for n in opened)


def test_chance_neither_accuses_a_true_bid_nor_passes_a_large_lie():
    assert chance(range(FEWEST_OPENED), 1 - 1 / NOISE_RATINGS) < 1e-11
    assert chance(range(FEWEST_OPENED, TRIALS + 1), 1 / 2) < 1e-11


@pytest.mark.parametrize("order", ["rising", "shuffled by the operator"])
@pytest.mark.parametrize("bid", TRUE_BIDS)
def test_every_true_bid_shows_the_same(bid, order):
    places = np.arange(100) if order == "rising" else np.random.default_rng(1).permutation(100)
    proofs = [shown(TRUE_BIDS[bid][places], number, PROBES[places]) for number in range(200)]
    values, opened = (np.concatenate(each) for each in zip(*proofs, strict=True))
    assert opened.mean() == pytest.approx(1 - 1 / NOISE_RATINGS, abs=0.006)
    counts = np.bincount(values[opened] // RATING + NOISE_RATINGS - 1)
    assert counts == pytest.approx([opened.sum() / 14] * 14, rel=0.07)


def test_a_bid_beyond_its_rating_shows_nothing_more():
    assert not shown(np.full(100, 3 * RATING), 0)[1].any()


@pytest.mark.parametrize("size", [15 * RATING, 5 * 10**6 * UNITS_PER_KW, -(2**63)])
@pytest.mark.parametrize("where", [slice(None), slice(0, 37), slice(37, None), slice(37, 38), slice(99, 100)])
def test_no_noise_that_a_liar_may_choose_opens_much_over_half_of_the_trials(where, size):
    lie = np.zeros(100, np.int64)
    lie[where] = size
    sums = np.concatenate([Challenge(b"%d" % number, PROBES).centred(lie, RATING) for number in range(20)])
    most = (NOISE_RATINGS - 1) * RATING
    assert max(((sums - each).view(np.uint64) < 2 * most).mean() for each in np.unique(sums)) < 0.53


def test_an_edges_answer_does_not_confirm_a_guess_at_its_row():
    """Or whoever knew a home's seals and other edges could try one bid after another."""
    row, challenge = TRUE_BIDS["a slope"], Challenge(b"seed", PROBES)
    answers = (Shared.of_edge(key, row, hash_of(b"seed")).answer(challenge) for key in (b"its key", b""))
    assert not np.equal(*answers).any()


def test_no_pad_serves_two_challenges():
    """Or an operator that showed an edge's two ends different ones could test guesses at its row."""
    pads = (Shared.of_edge(b"its key", TRUE_BIDS["a slope"], hash_of(seed)).pad for seed in (b"one", b"two"))
    assert not np.equal(*pads).any()
