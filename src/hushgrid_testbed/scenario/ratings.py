"""The rating that a run enrols for each agent: the most that it may bid, either way."""

from collections.abc import Iterable

import numpy as np

from hushgrid.market.bids import ROUNDING_KW, Bids
from hushgrid.market.units import Floats
from hushgrid.system.errors import BadInput

USUAL_RATING_KW = 100.0
"""It is ample, since a scenario knows no fuses."""


def largest_bids_kw(each_interval: Iterable[Bids], agents: int) -> Floats:
    """By agent, the most that it ever offers to draw or to give."""
    largest_kw = np.zeros(agents)
    for bids in each_interval:
        for side_kw in (bids.p_max_kw, -bids.p_min_kw):
            largest_kw = np.maximum(largest_kw, np.bincount(bids.agent, side_kw, agents))
    return largest_kw


def ratings_for(largest_kw: Floats) -> Floats:
    """The usual rating, doubled until the bids fit. The directory is public, so it is no closer than that."""
    doublings = np.ceil(np.log2(np.maximum(largest_kw / USUAL_RATING_KW, 1)))
    rating_kw: Floats = USUAL_RATING_KW * 2**doublings
    return rating_kw


def fitting_ratings(each_interval: Iterable[Bids], agents: int) -> Floats:
    """Returns a rating for each agent that all its bids fit."""
    return ratings_for(largest_bids_kw(each_interval, agents))


def enrolled_ratings(given_kw: Floats, largest_kw: Floats, source: object) -> Floats:
    """Those given, and `ratings_for` the agents whose given one is infinite."""
    if len(beyond := np.flatnonzero(largest_kw > given_kw + ROUNDING_KW)):
        agent = beyond[0]
        raise BadInput(
            f"{source}: agent {agent} has a rating_kw of {given_kw[agent]}, and bids {largest_kw[agent]} kW: "
            "raise it, or leave it null"
        )
    least_kw = np.maximum(given_kw, ROUNDING_KW)  # a directory holds no rating of zero
    return np.where(np.isfinite(given_kw), least_kw, ratings_for(largest_kw))
