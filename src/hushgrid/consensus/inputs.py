"""What a device puts into a pass."""

import numpy as np

from hushgrid.consensus.certificate import Columns, canaries
from hushgrid.consensus.seals import Seals
from hushgrid.market.bids import Bids
from hushgrid.market.units import Floats, Index, Ints, Limits


def inputs(
    bids: Bids, limits: Limits, agents: Index, probes: Floats, columns: Columns, pass_id: int, seals: Seals
) -> Ints:
    mass = np.empty((len(agents), columns.secret), np.int64)
    mass[:, : columns.probes] = bids.responses(agents, probes, limits)
    mass[:, columns.first_canary :] = canaries(pass_id, agents, columns.canaries)
    mass[:, : columns.sealed] += seals.of(agents, range(columns.sealed))
    return mass
