"""The proof that an input is within its rating: whom it passes, and that it shows nothing."""

import math

import numpy as np
import pytest

from hushgrid.consensus.proof import DRAWS, TRIALS, Challenge, Prover, Shared, hash_of, in_range, pieces
from hushgrid.market.units import UNITS_PER_KW

RATING, PROBES = 100 * UNITS_PER_KW, np.arange(100.0)
TRUE_BIDS = {
    "draws all": np.full(100, RATING),
    "gives all": np.full(100, -RATING),
    "one step": np.where(PROBES < 37, RATING, -RATING),
    "a slope": np.linspace(RATING, -RATING, 100).astype(np.int64),
    "nothing": np.zeros(100, np.int64),
}


def proved(bid, number, probes=PROBES):
    challenge = Challenge(b"%d" % number, probes)
    prover = Prover(b"%d" % number + bid.tobytes(), bid, RATING, Shared(0 * bid, b""), [], [])
    return prover, challenge, prover.prove(challenge)


def shown(bid, number, probes=PROBES):
    """By trial: what somebody sees who knows all the pads, and whether the opened one has the lesser hash."""
    prover, challenge, proof = proved(bid, number, probes)
    assert proof.commitment(challenge, RATING) == prover.commitment
    hidden = pieces(proof.salts)[1::2]
    is_first = [max(prover._hashes[2 * each : 2 * each + 2]) == hidden[each] for each in range(DRAWS)]
    noise = (proof.committed - prover.seal.pad)[challenge.in_trial]
    return noise + challenge.centred(bid, RATING), np.array(is_first)[challenge.in_trial]


@pytest.mark.parametrize("order", ["rising", "shuffled by the operator"])
@pytest.mark.parametrize("bid", TRUE_BIDS)
def test_every_true_bid_passes_every_trial_and_shows_the_same(bid, order):
    places = np.arange(100) if order == "rising" else np.random.default_rng(1).permutation(100)
    proofs = [shown(TRUE_BIDS[bid][places], number, PROBES[places]) for number in range(400)]
    values, is_first = (np.concatenate(each) for each in zip(*proofs, strict=True))
    assert in_range(values, RATING).all()
    assert is_first.mean() == pytest.approx(1 / 2, abs=0.006)
    counts = np.bincount((values + RATING) * 14 // (2 * RATING + 1))
    assert counts == pytest.approx([len(values) / 14] * 14, rel=0.07)


def test_a_draw_that_is_opened_in_full_serves_no_trial():
    """Its noise would show that trial's sum."""
    prover, challenge, proof = proved(TRUE_BIDS["a slope"], 0)
    salts_given = np.isin(prover._salts, pieces(proof.salts)).reshape(DRAWS, 2).sum(axis=1)
    assert (salts_given == 2 - challenge.in_trial).all() and challenge.in_trial.sum() == TRIALS
    assert (prover.seal.answer(challenge) == prover.seal.pad[challenge.in_trial]).all()


def test_nobody_can_foresee_which_draws_are_opened_in_full():
    used = np.mean([Challenge(b"%d" % number, PROBES).in_trial for number in range(400)], axis=0)
    assert used == pytest.approx(1 / 2, abs=0.12)


def test_a_bid_beyond_its_rating_shows_nothing_more():
    proof = proved(np.full(100, 3 * RATING), 0)[2]
    assert not proof.committed.any() and not any(proof.salts)


@pytest.mark.parametrize("size", [6 * RATING, 15 * RATING, 5 * 10**6 * UNITS_PER_KW, -(2**63)])
@pytest.mark.parametrize("where", [slice(None), slice(0, 37), slice(37, None), slice(37, 38), slice(99, 100)])
def test_no_noise_that_a_liar_may_choose_passes_much_over_half_of_the_trials(where, size):
    lie = np.zeros(100, np.int64)
    lie[where] = size
    sums = np.concatenate([Challenge(b"%d" % number, PROBES).centred(lie, RATING) for number in range(40)])
    reach = 2 * (2 * RATING + 1)
    assert max(((sums - each).view(np.uint64) < reach).mean() for each in np.unique(sums)) < 0.53


def test_chance_does_not_pass_a_large_lie_however_many_of_its_pairs_are_false():
    """Each false pair must fall to a trial. The lie passes any other as often as the test above allows."""
    for false in range(TRIALS + 1):
        assert math.comb(TRIALS, false) / math.comb(DRAWS, false) * 0.53 ** (TRIALS - false) < 1e-11


def test_an_edges_answer_does_not_confirm_a_guess_at_its_row():
    """Or whoever knew a home's seals and other edges could try one bid after another."""
    row, challenge = TRUE_BIDS["a slope"], Challenge(b"seed", PROBES)
    answers = (Shared.of_edge(key, row, hash_of(b"seed")).answer(challenge) for key in (b"its key", b""))
    assert not np.equal(*answers).any()


def test_no_pad_serves_two_challenges():
    """Or an operator that showed an edge's two ends different ones could test guesses at its row."""
    pads = (Shared.of_edge(b"its key", TRUE_BIDS["a slope"], hash_of(seed)).pad for seed in (b"one", b"two"))
    assert not np.equal(*pads).any()


@pytest.mark.xfail(strict=True, reason="N410: each of a large group can risk one false pair")
def test_a_group_with_a_member_for_each_draw_cannot_carry_a_lie_between_them():
    """Those whose draw is opened in full fall silent. Each of the others takes the lie in its own trial."""
    lie, bid, passed = 50_000 * RATING, TRUE_BIDS["nothing"], []
    for trial in range(TRIALS):
        prover, challenge, _ = proved(bid, 0)
        draw, pairs = np.flatnonzero(challenge.in_trial)[trial], prover._committed.copy()
        pairs[2 * draw + 1] = prover.seal.pad[draw] - lie
        prover._commit(pairs)
        sums = challenge.centred(bid, RATING) + lie * (np.arange(TRIALS) == trial)
        proof = prover._open(challenge, sums + prover._noise[challenge.in_trial] > RATING)
        is_in_range = in_range((proof.committed - prover.seal.pad)[challenge.in_trial] + sums, RATING).all()
        passed.append(is_in_range and proof.commitment(challenge, RATING) == prover.commitment)
    assert not all(passed)
