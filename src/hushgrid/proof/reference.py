"""A second verifier, in Python's integers alone, written from docs/proof.md. It takes about 0.1 s a proof.

It imports nothing from this package, and needs no native module. It has its own curve arithmetic, generators
and hashes, so a slip in either verifier shows as a disagreement. It also lets anyone check a disputed proof.
"""

import hashlib
import math
import struct
from collections.abc import Sequence
from fractions import Fraction
from functools import cache

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
NAME = b"hushgrid proof 1"

Point = tuple[int, int, int]
"""Projective coordinates: (X, Y, Z) is the point (X/Z, Y/Z)."""
NEUTRAL = (0, 1, 1)


def add(one: Point, other: Point) -> Point:
    """Adds by the projective law of Bernstein, Birkner, Joye, Lange and Peters, with a = -1."""
    (x1, y1, z1), (x2, y2, z2) = one, other
    zz, xx, yy = z1 * z2 % P, x1 * x2 % P, y1 * y2 % P
    twist = D * xx * yy % P
    below, above = (zz * zz - twist) % P, (zz * zz + twist) % P
    return zz * below * (x1 * y2 + y1 * x2) % P, zz * above * (yy + xx) % P, below * above % P


def combination(terms: Sequence[tuple[int, Point]]) -> Point:
    """Returns the sum of multiples. The factors are not negative."""
    total = NEUTRAL
    for bit in reversed(range(max((factor.bit_length() for factor, _ in terms), default=0))):
        total = add(total, total)
        for factor, point in terms:
            if factor >> bit & 1:
                total = add(total, point)
    return total


def has_small_order(point: Point) -> bool:
    x, y, z = combination([(8, point)])
    return x == 0 and y == z


def point_from(data: bytes) -> Point | None:
    x, y = _number(data[:32]), _number(data[32:])
    is_on_curve = (y * y - x * x - 1 - D * x * x * y * y) % P == 0
    return (x, y, 1) if len(data) == 64 and x < P and y < P and is_on_curve else None


def point_with(y: int, parity: int) -> Point | None:
    """Returns the point with this y, and an x of this parity, if there is one."""
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    for x in (root, root * pow(2, (P - 1) // 4, P) % P):
        if y < P and x * x % P == square and (x, parity) != (0, 1):
            return x if x % 2 == parity else P - x, y, 1
    return None


def key_of(exchange_public: bytes) -> bytes | None:
    """Returns the key of the member that has this X25519 public key, if it can have one."""
    u = _number(exchange_public)
    if len(exchange_public) != 32 or u >= P - 1:
        return None
    point = point_with((u - 1) * pow(u + 1, -1, P) % P, 0)
    if point is None or has_small_order(point):
        return None
    return b"".join(coordinate.to_bytes(32, "little") for coordinate in point[:2])


@cache
def generator(name: str, attempt: int = 0) -> Point:
    if name == "B":
        base = point_with(4 * pow(5, -1, P) % P, 0)
        assert base
        return base
    parity, y = divmod(_number(_sha256(NAME, f" {name} {attempt}".encode())), 2**255)
    point = point_with(y, parity)
    return combination([(8, point)]) if point else generator(name, attempt + 1)


def holds(
    proof: bytes,
    *,
    announcement: bytes,
    prices: Sequence[float],
    token: bytes,
    preparation: bytes,
    number: int,
    key: bytes,
    rating_kw: float,
    agents: Sequence[int],
) -> bool:
    """Returns whether the proof is true for this pass and this member."""
    scale = 1
    while Fraction(rating_kw) * 2**56 >= scale * 2**63:
        scale *= 2
    rating = math.ceil(Fraction(rating_kw) * 2**56 / scale)
    per_probe = 2 if scale > 1 else 1
    roots = per_probe * len(prices) + 9
    if roots > 16384 or len(proof) != 784 + 16 * roots:
        return False

    read = map(point_from, (proof[:64], proof[64:128], proof[128:192], key))
    points = [point for point in read if point and not has_small_order(point)]
    s = [_number(proof[192 + 7 * t : 199 + 7 * t]) for t in range(80)]
    tau = _number(proof[752:784])
    z = [_number(proof[784 + 16 * j : 800 + 16 * j]) for j in range(roots)]
    if len(points) != 4 or tau >= ORDER:
        return False

    ladder = b"".join(struct.pack("<d", price or 0.0) for price in prices)
    context = _framed(b"context", _framed(b"pass", announcement, ladder, token), preparation)
    entry = key + _words([rating, scale, number]) + _sha256(_words(agents))
    first = _sha256(b"C", context, entry, proof[:64])
    second = _sha256(b"1", first, proof[64:128])
    third = _sha256(b"0", second, proof[128:752])
    g, e, f = _number(first[:31]), _number(third[:10]), _number(third[10:20])
    counter_mode = Cipher(algorithms.AES(second), modes.CTR((2).to_bytes(16, "big")))
    picks = counter_mode.encryptor().update(bytes(10 * roots + 80))

    right = [(-e * e * rating, "F0"), (tau, "B"), (g * (sum(v * v for v in z) - 2 * rating * e * e), "U")]
    right += [(v * v, f"F{j // per_probe}") for j, v in enumerate(z[:-9])]
    right += [(v, f"H{j}") for j, v in enumerate(z)]
    for t in range(80):
        picked = sum(v for j, v in enumerate(z) if picks[j // 8 * 80 + t] >> j % 8 & 1)
        right.append((e * s[t] - picked, f"J{t}"))
    left = zip((e * e, e, 1, f), points, strict=True)
    return has_small_order(
        combination([*left, *((-factor % ORDER, generator(name)) for factor, name in right)])
    )


def _number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def _words(numbers: Sequence[int]) -> bytes:
    return b"".join(number.to_bytes(8, "little") for number in numbers)


def _sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def _framed(*parts: bytes) -> bytes:
    return _sha256(NAME, *(_words([len(part)]) + part for part in parts))
