"""What every part of the directory has in common: its signature, its hash, its limits and its arrays.

A signed part is an Ed25519 signature and then a MessagePack array, whose first field is the format. The
signature covers the kind of part and the raw bytes, and nothing is parsed before it has been checked.
An array only gains fields at its end, and a reader skips those that it does not know. So the format rises
only for a change that an older reader must not overlook.
"""

import hashlib
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated, TypeVar

import msgspec
import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.market.units import Flags, Floats, Index
from hushgrid.system.errors import Rejected
from hushgrid.system.later_additions import decode_known

T = TypeVar("T")

FORMAT = 9
MAX_AGENTS = 1 << 25
MAX_LINKS = 1 << 24
MAX_CELLS = 1 << 15
MOST_PART_BYTES = 48 << 20
"""A roll of 2,500 homes takes a thousandth of it. Only a cell with millions of agents comes near."""
SIGNATURE_BYTES = 64

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
AgentCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_AGENTS)]
Hash = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
NO_HASH = bytes(32)


class BadDirectory(Exception):
    """Bytes that are not a directory signed by this deployment's authority."""


class NewerDirectory(BadDirectory):
    """A directory in a format from a later release. It is not damaged."""


class ConflictingDirectory(Rejected):
    """A genuine directory that a node refuses: see `Directory.conflict_with`."""


class _AnyFormat(msgspec.Struct, array_like=True):
    format: int


def hash_of(part: bytes) -> bytes:
    return hashlib.sha256(part).digest()


def sign(kind: bytes, value: msgspec.Struct, authority: Ed25519PrivateKey) -> bytes:
    body = encode(value)
    return authority.sign(_context(kind) + body) + body


def verified(kind: bytes, signed: bytes, authority: Ed25519PublicKey) -> bytes:
    """Returns what follows the signature."""
    signature, body = signed[:SIGNATURE_BYTES], signed[SIGNATURE_BYTES:]
    try:
        authority.verify(signature, _context(kind) + body)
    except InvalidSignature as error:
        raise BadDirectory("it is not signed by this deployment's authority") from error
    return body


def encode(value: msgspec.Struct) -> bytes:
    body = msgspec.msgpack.encode(value)
    _check_size(body)
    return body


def decode(body: bytes, kind: type[T]) -> T:
    with as_bad_directory():
        _check_size(body)
        if (found := msgspec.msgpack.decode(body, type=_AnyFormat).format) > FORMAT:
            raise NewerDirectory(f"it is in format {found}, from a later release; upgrade hushgrid")
        return decode_known(msgspec.msgpack.Decoder(kind), body)


@contextmanager
def as_bad_directory() -> Iterator[None]:
    try:
        yield
    except (msgspec.DecodeError, ValueError, RecursionError, zlib.error) as error:
        raise BadDirectory(str(error)) from error


def pack(array: Index | Flags) -> bytes:
    """Returns the compressed differences, since agents are mostly enrolled in runs."""
    steps = np.diff(array.astype(np.int32).ravel(), prepend=np.int32(0)).astype("<i4")
    return zlib.compress(steps.view(np.uint8).reshape(-1, 4).T.tobytes(), 4)  # like bytes side by side


def unpack(data: bytes, size: int) -> Index:
    planes = np.frombuffer(zlib.decompressobj().decompress(data, 4 * size + 1), np.uint8).reshape(4, size)
    return np.cumsum(np.stack(list(planes), axis=1).view("<i4"), dtype=np.int32)


def pack_floats(array: Floats) -> bytes:
    return zlib.compress(array.astype("<f8").tobytes(), 4)


def unpack_floats(data: bytes, size: int) -> Floats:
    return np.frombuffer(zlib.decompressobj().decompress(data, 8 * size + 1), "<f8").reshape(size)


def _context(kind: bytes) -> bytes:
    return b"hushgrid %b 1\0" % kind


def _check_size(body: bytes) -> None:
    if SIGNATURE_BYTES + len(body) > MOST_PART_BYTES:
        raise ValueError(f"a part of the directory can have {MOST_PART_BYTES >> 20} MiB at most")
