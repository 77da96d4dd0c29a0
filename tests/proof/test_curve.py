"""The native curve, against published vectors, OpenSSL, and Python's integers on odd inputs."""

import hashlib
import random

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from hushgrid.proof import Row, commit, curve, reference
from hushgrid.proof.curve import Q, generator, native
from tests.proof.support import IDENTITY, LANES, P, small_points, written

RFC_8032 = [  # section 7.1, tests 1 to 3: secret key, public key, message, signature
    (
        "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        "",
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
    ),
    (
        "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
        "72",
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
        "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    ),
    (
        "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
        "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
        "af82",
        "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac"
        "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a",
    ),
]
ODD_FACTORS = [
    0,
    1,
    8,
    Q - 1,
    Q,
    2**64 - 1,
    2**80,
    2**252,
    2**255 - 1,
    *(int("7" + d * 63, 16) for d in "078"),
]


def number(data):
    return int.from_bytes(data, "little")


def packed(numbers):
    return b"".join(n.to_bytes(32, "little", signed=n < 0) for n in numbers)


def clamped(data):
    return number(data[:32]) & (2**254 - 8) | 2**254


def compressed(point):
    return packed([number(point[32:]) | (point[0] & 1) << 255])


def both_ways(point, factor):
    product = native.public_sum(point, packed([factor]), curve.PORTABLE)
    for lanes in LANES:
        assert native.secret_sum(native.tabulate(point), packed([factor]), lanes) == product
    return product


def check_signature(secret, public, message, signature):
    base = generator("B")
    assert compressed(both_ways(base, clamped(hashlib.sha512(secret).digest()))) == public
    k = number(hashlib.sha512(signature[:32] + public + message).digest())
    nonce = curve.public_sum(base + native.decompress(public, 0), [number(signature[32:]), -k])
    assert nonce == native.decompress(signature[:32], 0)


@pytest.fixture(scope="module")
def odd_points():
    """Points whose y lies at the edge of a limb."""
    edges = (0, 50, 51, 52, 102, 153, 204, 254)
    ys = [sign * (2**bit + off) % P for bit in edges for off in range(-20, 20) for sign in (1, -1)]
    return [point for y in ys for parity in (0, 1) if (point := reference.point_with(y, parity))]


@pytest.mark.parametrize("vector", RFC_8032)
def test_the_keys_and_signatures_of_rfc_8032(vector, either_path):
    check_signature(*map(bytes.fromhex, vector))


def test_keys_and_signatures_agree_with_openssl(either_path):
    draw = random.Random(1)
    for _ in range(100):
        secret, message = draw.randbytes(32), draw.randbytes(9)
        key = Ed25519PrivateKey.from_private_bytes(secret)
        check_signature(secret, key.public_key().public_bytes_raw(), message, key.sign(message))


def test_multiples_of_odd_points_agree_with_openssls_x25519(odd_points, either_path):
    def montgomery(point):
        y = number(point[32:])
        return packed([(1 + y) * pow(1 - y, -1, P) % P])

    draw = random.Random(2)
    for point in map(written, draw.sample([p for p in odd_points if not reference.has_small_order(p)], 100)):
        secret = draw.randbytes(32)
        peer = X25519PublicKey.from_public_bytes(montgomery(point))
        shared = X25519PrivateKey.from_private_bytes(secret).exchange(peer)
        assert montgomery(both_ways(point, clamped(secret))) == shared


def test_odd_points_add_and_decode_as_in_pythons_integers(odd_points):
    draw = random.Random(3)
    for point in odd_points:
        other = draw.choice(odd_points)
        total = written(reference.add(point, other))
        assert native.add_points(written(point) + written(other), b"") == total
        assert native.add_points(total, written(other)) == written(point)
        assert native.decompress(compressed(written(point)), 0) == written(point)


@pytest.mark.parametrize("count", [0, 1, 2, 3, 63, 300, 700, 4000, 20000])
def test_sums_of_every_size_agree_with_pythons_integers(count, odd_points, either_path):
    draw = random.Random(count)
    points = draw.sample(odd_points, 8)
    terms = [
        (draw.randrange(8), draw.choice([*ODD_FACTORS, 2**256 - 1, draw.getrandbits(draw.randrange(1, 257))]))
        for _ in range(count)
    ]
    expected = reference.combination(
        [(sum(f for at, f in terms if at == i), p) for i, p in enumerate(points)]
    )
    encoded = [*map(written, points)]
    given = b"".join(encoded[at] for at, _ in terms), packed(factor for _, factor in terms)
    assert native.public_sum(*given, curve.PORTABLE) == written(expected)


def test_factors_of_every_length_agree_in_both_sums(either_path):
    for bits in range(256):
        both_ways(generator("U"), 2**bits - 1)


@pytest.mark.parametrize("lanes", LANES)
def test_secret_sums_take_odd_and_negative_factors(odd_points, lanes):
    for point in random.Random(4).sample(odd_points, 3):
        for factor in [*ODD_FACTORS, *(-f - 1 for f in ODD_FACTORS)]:
            product = native.secret_sum(native.tabulate(written(point)), packed([factor]), lanes)
            assert product == written(reference.combination([(factor % (8 * Q), point)]))


def test_numbers_are_reduced_as_by_python():
    draw = random.Random(5)
    near = [(k * Q + off) % 2**512 for k in (0, 1, 2, 2**32, 2**64, 2**259) for off in (-1, 0, 1)]
    for wide in [*near, *(2**bits - 1 for bits in range(513)), *(draw.getrandbits(512) for _ in range(500))]:
        assert number(native.draw_row(0, wide.to_bytes(64, "little"), 1)) == wide % Q


def test_a_row_with_extreme_cells_commits_as_in_pythons_integers():
    draw = random.Random(6)
    for _ in range(20):
        cells = draw.choices([0, 1, -1, 2**127 - 1, -(2**127), int("7" * 32, 16), int("8" * 31, 16)], k=3)
        blinding = draw.choice([0, 1, Q - 1])
        row = Row(b"".join(cell.to_bytes(16, "little", signed=True) for cell in cells) + packed([blinding]))
        factors = {"F0": -cells[0], "F1": cells[0] - cells[1], "F2": cells[1] - cells[2], "B": blinding}
        expected = reference.combination([(f % Q, reference.generator(name)) for name, f in factors.items()])
        assert commit(row).data == written(expected)


def test_the_generators_are_distinct_and_of_prime_order():
    names = ["B", "U", *(name for letter in "FHJ" for name in curve.names(letter, 12))]
    assert len({generator(name) for name in names}) == len(names)
    for name in names:
        assert generator(name) == written(reference.generator(name)) != IDENTITY
        assert both_ways(generator(name), Q) == IDENTITY


def test_each_point_has_one_encoding(odd_points):
    assert {native.point_kind(point) for point in small_points()} == {curve.SMALL_ORDER}
    for x, y, _ in odd_points:
        assert native.point_kind(packed([x, y])) != curve.NOT_A_POINT
        for odd in (x + P, y), (x, y + P), (x + 2**255, y), (x, y + 2**255), (x, (y + 2**100) % P):
            assert native.point_kind(packed(odd)) == curve.NOT_A_POINT
    for encoded in P, P + 1, 2**255 + 1, 2:
        assert native.decompress(packed([encoded]), 0) is None


def test_the_native_module_checks_every_size():
    shape, point = curve.shape(2, 1), generator("B")
    witness = shape, bytes(4 * 11), bytes(16 * 11 + 560 + 192)
    calls = [
        (native.tabulate, point),
        (native.add_points, point, point),
        (native.public_sum, point, bytes(32), False),
        (native.secret_sum, curve.table("B"), bytes(32)),
        (native.key_pair, curve.table("B"), bytes(32)),
        (native.decompress, bytes(32), 0),
        (native.add_rows, 2, (bytes(64),), 1),
        (native.weigh_rows, 2, (bytes(64),), bytes(8)),
        (native.draw_row, 2, bytes(96), 100),
        (native.commit_row, shape, bytes(64)),
        (native.round_bid, shape, 1, bytes(16)),
        (native.input_row, witness, 1, 1),
        (native.commitment, witness, 1),
        (native.t1, witness, bytes(31)),
        (native.t0_and_sums, witness, bytes(31), bytes(160)),
        (native.answers, witness, bytes(20), bytes(32)),
        (
            lambda shape, entry, *drawn: native.residue(shape, ((entry, b"", *drawn, 1),), False),
            *(shape, bytes(120), bytes(31), bytes(160), bytes(20)),
        ),
    ]

    def shortened(value):
        if isinstance(value, bytes):
            yield value[:-1]
        elif isinstance(value, tuple):
            yield from (
                (*value[:i], short, *value[i + 1 :])
                for i, part in enumerate(value)
                for short in shortened(part)
            )

    for function, *arguments in calls:
        function(*arguments)
        for short in shortened(tuple(arguments)):
            with pytest.raises(ValueError, match=r"size|not a point"):
                function(*short)
    with pytest.raises(ValueError, match="16,384 roots"):
        native.commit_row((shape[0], 16376, 1), bytes(64))
