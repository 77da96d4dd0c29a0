"""From a cell's bids at a ladder to one home's proof and hidden row."""

import struct
from collections.abc import Iterable
from functools import lru_cache

import numpy as np

from hushgrid.consensus.masks import SecretEdge
from hushgrid.consensus.members import _name_of
from hushgrid.consensus.plan import Role
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.market.bids import Bids
from hushgrid.market.units import Floats, Index
from hushgrid.proof import Context, curve
from hushgrid.protocol import messages as m
from hushgrid_testbed.emulated_proof import fixed_parts

from .compiled import native
from .keys import Keys

_NOBODY_IS_DOWN = to_bitmap(np.zeros(1, np.bool_))
_EDGE = struct.Struct("<QB32s")


def curves_kw(bids: Bids, homes: Index, ladder: Floats, fleet: Fleet) -> Floats:
    """Returns the power of each of these ascending homes at each price, within its rating."""
    first_kw, last_kw = (bids.power_kw(price, fleet.limits) for price in ladder[[0, -1]])
    owner, moves = homes.searchsorted(bids.agent), first_kw != last_kw
    level_kw = np.bincount(owner[~moves], first_kw[~moves], len(homes))
    moving, owner = bids.select(moves), owner[moves]
    curves = np.empty((len(homes), len(ladder)))
    for column, price in enumerate(ladder):
        curves[:, column] = level_kw + np.bincount(owner, moving.power_kw(price, fleet.limits), len(homes))
    rating_kw = fleet.rating_of(homes)[:, None]
    return curves.clip(-rating_kw, rating_kw, out=curves)


class Prover:
    """It serves all the homes in one plan of a cell."""

    def __init__(self, context: Context, fleet: Fleet) -> None:
        self.context = context
        self._plan = context.pass_digest, context.digest, _name_of(fleet)

    def bid(self, keys: Keys, bid_kw: Floats, edges: bytes, host: int, role: Role) -> tuple[m.Bid, bytes]:
        """Returns what a home hands in, and its row under its seal and the masks of its role's edges."""
        member = keys.member
        proof, salt, row = native.bid(
            _shape(len(bid_kw), member.roots_per_probe), self._plan, member.entry, keys.proving_key,
            keys.proof_secret, keys.seal_key, edges, host, role.out, role.into, bid_kw,
        )  # fmt: skip
        return m.Bid(_NOBODY_IS_DOWN, [proof], salt=salt), row


def packed(edges: Iterable[SecretEdge]) -> bytes:
    """Returns the edges as a `Prover` takes them. Scattered objects would each have to come from memory."""
    return b"".join([_EDGE.pack(edge.number, edge.layer, edge.seed) for edge in edges])


@lru_cache(maxsize=8)
def _shape(probes: int, each: int) -> tuple[int, int, bytes, bytes, bytes, bytes]:
    on_falls, on_roots, draws = fixed_parts(probes, each)
    return probes, each, on_falls.tobytes(), on_roots.tobytes(), draws, curve.generator("B")
