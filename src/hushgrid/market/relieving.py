"""How a home bids while its substation is relieved, and for a day after: as a fixed load.

A bid that a premium had shifted would respond at prices at which nobody else does, and so be seen. The load
is what the home wants at the last price. In the relief its devices may also draw only a step more than they
last did, unless that costs the home more than the premium. So even a fall in the price brings no surge.
"""

from dataclasses import replace

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.reliefs import Relief
from hushgrid.market.rewriting import are_base, clipped
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Index, Limits, among


def relieved(
    bids: Bids, chosen: Flags, relief: Relief, price: float, last: Setpoints | None, limits: Limits
) -> Bids:
    """Fixes the chosen rows. `relief`, `price` and `last` are all of the record before.

    Bids that make no sense stay as they are, and so stay refused.
    """
    chosen = chosen & ~among(bids.agent, bids.unsound_agents())
    rows = bids.select(chosen)
    if relief.step_kw is None:
        row_kw = rows.power_kw(price, limits)
    else:
        most_kw = _drawn_kw(last, rows.agent) + relief.step_kw
        within = clipped(rows, most_kw, np.full(len(most_kw), np.inf), limits)
        row_kw = np.maximum(within.power_kw(price, limits), rows.power_kw(price + relief.premium, limits))
    powers_kw = np.stack([bids.p_max_kw, bids.p_min_kw])
    powers_kw[:, chosen] = np.clip(row_kw, rows.p_min_kw, rows.p_max_kw)
    return replace(bids, p_max_kw=powers_kw[0], p_min_kw=powers_kw[1], physical_kw=bids.physical_limits_kw)


def _drawn_kw(last: Setpoints | None, agents: Index) -> Floats:
    """Returns what each agent's devices were told, but for `base`. If that is unknown, it is very little."""
    if last is None or not len(last.agent):
        return np.full(len(agents), -MAX_AGENT_KW)
    known, home = np.unique(last.agent, return_inverse=True)
    drawn_kw = np.bincount(home, last.setpoint_kw * ~are_base(last.names)[last.device])
    return np.where(
        among(agents, known), drawn_kw.take(known.searchsorted(agents), mode="clip"), -MAX_AGENT_KW
    )
