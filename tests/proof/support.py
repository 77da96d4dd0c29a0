"""Members, bids, and a prover that will say anything, in Python's integers."""

import hashlib
import math
import random
from dataclasses import asdict

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from hushgrid.proof import (
    UNITS_PER_KW,
    Context,
    Member,
    Row,
    curve,
    key_of,
    prove,
    reference,
    transcript,
    verify,
    verify_all,
)
from hushgrid.proof.curve import Q, generator
from hushgrid.proof.keys import key_pair

P = 2**255 - 19
LANES = 1, 4, 8
"""A processor that lacks the wider ones runs a narrower one in their place."""
FRESH = bytes(range(32))
IDENTITY = (0).to_bytes(32, "little") + (1).to_bytes(32, "little")


def context_of(probes):
    return Context(b"interval 7, pass 0", tuple(50.0 + k for k in range(probes)), b"token", b"cell 0, plan 0")


def secret_of(number):
    return hashlib.sha256(b"secret %d" % number).digest()


def exchange_public(secret):
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def member_of(number, rating_kw=100.0):
    return Member.of(number, key_of(exchange_public(secret_of(number))), {number: rating_kw})


def falling_kw(probes, seed=0, rating_kw=100.0):
    return -np.sort(np.random.default_rng(seed).uniform(-rating_kw, rating_kw, probes))


def proved_by(context, member, bid_kw=None):
    bid_kw = falling_kw(context.probes, member.number, member.rating_kw) if bid_kw is None else bid_kw
    return prove(context, member, secret_of(member.number), bid_kw, FRESH)


def level_row(probes, units):
    return Row(units.to_bytes(16, "little", signed=True) * probes + bytes(32))


def in_kw(cells):
    return np.array([cell / UNITS_PER_KW for cell in cells])


def passes(context, member, proof):
    """Returns the verdict, on which both verifiers must agree."""
    is_true = not verify(context, [(member, proof)]).false
    assert (verify_all(context, [(member, proof)]) is not None) == is_true
    assert reference.holds(proof, **asdict(context), **asdict(member)) == is_true
    return is_true


def written(point):
    x, y, z = point
    return b"".join((v * pow(z, -1, P) % P).to_bytes(32, "little") for v in (x, y))


def small_points():
    """Returns all eight points of small order."""
    points = (reference.point_with(y, 0) for y in range(2, 99))
    small = (reference.combination([(Q, point)]) for point in points if point)
    eight = next(point for point in small if written(reference.combination([(4, point)])) != IDENTITY)
    return [written(reference.combination([(k, eight)])) for k in range(8)]


def greedy_roots(left, count=9):
    roots = []
    for _ in range(count):
        roots.append(math.isqrt(left))
        left -= roots[-1] ** 2
    return roots


def challenges(context, member, proof):
    """Returns g, the roots that each trial picks, e and f. Each needs only the parts that come before it."""
    roots = context.probes + 9
    first = transcript.after_commitment(context, member, proof[:64])
    second = transcript.after_t1(first, proof[64:128])
    bits = transcript.picks_from(second, roots)
    picks = [[j for j in range(roots) if bits[j // 8 * 80 + t] >> j % 8 & 1] for t in range(80)]
    return (
        int.from_bytes(first[:31], "little"),
        picks,
        *curve.numbers_in(transcript.e_and_f(second, proof[128:752]), 10),
    )


def forged(
    context,
    member,
    roots,
    *,
    secret=None,
    key=None,
    in_c=(),
    in_t1=(),
    in_t0=(),
    write=lambda at, point: point,
    seed=0,
):
    """Follows the protocol for any roots modulo q, and adds any points. True roots give a true proof."""
    draw = random.Random(seed)
    if key is None:
        key = int.from_bytes(key_pair(secret or secret_of(member.number)).private, "little")
    alpha, beta = [draw.getrandbits(127) for _ in roots], [draw.getrandbits(55) for _ in range(80)]
    rho, rho1, rho0 = (draw.randrange(Q) for _ in range(3))

    def total(at, extra, on_f, on_h=(), on_j=(), on_u=0, on_b=0):
        terms = [("U", on_u), ("B", on_b)]
        for letter, factors in ("F", on_f[: context.probes]), ("H", on_h), ("J", on_j):
            terms += [(f"{letter}{index}", factor) for index, factor in enumerate(factors)]
        points = b"".join([*(generator(name) for name, _ in terms), *extra])
        return write(at, curve.public_sum(points, [*(factor for _, factor in terms), *(1 for _ in extra)]))

    def cut(numbers, size):
        return b"".join((number % Q % 256**size).to_bytes(size, "little") for number in numbers)

    cross, squares = [2 * x * a for x, a in zip(alpha, roots, strict=True)], [x * x for x in alpha]
    proof = total(0, in_c, [roots[0] ** 2 - member.rating, *(a * a for a in roots[1:])], on_b=rho)
    g = challenges(context, member, proof)[0]
    proof += total(1, in_t1, cross, roots, beta, g * sum(cross), rho1)
    picks = challenges(context, member, proof)[1]
    proof += total(
        2, in_t0, squares, alpha, [-sum(alpha[j] for j in some) for some in picks], g * sum(squares), rho0
    )
    proof += cut([b + sum(roots[j] for j in some) for b, some in zip(beta, picks, strict=True)], 7)
    e, f = challenges(context, member, proof)[2:]
    answers = [x + e * a for x, a in zip(alpha, roots, strict=True)]
    return proof + cut([rho0 + e * rho1 + e * e * rho + f * key], 32) + cut(answers, 16)
