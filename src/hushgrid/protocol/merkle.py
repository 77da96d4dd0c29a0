"""A hash tree over a record's two lists of agents, so that a home can check its own part of them alone.

A leaf has both bitmaps of 4,096 consecutive agents. The tree has room for the largest fleet, and a subtree in
which no bit is set hashes to zeros, so it does not depend on the fleet's size or on its cells.
"""

import hashlib
from typing import Annotated, NamedTuple

import msgspec

LEAF_AGENTS = 1 << 12
_DEPTH = 13
_LEAF_BYTES = LEAF_AGENTS // 8
_EMPTY = bytes(32)


class Path(NamedTuple):
    leaf: Annotated[int, msgspec.Meta(ge=0, lt=1 << _DEPTH)]
    siblings: Annotated[bytes, msgspec.Meta(min_length=32 * _DEPTH, max_length=32 * _DEPTH)]
    """Their hashes, end to end, from the leaf up."""


class Tree:
    def __init__(self, left_out: bytes, not_acted: bytes, excerpt: Path | None) -> None:
        """With an `excerpt`, the bitmaps are those of its leaf."""
        self._bitmaps = left_out, not_acted
        first, leaves = excerpt.leaf if excerpt else 0, -(-max(map(len, self._bitmaps)) // _LEAF_BYTES)
        level = {first + leaf: _hash(b"\0", b"".join(self.bitmaps(leaf))) for leaf in range(leaves)}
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

    def bitmaps(self, leaf: int) -> list[bytes]:
        at = leaf * _LEAF_BYTES
        return [bitmap[at : at + _LEAF_BYTES].ljust(_LEAF_BYTES, b"\0") for bitmap in self._bitmaps]

    def path(self, leaf: int) -> Path:
        siblings = (level.get(leaf >> depth ^ 1, _EMPTY) for depth, level in enumerate(self._levels))
        return Path(leaf, b"".join(siblings))


def _hash(kind: bytes, data: bytes) -> bytes:
    return hashlib.sha256(kind + data).digest() if data.strip(b"\0") else _EMPTY
