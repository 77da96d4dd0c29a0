"""The native module on hostile lengths and bytes. tools/proof-check runs more, under sanitizers."""

import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from hushgrid.proof import MAX_PROBES, commit, curve, reference, verify
from hushgrid.proof.curve import Q, generator, native
from tests.proof.support import (
    context_of,
    forged,
    greedy_roots,
    member_of,
    passes,
    proved_by,
    small_points,
    written,
)

SEEDS = range(int(os.environ.get("PROOF_FUZZ_ROUNDS", "3")))
SMALL_POINTS = small_points()


def odd_bytes(draw, size):
    """Returns random bytes, or long runs of those that make carries."""
    kinds = [
        draw.randbytes(size),
        b"\xff" * size,
        bytes(size),
        bytes(draw.choices(b"\0\x7f\x80\xff", k=size)),
    ]
    return draw.choice(kinds)


def odd_point(draw):
    """Returns a point of large order whose y is near a limb's edge or near p."""
    while True:
        y = (
            draw.choice([1, -1]) * 2 ** draw.choice([0, 51, 102, 153, 204]) + draw.randrange(99)
        ) % reference.P
        if (point := reference.point_with(y, draw.randrange(2))) and not reference.has_small_order(point):
            return written(point)


def number(data):
    return int.from_bytes(data, "little")


def odd_claim(draw, roots):
    tau = draw.choice([0, Q - 1, draw.randrange(Q)]).to_bytes(32, "little")
    points = b"".join(odd_point(draw) for _ in range(3))
    proof = points + odd_bytes(draw, 560) + tau + odd_bytes(draw, 16 * roots)
    entry = odd_point(draw) + (number(odd_bytes(draw, 8)) >> 1).to_bytes(8, "little") + bytes(48)
    challenges = (odd_bytes(draw, size) for size in (31, (roots + 7) // 8 * 80, 20))
    return entry, proof, *challenges, number(odd_bytes(draw, 8))


def expected_residue(probes, each, claims):
    """Works out the weighted equations' factors in Python's integers."""
    own, on = [], dict.fromkeys(["F0", "U", "B"], 0)
    for entry, proof, g, picks, e_and_f, weight in claims:
        e, f = curve.numbers_in(e_and_f, 10)
        rating, z = number(entry[64:72]), curve.numbers_in(proof[784:], 16)
        points = proof[:64], proof[64:128], proof[128:192], entry[:64]
        own += zip(points, [weight * factor for factor in (e * e, e, 1, f)], strict=True)
        right = [("F0", -e * e * rating), ("B", number(proof[752:784]))]
        right += [("U", number(g) * (sum(v * v for v in z) - 2 * rating * e * e))]
        right += [(f"F{j // each}", v * v) for j, v in enumerate(z[: probes * each])]
        right += [(f"H{j}", v) for j, v in enumerate(z)]
        for t, s in enumerate(curve.numbers_in(proof[192:752], 7)):
            right += [
                (f"J{t}", e * s - sum(v for j, v in enumerate(z) if picks[j // 8 * 80 + t] >> j % 8 & 1))
            ]
        for name, factor in right:
            on[name] = on.get(name, 0) - weight * factor
    points, factors = zip(*own, *((generator(name), factor) for name, factor in on.items()), strict=True)
    return native.secret_sum(b"".join(map(native.tabulate, points)), curve.scalars(factors))


def check_residue(probes, each, claims):
    expected = expected_residue(probes, each, claims), bytes(len(claims))
    for portable in True, False:
        assert native.residue(curve.shape(probes, each), tuple(claims), portable) == expected


@pytest.mark.parametrize("seed", SEEDS)
def test_the_residue_of_extreme_numbers_is_exact_on_both_paths(seed):
    draw = random.Random(seed)
    for count in 1, 2, draw.randrange(3, 30):
        probes, each = draw.randrange(1, 40), draw.choice([1, 2])
        check_residue(probes, each, [odd_claim(draw, probes * each + 9) for _ in range(count)])


def test_no_sum_overflows_when_the_longest_proof_is_all_ones():
    roots, point = 2 * MAX_PROBES + 9, generator("U")
    entry = point + (2**63 - 1).to_bytes(8, "little") + bytes(48)
    proof = point * 3 + b"\xff" * 560 + (Q - 1).to_bytes(32, "little") + b"\xff" * 16 * roots
    challenges = (b"\xff" * size for size in (31, (roots + 7) // 8 * 80, 20))
    check_residue(MAX_PROBES, 2, [(entry, proof, *challenges, 2**64 - 1)])


@pytest.mark.parametrize("seed", SEEDS)
def test_both_verifiers_agree_on_odd_true_proofs_and_on_their_mutants(seed, either_path):
    draw = random.Random(seed)
    context = context_of(draw.randrange(1, 10))
    member = member_of(seed, draw.choice([0.0, 7.4, 127.999]))
    roots = [draw.choice([1, -1]) * root for root in greedy_roots(2 * member.rating, context.probes + 9)]
    draw.shuffle(roots)
    extra = {place: [draw.choice(SMALL_POINTS)] for place in ("in_c", "in_t1", "in_t0")}
    proof = forged(context, member, roots, seed=seed, **extra)
    assert passes(context, member, proof)

    at, size = draw.choice([(0, 64), (64, 64), (128, 64), (192, 7), (752, 32), (len(proof) - 16, 16)])
    pieces = odd_bytes(draw, size), odd_bytes(draw, draw.randrange(99)), draw.choice(SMALL_POINTS)
    for piece in *pieces, odd_point(draw):
        mutant = proof[:at] + piece + proof[at + size :]
        assert passes(context, member, mutant) == (mutant == proof)


def spoilt(draw, value):
    """Returns the argument, with some of its parts of another size, content or type."""
    if draw.random() < 0.02:
        return draw.choice([None, (), [b""], "text", bytearray(64), -1, 2**64, 1.5])
    if isinstance(value, tuple):
        return tuple(spoilt(draw, part) for part in value)
    if draw.random() < 0.75:
        return value
    if isinstance(value, bytes):
        size = len(value) + draw.choice([0, 0, 0, 1, -1, 16, -64, len(value), -len(value)])
        return draw.choice([draw.randbytes(max(size, 0)), b"\xff" * size, (value * 2)[:size]])
    return draw.choice([0, -1, 1, 2, 3, value + 1, value + 2**16, 2**31 - 1, -(2**31), 2**63 - 1, 2**64 - 1])


@pytest.mark.parametrize("seed", SEEDS)
def test_any_call_returns_or_raises(seed):
    draw = random.Random(seed)
    shape, point, row = curve.shape(3, 2), generator("B"), bytes(80)
    witness = shape, bytes(4 * 15), bytes(16 * 15 + 560 + 192)
    calls = [
        (native.point_kind, point),
        (lambda encoded: native.decompress(encoded, 3), bytes(32)),
        (native.tabulate, point),
        (native.add_points, point * 2, point),
        (native.public_sum, point * 3, draw.randbytes(96), False),
        (native.secret_sum, curve.table("B"), bytes(32)),
        (native.key_pair, curve.table("B"), bytes(32)),
        (native.key_of, bytes([9]) + bytes(31)),
        (native.add_rows, 3, (row, row), 1),
        (native.weigh_rows, 3, (row, row), bytes(16)),
        (native.draw_row, 3, bytes(112), 100),
        (native.commit_row, shape, row),
        (native.round_bid, shape, 1, bytes(24)),
        (native.input_row, witness, 1, 1),
        (native.commitment, witness, 1),
        (native.t1, witness, bytes(31)),
        (native.t0_and_sums, witness, bytes(31), bytes(160)),
        (native.answers, witness, bytes(20), bytes(32)),
        (native.residue, shape, (odd_claim(draw, 15), odd_claim(draw, 15)), False),
    ]
    for function, *arguments in calls:
        before = function(*arguments)
        for _ in range(100):
            with contextlib.suppress(ValueError, TypeError, OverflowError):
                function(*(spoilt(draw, argument) for argument in arguments))
        assert function(*arguments) == before


def test_threads_get_the_same_answers_while_the_tables_are_thrown_away():
    def work(probes):
        context, member = context_of(probes), member_of(probes)
        proved = proved_by(context, member)
        curve.shape.cache_clear()
        verdict = verify(context, [(member, proved.proof), (member_of(0), proved.proof)])
        assert verdict == ({probes: commit(proved.input)}, [0])
        return proved

    ladders = [*range(1, 9)] * len(SEEDS)
    with ThreadPoolExecutor(3) as pool:
        assert [*pool.map(work, ladders)] == [*map(work, ladders)]
