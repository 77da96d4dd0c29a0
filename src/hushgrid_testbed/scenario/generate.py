"""Makes a realistic scenario of any size. The same recipe always gives the same scenario."""

from pathlib import Path

import numpy as np

from hushgrid.market.units import Index
from hushgrid.system.errors import BadInput
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.grid import sample_grid, shaped
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.ratings import largest_bids_kw
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.scenario.scenario import MAX_HOSTS, Settings, check_settings, write_scenario

__all__ = ["STANDARD_FAULTS", "Recipe", "generate", "ring_of_layers"]

STANDARD_FAULTS = Faults(
    seed=1,
    agent_churn=0.02,
    loss=0.01,
    duplicate=0.01,
    reorder=0.01,
    control_loss=0.01,
    slow_hosts=1,
    slow_delay_ms=2000,
)

_MOST_HOMES = 10_000_000
_HOMES_A_GENERATOR = 200_000  # keeps the largest generator's bid within the fixed-point range


def generate(folder: Path, recipe: Recipe) -> None:
    """Homes are numbered first, then generators."""
    settings = Settings(
        name=f"{recipe.homes}-homes",
        intervals=recipe.intervals,
        price_floor=PRICE_FLOOR,
        price_cap=PRICE_CAP,
        min_share=recipe.min_share,
        faults=recipe.faults,
    )
    check_settings(settings, "the options")
    _check(recipe)
    generator = np.arange(recipe.homes + recipe.generators) >= recipe.homes
    host = links = None
    if recipe.hosts is not None:
        host = spread(generator, recipe.hosts, recipe.uneven)
        links = None if recipe.diameter is None else ring_of_layers(recipe.hosts, recipe.diameter)
    grid = (
        sample_grid(recipe.homes, recipe.intervals, recipe.start_hour, recipe.seed) if recipe.grid else None
    )
    grid = shaped(grid) if grid and recipe.shaped else grid
    rating_kw = None
    if recipe.rating_kw is not None:
        fits = largest_bids_kw(sample_bids(recipe), len(generator)) <= recipe.rating_kw
        rating_kw = np.where(fits & ~generator, recipe.rating_kw, np.inf)
    bids = sample_bids(recipe)
    write_scenario(folder, settings, generator, bids, host, links, grid=grid, rating_kw=rating_kw)


def ring_of_layers(hosts: int, diameter: int) -> Index:
    """Each host links to all of the next layer. Layers have two hosts or more, so any one host may go."""
    layers = np.array_split(np.arange(hosts), diameter)
    pairs = zip(layers, layers[1:] + layers[:1], strict=True)
    return np.array([(src, dst) for here, there in pairs for src in here for dst in there], np.int32)


def _check(recipe: Recipe) -> None:
    agents, hosts = recipe.homes + recipe.generators, recipe.hosts
    fewest_generators = 1 if recipe.homes <= _HOMES_A_GENERATOR else 4 * (recipe.homes // 1_000_000 + 1)
    rules = {
        f"--homes must be from 1 to {_MOST_HOMES}": 1 <= recipe.homes <= _MOST_HOMES,
        f"--generators must be from {fewest_generators} to 100000": (
            fewest_generators <= recipe.generators <= 100_000
        ),
        "--grid takes at most 6000000 --homes": not recipe.grid or recipe.homes <= 6_000_000,
        "--shaped needs --grid": recipe.grid or not recipe.shaped,
        "--start-hour must be from 0 to 24": 0 <= recipe.start_hour <= 24,
        "--rating-kw must be above 0": recipe.rating_kw is None or recipe.rating_kw > 0,
        "--liars must not exceed --homes": recipe.faults.liars <= recipe.homes,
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
