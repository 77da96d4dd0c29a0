"""A hash tree over the leaves of a record's lists, so that a home can check its own leaf alone.

The tree always has room for `MAX_LEAVES`. A subtree with no data hashes to zeros, so it costs nothing.
"""

import hashlib
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

_DEPTH = 13
MAX_LEAVES = 1 << _DEPTH
_EMPTY = bytes(32)


class Path(NamedTuple):
    leaf: Annotated[int, msgspec.Meta(ge=0, lt=MAX_LEAVES)]
    siblings: Annotated[bytes, msgspec.Meta(min_length=32 * _DEPTH, max_length=32 * _DEPTH)]
    """Their hashes, end to end, from the leaf up."""


class Tree:
    def __init__(self, leaves: Sequence[bytes], excerpt: Path | None = None) -> None:
        """With an `excerpt`, `leaves` holds only the leaf that it leads from."""
        first = excerpt.leaf if excerpt else 0
        level = {at: _hash(b"\0", leaf) for at, leaf in enumerate(leaves, first)}
        self._levels = []
        for depth in range(_DEPTH):
            if excerpt:
                level[first >> depth ^ 1] = excerpt.siblings[32 * depth :][:32]
            self._levels.append(level)
            level = {
                at: _hash(b"\1", level.get(2 * at, _EMPTY) + level.get(2 * at + 1, _EMPTY))
                for at in {child >> 1 for child in level}
            }
        self.root = level.get(0, _EMPTY)

    def path(self, leaf: int) -> Path:
        siblings = (level.get(leaf >> depth ^ 1, _EMPTY) for depth, level in enumerate(self._levels))
        return Path(leaf, b"".join(siblings))


def _hash(kind: bytes, data: bytes) -> bytes:
    return hashlib.sha256(kind + data).digest() if data.strip(b"\0") else _EMPTY
