"""What a device puts into a pass."""

import numpy as np

from hushgrid.consensus.certificate import Columns, canaries
from hushgrid.consensus.masks import Masks
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.bids import Bids
from hushgrid.market.ladder import Ladder
from hushgrid.market.units import Ints, Limits


def inputs(
    bids: Bids, limits: Limits, wiring: Wiring, ladder: Ladder, columns: Columns, pass_id: int, masks: Masks
) -> Ints:
    mass = np.empty((len(wiring.agents), columns.secret), np.int64)
    size = columns.probes
    mass[:, :size] = bids.responses(wiring.agents, ladder.probes, limits)
    mass[:, size + 1 :] = canaries(pass_id, wiring.agents, columns.canaries)
    if ladder.exact:
        mass[:, size] = np.maximum(mass[:, size - 1], 0)
    else:
        mass[:, size] = np.abs(mass[:, size // 2]) * ~wiring.generator
        mass[:, : size + 1] += masks.for_scouting(len(mass), size + 1) * ~wiring.generator[:, None]
    return mass
