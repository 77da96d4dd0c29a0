"""From a cell's bids at a ladder to one home's proof and hidden row."""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np

from hushgrid.consensus.masks import SecretEdge
from hushgrid.consensus.members import _name_of
from hushgrid.consensus.salts import salt_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.market.bids import Bids
from hushgrid.market.traits import Traits
from hushgrid.market.units import Floats, Index
from hushgrid.proof import Context, Row, curve
from hushgrid.protocol import messages as m
from hushgrid_testbed.emulated_proof import fixed_parts

from .compiled import native
from .keys import Keys

_NOBODY_IS_DOWN = to_bitmap(np.zeros(1, np.bool_))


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
        self._name = _name_of(fleet)

    def bid(
        self, keys: Keys, bid_kw: Floats, sent: Iterable[SecretEdge], heard: Iterable[SecretEdge]
    ) -> tuple[m.Bid, bytes]:
        """Returns what a home hands in, and its row under its seal and the masks of these edges."""
        context, member = self.context, keys.member
        shape = _shape(len(bid_kw), member.roots_per_probe)
        proof, row = native.prove(
            shape, context.digest, member.entry, keys.proving_key, bid_kw, curve.PORTABLE
        )
        salt = salt_of(context, Row(row), Traits.NONE, keys.proof_secret, keys.seal_key)
        seal_key = keys.seal_key + self._name
        edges = [(edge.seed, edge.number, edge.layer, True) for edge in sent]
        edges += [(edge.seed, edge.number, edge.layer, False) for edge in heard]
        row = native.hide(
            row, context.pass_digest, context.digest, member.entry, [seal_key, seal_key + salt], edges
        )
        return m.Bid(_NOBODY_IS_DOWN, [proof], salt=salt), row


@lru_cache(maxsize=8)
def _shape(probes: int, each: int) -> tuple[int, int, bytes, bytes, bytes, bytes]:
    on_falls, on_roots, draws = fixed_parts(probes, each)
    return probes, each, on_falls.tobytes(), on_roots.tobytes(), draws, curve.generator("B")
