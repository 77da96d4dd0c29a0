"""What a device puts into a pass."""

import numpy as np

from hushgrid.consensus import rows
from hushgrid.consensus.certificate import Columns, canaries
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.seals import Seals
from hushgrid.market.bids import Bids
from hushgrid.market.units import UNITS_PER_KW, Floats, Index, Ints, Limits, dither_kw


def inputs(
    bids: Bids, limits: Limits, agents: Index, probes: Floats, columns: Columns, pass_id: int, seals: Seals
) -> Ints:
    """The checksum is of a second working, so it also shows damage that came before it."""

    def worked_out() -> Ints:
        rows = responses(bids, agents, probes, limits, columns.secret)
        rows[:, columns.first_canary : columns.checksum] = canaries(pass_id, agents, columns.canaries)
        rows[:, : columns.sealed] += seals.of(agents, range(columns.sealed))
        return rows

    mass = worked_out()
    mass[:, columns.checksum] = checksums(worked_out()[:, : columns.checksum])
    return mass


def responses(bids: Bids, agents: Index, probes: Floats, limits: Limits, columns: int) -> Ints:
    """`Bids.responses`, in the first columns of wider rows."""
    mass = np.zeros((len(agents), columns), np.int64)
    if rows.native:
        dithers_kw = dither_kw(agents)
        dithered = np.flatnonzero(dithers_kw)  # each gets one more row, which is level at any price
        local_indices = np.concatenate([np.searchsorted(agents, bids.agent), dithered]).astype(np.int32)
        own = bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi
        curves = (np.concatenate([column, dithers_kw[dithered]]) for column in own)
        rows.native.respond(columns, *limits, UNITS_PER_KW, mass, probes, local_indices, *curves)
    else:
        mass[:, : len(probes)] = bids.responses(agents, probes, limits)
    return mass
