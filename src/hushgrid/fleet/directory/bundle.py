"""A bundle is some parts of a directory in one file or message. Each part vouches for itself."""

from collections.abc import Callable
from typing import Annotated, Self

import msgspec

from hushgrid.fleet.directory.parts import MAX_CELLS, BadDirectory, as_bad_directory, hash_of

Find = Callable[[bytes], bytes | None]
"""Returns the part that has a hash, if it is at hand."""

_START = b"hushgrid bundle\n"


class Bundle(msgspec.Struct, frozen=True, array_like=True):
    index: bytes = b""
    """Signed. It is empty in a home's bundle, whose parts are the charter and then the roll."""
    parts: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=1 + 2 * MAX_CELLS)] = ()

    def encode(self) -> bytes:
        return _START + msgspec.msgpack.encode(self)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        if not is_bundle(data):
            raise BadDirectory("it is not signed by this deployment's authority")
        with as_bad_directory():
            return msgspec.msgpack.decode(memoryview(data)[len(_START) :], type=cls)

    def by_hash(self) -> dict[bytes, bytes]:
        return {hash_of(part): part for part in self.parts}


def is_bundle(data: bytes) -> bool:
    return data[: len(_START)] == _START
