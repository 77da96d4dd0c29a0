"""Finds the agents that bid beyond their ratings, so that their gateway can be told what becomes of them."""

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.rewriting import within_ratings
from hushgrid.market.units import among


def past_ratings(bids: Bids, fleet: Fleet) -> list[str]:
    """Returns what to say of each. Those that are left out come first."""
    bids = bids.select(~among(bids.agent, bids.unsound_agents()))
    over = bids.unsound_agents(fleet.rating_of)
    cut = within_ratings(bids.of(over), fleet.rating_of, fleet.generator_numbers, fleet.limits)
    refused = cut.unsound_agents(fleet.rating_of)
    return [
        f"agent {agent} {fate}: its rows add up to over its rating of {rating_kw:g} kW"
        for fate, agents in (("is left out", refused), ("has its bid cut", over[~among(over, refused)]))
        for agent, rating_kw in zip(agents, fleet.rating_of(agents), strict=True)
    ]
