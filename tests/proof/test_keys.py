"""A member's key follows from its X25519 key, and both verifiers make the same of it."""

import random

import pytest

from hushgrid.fleet.exchange import NO_KEY
from hushgrid.proof import Member, curve, key_of, prove, reference
from hushgrid.proof.curve import native
from hushgrid.proof.keys import key_pair
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.proof.support import (
    FRESH,
    IDENTITY,
    P,
    context_of,
    exchange_public,
    forged,
    greedy_roots,
    member_of,
    passes,
    secret_of,
    small_points,
)


def montgomery(point):
    y = int.from_bytes(point[32:], "little")
    return ((1 + y) * pow(1 - y, -1, P) % P).to_bytes(32, "little")


def test_the_private_key_matches_what_openssls_public_key_gives():
    for secret in [bytes(32), b"\xff" * 32, *map(secret_of, range(60))]:
        private, public = key_pair(secret)
        assert public == key_of(exchange_public(secret)) == reference.key_of(exchange_public(secret))
        assert public == curve.public_sum(curve.generator("B"), [int.from_bytes(private, "little")])


def test_both_verifiers_make_the_same_of_any_bytes():
    draw = random.Random(1)
    edges = [at + by for at in (20, P, 2**255, 2**256 - 20) for by in range(-20, 20)]
    given = [u.to_bytes(32, "little") for u in [*edges, *(draw.getrandbits(255) for _ in range(200))]]
    keys = [key_of(each) for each in given]
    assert keys == [reference.key_of(each) for each in given]
    assert 60 < sum(map(bool, keys)) < 200


def test_what_is_no_key_gives_none():
    good = exchange_public(secret_of(1))
    small = [montgomery(point) for point in small_points() if point != IDENTITY]
    on_the_twist = [u.to_bytes(32, "little") for u in (2, P - 1)]
    other_encodings = [(9 + P).to_bytes(32, "little"), good[:31] + bytes([good[31] | 128])]
    for each in [NO_KEY, b"", good[:8], good + b"\0", *small, *on_the_twist, *other_encodings]:
        assert key_of(each) is None


@pytest.mark.slow
@pytest.mark.usefixtures("either_path")
def test_a_part_of_small_order_in_an_exchange_key_changes_no_verdict():
    context, home = context_of(1), member_of(1)
    private = int.from_bytes(key_pair(secret_of(1)).private, "little")
    roots = [0, *greedy_roots(2 * home.rating)]
    for small in small_points():
        member = Member.of(1, key_of(montgomery(native.add_points(home.key + small, b""))), {1: 100.0})
        proofs = [forged(context, member, roots, key=key) for key in (private, -private)]
        assert sorted(passes(context, member, proof) for proof in proofs) == [False, True]


def test_a_simulated_host_proves_for_the_key_that_the_others_have_for_it():
    host, server, context = FixedMembership(None, 7), FixedMembership(None, 0), context_of(1)
    member = Member.of(7, key_of(server.exchange_key_of(7)), {7: 5.0})
    assert passes(context, member, prove(context, member, host.proof_secret, [1.0], FRESH).proof)
    assert server.exchange_key_of(8) != server.exchange_key_of(7)
