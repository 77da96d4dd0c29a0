"""A realistic fleet's recipe, and the bids that follow from it.

It needs nothing but NumPy, so a machine that plays one host can make its own bids.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.inelastic import inelastic_blocks
from hushgrid_testbed.scenario.sample_generators import Generators
from hushgrid_testbed.scenario.sample_homes import Block, Conditions, Homes

PRICE_FLOOR, PRICE_CAP = -1000.0, 17500.0
DEFAULT_MIN_SHARE = 0.75
PRODUCTS_SHARE = 0.01
"""Beside the swarm, at least so many of each cell's homes are emulated, and run the product's own code."""
"""What `hushgrid init` gives a deployment."""

_DEVICES = ("base", "solar", "battery", "heat_pump", "ev", "unit")
_INTERVALS_AN_HOUR = 12
_OWN_SHARE = 0.3
"""With a grid connection, the fleet's generators are this much of what an island needs."""


@dataclass(frozen=True)
class Recipe:
    homes: int
    generators: int = 60
    intervals: int = 12
    start_hour: float = 17.0
    seed: int = 0
    hosts: int | None = None
    """Fixes each agent's host."""
    uneven: float = 1.0
    """The largest host's size over the smallest's."""
    diameter: int | None = None
    """Imposes a host graph."""
    price_jumps: bool = False
    inelastic: bool = False
    grid: bool = False
    shaped: bool = False
    rating_kw: float | None = None
    """Of each home whose bids fit it. The others' are left to the run."""
    min_share: float = 0.0
    faults: Faults = field(default_factory=Faults)


def sample_bids(recipe: Recipe) -> Iterator[Bids]:
    rng = np.random.default_rng(recipe.seed)
    homes = Homes(rng, recipe.homes)
    numbers = np.arange(recipe.homes, recipe.homes + recipe.generators, dtype=np.int32)
    own_share = _OWN_SHARE if recipe.grid else 1.0
    generators = Generators(rng, numbers, own_share * homes.peak_kw, PRICE_CAP)
    for now in _weather(recipe):
        blocks = homes.blocks(now)
        if recipe.inelastic:
            yield _join(inelastic_blocks(blocks, numbers, now, PRICE_CAP))
            continue
        least_kw = sum(float(np.maximum(block.p_min_kw, 0).sum()) for block in blocks)
        most_kw = sum(float(block.p_max_kw.sum()) for block in blocks)
        yield _join(blocks + generators.blocks(now, own_share * least_kw, own_share * most_kw))


def _weather(recipe: Recipe) -> Iterator[Conditions]:
    """Cloud and wind wander. With price jumps, every sixth interval is scarce and every sixth a gale."""
    rng, drift = np.random.default_rng([recipe.seed, 1]), np.zeros(2)
    for interval in range(recipe.intervals):
        hour = (recipe.start_hour + interval / _INTERVALS_AN_HOUR) % 24
        drift = 0.97 * drift + rng.normal(0, 0.2, 2)
        clear, wind = 1 / (1 + np.exp(-drift))
        daylight = max(0.0, math.sin(math.pi * (hour - 7) / 11)) if 7 < hour < 18 else 0.0
        now = Conditions(hour, daylight * (0.2 + 0.6 * clear), wind, markup=1.0)
        if recipe.price_jumps and interval % 6 == 2:
            now = replace(now, sun=0.0, wind=0.0, markup=150.0)
        elif recipe.price_jumps and interval % 6 == 4:
            now = replace(now, wind=8.0)
        yield now


def _join(blocks: list[Block]) -> Bids:
    kinds = np.array([_DEVICES.index(block.device) for block in blocks], np.int32)
    _, agents, *numbers = zip(*blocks, strict=True)
    device = np.repeat(kinds, [len(agent) for agent in agents])
    return Bids(_DEVICES, np.concatenate(agents), device, *map(np.concatenate, numbers))
