"""The masks on the edges. An edge's sender takes its mask off its row, and its receiver adds it.

Each edge belongs to one of three *secret rounds*, by its layer. A round's masks are a quarter the size of the
last's, and they all sum to zero. The rounds run before the gate, on no mass, so a seed stands for each
message. The bid is added at the gate, which gives the same total.
"""

import hashlib
from dataclasses import dataclass
from typing import TypeVar

from hushgrid.market.units import Ints
from hushgrid.proof import Context, Row, edge_key, edge_mask
from hushgrid.proof.masks import MASK_BITS

SECRET_ROUNDS = len(MASK_BITS)
SEED_BYTES = 32
_HASH_BYTES = 24

Hosts = TypeVar("Hosts", int, Ints)


def edge_number(src: Hosts, dst: Hosts) -> Hosts:
    return src << 24 | dst


def ends_of(edge: int) -> tuple[int, int]:
    """Returns an edge's sender and its receiver."""
    return divmod(edge, 1 << 24)


def hash_of(seed: bytes) -> bytes:
    return hashlib.sha256(b"hushgrid seed" + seed).digest()[:_HASH_BYTES]


def next_seed(seed: bytes, preparation: int) -> bytes:
    """Returns an edge's seed in the preparation that follows. It says nothing of the last."""
    return hashlib.sha256(b"hushgrid next seed %d " % preparation + seed).digest()


def mask_from_key(context: Context, key: bytes, layer: int) -> Row:
    return edge_mask(context, key, layer % SECRET_ROUNDS)


@dataclass(frozen=True, slots=True)
class SecretEdge:
    number: int
    layer: int
    seed: bytes

    def key(self, context: Context) -> bytes:
        """Returns what shows its mask in one plan, and in no other."""
        return edge_key(context, self.seed, self.number)

    def mask(self, context: Context) -> Row:
        return mask_from_key(context, self.key(context), self.layer)
