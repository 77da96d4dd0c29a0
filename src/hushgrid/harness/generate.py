"""Makes a realistic scenario of any size. The same recipe always gives the same scenario."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from hushgrid.harness.faults import Faults
from hushgrid.harness.placement import spread
from hushgrid.harness.sample_generators import Generators
from hushgrid.harness.sample_homes import Block, Conditions, Homes
from hushgrid.harness.scenario import MAX_HOSTS, Settings, check_settings, write_scenario
from hushgrid.market.bids import Bids
from hushgrid.market.errors import BadInput
from hushgrid.market.units import Index

PRICE_FLOOR, PRICE_CAP = -1000.0, 17500.0
STANDARD_FAULTS = Faults(
    seed=1, agent_churn=0.02, loss=0.01, duplicate=0.01, reorder=0.01, slow_hosts=1, slow_delay_ms=2000
)

_DEVICES = ("base", "solar", "battery", "heat_pump", "ev", "unit")
_INTERVALS_AN_HOUR = 12
_MOST_HOMES = 10_000_000
_HOMES_A_GENERATOR = 200_000  # keeps the largest generator's bid within the fixed-point range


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
    faults: Faults = field(default_factory=Faults)


def generate(folder: Path, recipe: Recipe) -> None:
    """Homes are numbered first, then generators."""
    settings = Settings(
        name=f"{recipe.homes}-homes",
        intervals=recipe.intervals,
        price_floor=PRICE_FLOOR,
        price_cap=PRICE_CAP,
        faults=recipe.faults,
    )
    check_settings(settings, "the options")
    _check(recipe)
    generator = np.arange(recipe.homes + recipe.generators) >= recipe.homes
    host = links = None
    if recipe.hosts is not None:
        host = spread(generator, recipe.hosts, recipe.uneven)
        links = None if recipe.diameter is None else ring_of_layers(recipe.hosts, recipe.diameter)
    write_scenario(folder, settings, generator, sample_bids(recipe), host, links)


def sample_bids(recipe: Recipe) -> Iterator[Bids]:
    rng = np.random.default_rng(recipe.seed)
    homes = Homes(rng, recipe.homes)
    numbers = np.arange(recipe.homes, recipe.homes + recipe.generators, dtype=np.int32)
    generators = Generators(rng, numbers, homes.peak_kw, PRICE_CAP)
    for now in _weather(recipe):
        blocks = homes.blocks(now)
        least_kw = sum(float(np.maximum(block.p_min_kw, 0).sum()) for block in blocks)
        most_kw = sum(float(block.p_max_kw.sum()) for block in blocks)
        yield _join(blocks + generators.blocks(now, least_kw, most_kw))


def ring_of_layers(hosts: int, diameter: int) -> Index:
    """Each host links to all of the next layer. Layers have two hosts or more, so any one host may go."""
    layers = np.array_split(np.arange(hosts), diameter)
    pairs = zip(layers, layers[1:] + layers[:1], strict=True)
    return np.array([(src, dst) for here, there in pairs for src in here for dst in there], np.int32)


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


def _check(recipe: Recipe) -> None:
    agents, hosts = recipe.homes + recipe.generators, recipe.hosts
    fewest_generators = 1 if recipe.homes <= _HOMES_A_GENERATOR else 4 * (recipe.homes // 1_000_000 + 1)
    rules = {
        f"--homes must be from 1 to {_MOST_HOMES}": 1 <= recipe.homes <= _MOST_HOMES,
        f"--generators must be from {fewest_generators} to 100000": (
            fewest_generators <= recipe.generators <= 100_000
        ),
        "--start-hour must be from 0 to 24": 0 <= recipe.start_hour <= 24,
        "--seed must not be negative": recipe.seed >= 0,
        "--uneven must be from 1 to 1e9": 1 <= recipe.uneven <= 1e9,
        "--uneven and --diameter need --hosts": hosts is not None
        or (recipe.uneven, recipe.diameter) == (1, None),
        f"--hosts must be from 1 to {min(agents, MAX_HOSTS)}": (
            hosts is None or 1 <= hosts <= min(agents, MAX_HOSTS)
        ),
        "--slow-hosts must not exceed --hosts": hosts is None or recipe.faults.slow_hosts <= hosts,
        "--diameter must be from 2 to half of --hosts": (
            recipe.diameter is None or 2 <= recipe.diameter <= (hosts or 0) // 2
        ),
    }
    for rule, kept in rules.items():
        if not kept:
            raise BadInput(rule)
