"""Each home's own power at some prices. No part of the product ever needs that."""

import numpy as np
from scipy.sparse import csr_array

from hushgrid.market.bids import Bids, share_given_up
from hushgrid.market.units import Flags, Floats, Limits


def curves_kw(bids: Bids, homes: Flags, prices: Floats, limits: Limits) -> Floats:
    """Returns the power by price, and by home among those that are flagged."""
    own = bids.select(homes[bids.agent])
    place, count = (np.cumsum(homes) - 1)[own.agent], int(homes.sum())
    moves = np.flatnonzero(own.p_max_kw > own.p_min_kw)
    ranges_kw = csr_array(
        ((own.p_max_kw - own.p_min_kw)[moves], (place[moves], np.arange(len(moves)))), (count, len(moves))
    )
    shares = share_given_up(np.clip(prices, *limits), own.price_lo[moves, None], own.price_hi[moves, None])
    power_kw: Floats = np.bincount(place, own.p_max_kw, count) - (ranges_kw @ shares).T
    return power_kw
