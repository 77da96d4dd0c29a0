"""Finds the homes whose bids pass their envelopes at every price, so that their owners can be told.

A host can't cut such a bid. It does not know which duty could give way, and a setpoint outside the bid would
have the ledger count power that the home does not draw.
"""

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.rewriting import clipped, is_base
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Limits, among

_NOISE_KW = 0.001


def past_envelopes(bids: Bids, terms: HomeTerms, limits: Limits) -> dict[int, str]:
    """Returns what to tell each such agent. The bids are as their equipment gave them, before any fee."""
    if not len(terms.agent):
        return {}
    is_sound = ~among(bids.agent, bids.unsound_agents())
    rows = bids.select(is_sound & ~is_base(bids) & among(bids.agent, terms.agent))
    agents, home = np.unique(rows.agent, return_inverse=True)
    own_limits = limits[0], limits[1] + terms.fee
    rows = clipped(rows, *terms.envelopes_of(rows.agent), own_limits)  # an on-or-off step may not fit at all
    found = {}
    for verb, sign, limits_kw in zip(("draw", "give"), (1, -1), terms.envelopes_of(agents), strict=True):
        duties_kw = sign * np.bincount(home, rows.power_kw(sign * np.inf, own_limits), len(agents))
        for k in np.flatnonzero(duties_kw > limits_kw + _NOISE_KW):
            found[int(agents[k])] = (
                f"agent {agents[k]} passes its envelope of {limits_kw[k]:g} kW: its devices {verb} "
                f"{duties_kw[k]:g} kW at any price, and are scheduled so. Bid less at any price, "
                "or name a row `base` if its power can't be steered"
            )
    return found
