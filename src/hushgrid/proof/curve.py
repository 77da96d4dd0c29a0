"""Points of the Ed25519 curve as 64 bytes, the generators, and the native module that works on them.

Points that differ by one of small order count as equal, so that no member can make two verifiers disagree.
"""

import hashlib
import itertools
from collections.abc import Iterable
from functools import cache, lru_cache
from typing import TYPE_CHECKING, NoReturn

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

VERSION = b"hushgrid proof 1"
"""It begins every hash, and names the generators."""
Q = 2**252 + 27742317777372353535851937790883648493
POINT_BYTES = 64
SCALAR_BYTES = 32
SCALAR_DRAW_BYTES = 64
NOT_A_POINT, SMALL_ORDER, LARGE_ORDER = range(3)
SPARE_ROOTS = 9
TRIALS = 80
PORTABLE = False
"""Tests and benchmarks set this to run the portable code on a processor that has AVX-512 IFMA."""
MOST_LANES = 8
"""Likewise for sums of secret multiples. They use 8 with IFMA, 4 with AVX2, and otherwise 1."""

_BASE_POINT = bytes.fromhex("58" + "66" * 31)
_NONCE = bytes(12)


class NativeMissing(RuntimeError):
    """The native module was not built, or can't be loaded."""


class _Missing:
    """It stands in for the native module, so that what needs no proof still runs."""

    def __init__(self, cause: ImportError) -> None:
        self._cause = cause

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("__"):
            raise AttributeError(name)
        raise NativeMissing(
            "The proof needs the native module hushgrid.proof._native, which is missing. On a 64-bit system, "
            "install gcc or clang and Python's headers (Debian: gcc python3-dev), and reinstall hushgrid."
        ) from self._cause


if TYPE_CHECKING:
    from hushgrid.proof import _native as native
else:
    try:
        import hushgrid.proof._native as native
    except ImportError as error:
        native = _Missing(error)

__all__ = ["native"]


def stream(key: bytes, size: int) -> bytes:
    """Expands a key of 32 bytes by AES-256 in counter mode, from the block 2.

    That is GCM's ciphertext of zeros, which `cryptography` sets up four times as fast as the mode itself.
    """
    return AESGCM(key).encrypt(_NONCE, bytes(size), None)[:size]


def scalars(numbers: Iterable[int]) -> bytes:
    return b"".join([(number % Q).to_bytes(SCALAR_BYTES, "little") for number in numbers])


def numbers_in(data: bytes, size: int, *, signed: bool = False) -> list[int]:
    return [int.from_bytes(data[at : at + size], "little", signed=signed) for at in range(0, len(data), size)]


def public_sum(points: bytes, factors: Iterable[int]) -> bytes:
    """Adds up multiples of the points, in a time that depends on the factors."""
    return native.public_sum(points, scalars(factors), PORTABLE)


def is_zero(point: bytes) -> bool:
    return native.point_kind(point) == SMALL_ORDER


@cache
def generator(name: str) -> bytes:
    """Returns Ed25519's base point for "B". The others are hashed, so nobody knows their logarithms."""
    if name == "B":
        point = native.decompress(_BASE_POINT, 0)
        assert point
        return point
    hashes = (
        hashlib.sha256(VERSION + f" {name} {attempt}".encode()).digest() for attempt in itertools.count()
    )
    return next(point for encoded in hashes if (point := native.decompress(encoded, 3)))


@cache
def table(name: str) -> bytes:
    """Returns the small multiples of a generator, for `secret_sum`."""
    return native.tabulate(generator(name))


def names(letter: str, count: int) -> list[str]:
    return [f"{letter}{index}" for index in range(count)]


@lru_cache(maxsize=8)
def shape(probes: int, roots_per_probe: int) -> tuple[bytes, int, int]:
    """Returns the tables for one length of ladder, as the native module takes them."""
    roots = probes * roots_per_probe + SPARE_ROOTS
    every = [*names("F", probes), *names("H", roots), *names("J", TRIALS), "U", "B"]
    return b"".join(map(table, every)), probes, roots_per_probe
