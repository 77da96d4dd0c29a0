"""Frames on a byte stream: a four-byte big-endian length, then that many bytes.

Each frame is read straight into a buffer of its own, since decoded arrays point into it. A large buffer
is not touched until bytes arrive, so announcing a frame costs the receiver no memory.
"""

import numpy as np

HEADER_BYTES = 4
_SMALL_BYTES = 16_384 - HEADER_BYTES  # one TLS record


class Oversized(Exception):
    """A header announced more than the limit. The stream can't be followed any further."""


def pieces(frame: bytes) -> list[memoryview]:
    """What to write for one frame. A large one is not copied."""
    header = len(frame).to_bytes(HEADER_BYTES)
    return (
        [memoryview(header + frame)]
        if len(frame) <= _SMALL_BYTES
        else [memoryview(header), memoryview(frame)]
    )


class Deframer:
    """Write the stream's next bytes at the start of `room`, which is never empty, then call `filled`."""

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._header = memoryview(bytearray(HEADER_BYTES))
        self._frame: memoryview | None = None
        self.room = self._header

    def filled(self, size: int) -> memoryview | None:
        """The frame that these bytes complete, if any."""
        if size < len(self.room):
            self.room = self.room[size:]
            return None
        frame, self._frame, self.room = self._frame, None, self._header
        if frame is not None:
            return frame
        length = int.from_bytes(self._header)
        if length > self.limit_bytes:
            raise Oversized
        if length == 0:
            return memoryview(b"")
        small = length <= _SMALL_BYTES
        self._frame = self.room = memoryview(bytearray(length)) if small else np.empty(length, np.uint8).data
        return None
