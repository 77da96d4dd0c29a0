"""Which columns of neighbours' messages a transcript keeps.

A ladder may have the whole grid of prices. Every column is masked alike, so some of them, evenly spread, are
as good to attack as all.
"""

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.certificate import GOSSIP_CANARIES
from hushgrid.market.units import Ints
from hushgrid.protocol import messages as m

_MOST_SPREAD = 128
_LAST = GOSSIP_CANARIES + 2
"""So many at the end are always kept, which takes in the highest probe, the canaries and the checksum."""


def kept_columns(secret_columns: int, weighted: bool = False) -> Ints:
    """Ascending. In the open rounds a row is `weighted`, and has one more."""
    columns = np.arange(secret_columns + weighted)
    stride = -(-secret_columns // _MOST_SPREAD)
    return np.flatnonzero((columns % stride == 0) | (columns >= secret_columns - _LAST))


def thinned(shares: m.Shares) -> m.Shares:
    rows = len(m.view(shares.edges, np.int32))
    if not rows:
        return shares
    totals, weighted = m.view(shares.totals, np.int64, rows, -1), shares.phase == "open"
    return replace(shares, totals=m.pack(totals[:, kept_columns(totals.shape[1] - weighted, weighted)]))
