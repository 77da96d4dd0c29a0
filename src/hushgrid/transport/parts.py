"""Something larger than one of the broker's messages, outside any session. It must be signed."""

import struct
from collections.abc import Iterator

from hushgrid.transport.session import PART_BYTES

_HEADER = struct.Struct(">I?")  # number, last


def split(whole: bytes) -> Iterator[bytes]:
    for number, at in enumerate(range(0, len(whole), PART_BYTES)):
        yield _HEADER.pack(number, at + PART_BYTES >= len(whole)) + whole[at : at + PART_BYTES]


class Parts:
    """A lost part costs the whole, which its sender repeats."""

    def __init__(self, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        self._so_far = bytearray()

    def add(self, part: bytes) -> bytes | None:
        """The whole, if this completes it."""
        if len(part) < _HEADER.size:
            return None
        number, is_last = _HEADER.unpack_from(part)
        if number * PART_BYTES != len(self._so_far) or len(self._so_far) > self._most_bytes:
            self._so_far.clear()
            if number:
                return None
        self._so_far += part[_HEADER.size :]
        if not is_last:
            return None
        whole = bytes(self._so_far)
        self._so_far.clear()
        return whole
