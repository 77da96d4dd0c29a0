"""A cell's state goes to the leader only if the leader holds another.

Orders quote a checksum of what the leader holds, so a lost report is made good with no history at either end.
A cell's health has a checksum of its own, since it is large and changes at other times than the rest.
"""

import zlib
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from hushgrid.protocol import messages as m

Checksums = tuple[int, int]
"""Of a state without its health, and of the health."""
NOTHING: Checksums = -1, -1
COPIES = 2
"""A new request or reply is sent so many times, since the whole fleet would wait for one that is lost."""


def checksums(state: m.CellState, before: Checksums) -> Checksums:
    """Returns those of what a reader holds after this state. One with no health leaves the last standing."""
    of_health = before[1] if state.health is None else zlib.crc32(msgspec.msgpack.encode(state.health))
    return zlib.crc32(msgspec.msgpack.encode(replace(state, health=None))), of_health


class Reports:
    def __init__(self, held: Mapping[int, Checksums]) -> None:
        self._held = dict(held)
        """By cell: what the leader holds, or has been sent since it said so."""

    def news(self, states: Mapping[int, m.CellState]) -> dict[int, m.CellState]:
        """Returns what must be sent of these, and takes it as sent."""
        news = {}
        for cell, state in states.items():
            before = self._held.get(cell, NOTHING)
            after = self._held[cell] = checksums(state, before)
            if after != before:
                news[cell] = replace(state, health=None) if after[1] == before[1] else state
        return news
