"""Both verifiers refuse each kind of false proof, and a batch names exactly the false ones."""

import math
import random
from dataclasses import replace

import pytest

from hushgrid.proof import UNITS_PER_KW, commit, curve, sum_of_inputs, verifier, verify, verify_all
from hushgrid.proof.curve import Q, generator, native
from hushgrid.system.errors import Rejected
from tests.proof.support import (
    IDENTITY,
    P,
    challenges,
    context_of,
    forged,
    greedy_roots,
    level_row,
    member_of,
    passes,
    proved_by,
    secret_of,
    small_points,
)

PROBES = 6
CONTEXT = context_of(PROBES)
HOME = member_of(1)
R = HOME.rating
ROOT_OF_MINUS_ONE = pow(2, (Q - 1) // 4, Q)

pytestmark = pytest.mark.usefixtures("either_path")


def with_spares(falls, whole=2 * R):
    falls = [*falls, *[0] * (PROBES - len(falls))]
    return falls + greedy_roots((whole - sum(a * a for a in falls)) % Q)


AT_THE_RATING = with_spares([])
AT_MINUS_THE_RATING = with_spares(greedy_roots(2 * R, PROBES))
SLOPING = with_spares([2**31, 5, 0, 2**30, 77, 2**29])


def is_accepted(roots, member=HOME, **options):
    return passes(CONTEXT, member, forged(CONTEXT, member, roots, **options))


def level(units):
    return [commit(level_row(PROBES, units)).data]


def with_tau_plus(proof, more):
    return (
        proof[:752] + (int.from_bytes(proof[752:784], "little") + more).to_bytes(32, "little") + proof[784:]
    )


@pytest.fixture(scope="module")
def batch():
    members = [member_of(number, 1e6 if number % 10 == 3 else 100.0) for number in range(40)]
    return [(member, proved_by(CONTEXT, member).proof) for member in members]


@pytest.mark.parametrize("roots", [AT_THE_RATING, AT_MINUS_THE_RATING, SLOPING])
def test_the_forger_passes_when_it_tells_the_truth(roots):
    assert is_accepted(roots)


@pytest.mark.parametrize("excess", [R // 100, 1], ids=["1.01 times", "one unit"])
def test_a_bid_beyond_its_rating_is_refused(excess):
    assert not is_accepted(AT_THE_RATING, in_c=level(excess))
    assert not is_accepted(AT_MINUS_THE_RATING, in_c=level(-excess))
    falls_too_far = with_spares(greedy_roots(2 * R + excess, PROBES), 2 * R + excess)
    assert not is_accepted(falls_too_far)
    for sign in 1, -1:
        assert not is_accepted(falls_too_far, in_c=[curve.public_sum(generator("U"), [sign * excess])])


@pytest.mark.parametrize("rating_kw", [100.0, 1e6])
@pytest.mark.parametrize("sign", [1, -1])
def test_the_real_prover_given_1_01_times_the_rating_is_refused(rating_kw, sign):
    listed, claimed = member_of(1, rating_kw), member_of(1, 1.01 * rating_kw)
    proof = proved_by(CONTEXT, claimed, [sign * claimed.rating_kw] * PROBES).proof
    assert passes(CONTEXT, claimed, proof)
    assert not passes(CONTEXT, listed, proof)


@pytest.mark.parametrize("falls", [[], [math.isqrt(R), 0]], ids=["1.01 times the rating", "a rise within it"])
def test_an_imaginary_root_is_refused(falls):
    assert not is_accepted(with_spares([*falls, ROOT_OF_MINUS_ONE * math.isqrt(R // 100)]))


@pytest.mark.parametrize("root", [2**32, 2**40, -(2**32)])
def test_a_fall_that_vanishes_modulo_a_machine_word_is_refused(root):
    assert not is_accepted([root, *AT_THE_RATING[1:]])


def test_huge_roots_whose_squares_cancel_modulo_the_order_are_refused():
    """The bid would fall by 5 MW and then rise again."""
    root = math.isqrt(5000 * UNITS_PER_KW)
    assert not is_accepted(with_spares([root, ROOT_OF_MINUS_ONE * root]))


def test_fractions_for_roots_are_refused_even_when_the_challenge_makes_them_whole():
    """Only the trials stop this. Without them, fractions from a few members could add up to anything."""
    proofs = (forged(CONTEXT, HOME, with_spares([pow(2, -1, Q)] * 4), seed=seed) for seed in range(64))
    assert not passes(
        CONTEXT, HOME, next(each for each in proofs if challenges(CONTEXT, HOME, each)[2] % 2 == 0)
    )


@pytest.mark.parametrize("name", ["F3", "F6", "H3", "H10", "J0", "U"])
def test_a_part_on_another_generator_is_refused_in_the_commitment_and_in_the_key(name):
    assert not is_accepted(SLOPING, in_c=[generator(name)])
    assert not is_accepted(SLOPING, replace(HOME, key=native.add_points(HOME.key + generator(name), b"")))


def test_nobody_can_prove_in_anothers_name():
    assert not is_accepted(SLOPING, secret=secret_of(2))


@pytest.mark.parametrize(
    "change",
    [
        {"announcement": b"pass 1"},
        {"token": b"old"},
        {"preparation": b"plan 1"},
        {"prices": tuple(range(PROBES))},
    ],
)
def test_a_proof_holds_in_no_other_context(change):
    assert not passes(replace(CONTEXT, **change), HOME, proved_by(CONTEXT, HOME).proof)


@pytest.mark.parametrize(
    "change", [{"number": 2}, {"agents": (1, 2)}, {"agents": (2,)}, {"rating_kw": 200.0}]
)
def test_a_proof_holds_for_no_other_member_or_list_of_agents(change):
    assert not passes(CONTEXT, replace(HOME, **change), proved_by(CONTEXT, HOME).proof)


def test_a_generator_cannot_pass_for_one_twice_as_large():
    small, large = member_of(1, 1e6), member_of(1, 2e6)
    assert small.rating == large.rating
    assert not passes(CONTEXT, large, proved_by(CONTEXT, small).proof)


def test_any_damaged_byte_is_refused():
    proof, draw = proved_by(CONTEXT, HOME).proof, random.Random(1)
    for at in range(len(proof)):
        damaged = proof[:at] + bytes([proof[at] ^ 1 << draw.randrange(8)]) + proof[at + 1 :]
        assert verify_all(CONTEXT, [(HOME, damaged)]) is None
    for damaged in b"", proof[:-1], proof + b"\0", bytes(len(proof)), b"\xff" * len(proof):
        assert not passes(CONTEXT, HOME, damaged)


def test_a_second_encoding_of_a_true_proof_is_refused():
    assert not passes(CONTEXT, HOME, with_tau_plus(proved_by(CONTEXT, HOME).proof, Q))


@pytest.mark.parametrize("place", range(3), ids=["C", "T1", "T0"])
@pytest.mark.parametrize("plus", [0, P, 2**255, P << 256, 2**511])
def test_a_point_with_a_coordinate_of_p_or_more_is_refused_though_the_hashes_cover_it(place, plus):
    def write(at, point):
        return (int.from_bytes(point, "little") + plus * (at == place)).to_bytes(64, "little")

    assert is_accepted(SLOPING, write=write) == (plus == 0)


def test_a_key_that_anybody_could_sign_for_is_refused():
    for key in [*small_points(), bytes(64), b"\xff" * 64]:
        assert not is_accepted(SLOPING, replace(HOME, key=key), key=0)
    assert is_accepted(SLOPING, replace(HOME, key=generator("B")), key=1)


@pytest.mark.slow
def test_a_point_of_small_order_changes_no_verdict_and_no_total():
    plain = verify(CONTEXT, [(HOME, forged(CONTEXT, HOME, SLOPING))]).inputs[1]
    for point in small_points():
        proof = forged(CONTEXT, HOME, SLOPING, in_c=[point], in_t1=[point], in_t0=[point])
        assert passes(CONTEXT, HOME, proof)
        assert (proof[:64] == plain.data) == (point == IDENTITY)
        assert verify(CONTEXT, [(HOME, proof)]).inputs[1] == plain
        assert not is_accepted(SLOPING, in_c=[point, *level(5000 * UNITS_PER_KW)])


@pytest.mark.parametrize("liars", [[], [0], [39], [3], [4, 5, 6, 7], [2, 13, 22, 23], range(40)], ids=str)
def test_the_false_proofs_of_a_batch_are_named_and_the_rest_pass(batch, liars):
    spoil = [
        lambda proof: with_tau_plus(proof, 1),
        lambda proof: proof[:-1],
        lambda proof: bytes(64) + proof[64:],
    ]
    given = [(m, spoil[m.number % 3](proof) if m.number in liars else proof) for m, proof in batch]
    random.Random(1).shuffle(given)
    verdict = verify(CONTEXT, given)
    assert verdict.false == [*liars]
    assert verdict.inputs.keys() == {*range(40)} - {*liars}
    assert verify_all(CONTEXT, given) == (None if liars else verdict.inputs)


def test_two_false_proofs_that_cancel_are_both_named(batch, monkeypatch):
    given = [(member, with_tau_plus(proof, by)) for (member, proof), by in zip(batch, (1, -1), strict=False)]
    assert verify(CONTEXT, given).false == [0, 1]
    # The control: under weights that they could foresee, they pass.
    monkeypatch.setattr(verifier.secrets, "token_bytes", lambda size: b"\1" * size)
    assert verify(CONTEXT, given).false == []


def test_members_whose_excesses_cancel_and_one_that_adds_anothers_commitment_are_named(batch):
    lies = {50: level(R), 51: level(-3 * R), 52: level(2 * R), 53: [batch[0][1][:64]]}
    given = [
        (member_of(n), forged(CONTEXT, member_of(n), AT_THE_RATING, in_c=lie)) for n, lie in lies.items()
    ]
    assert verify(CONTEXT, [*batch, *given]).false == [*lies]
    assert verify_all(CONTEXT, given[:3]) is None


@pytest.mark.parametrize("check", [lambda *given: verify(*given).inputs, verify_all])
def test_a_buffer_that_changes_during_the_check_gives_the_commitment_that_was_checked(check, monkeypatch):
    proved, residue = proved_by(CONTEXT, HOME), native.residue
    buffer = bytearray(proved.proof)

    def overwritten_meanwhile(*given):
        buffer[:64] = level(5000 * UNITS_PER_KW)[0]
        return residue(*given)

    monkeypatch.setattr(native, "residue", overwritten_meanwhile)
    assert check(CONTEXT, [(HOME, memoryview(buffer))]) == {1: commit(proved.input)}


def test_no_member_counts_twice_or_without_a_proof(batch):
    assert verify(CONTEXT, []) == ({}, [])
    for check in verify, verify_all:
        with pytest.raises(Rejected, match="twice"):
            check(CONTEXT, [*batch, batch[7]])
    inputs = verify_all(CONTEXT, batch)
    for members in [6, 7, 7], [7, 6, 7]:
        with pytest.raises(Rejected, match="ascending"):
            sum_of_inputs(inputs, members)
    with pytest.raises(Rejected, match="no true proof"):
        sum_of_inputs(inputs, [7, 40])
