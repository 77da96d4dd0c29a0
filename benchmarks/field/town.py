"""The scenario of the field benchmark: a town's bids, and its faults."""

import argparse
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.field import real_lines
from benchmarks.field.real_home import REAL_HOME, with_the_real_home
from hushgrid.market.bids import Bids, Row
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.scenario.scenario import Settings, write_scenario

MARKETS = ("usual", "inelastic", "shortage", "flat")


def write_town(folder: Path, arguments: argparse.Namespace) -> None:
    """The real home has the last host to itself. Homes that join later are numbered after the generators."""
    faults = msgspec.structs.replace(
        STANDARD_FAULTS,
        seed=arguments.seed,
        delay_ms=30.0,
        jitter_ms=arguments.jitter_ms,
        far_homes=arguments.far_homes,
        slow_disks=arguments.slow_disks,
        thin_lines=arguments.thin_lines,
        slow_hosts=arguments.slow_hosts,
        churn_over=arguments.churn_over,
    )
    if arguments.spare_servers:
        faults = msgspec.structs.replace(faults, spare_servers=True)
    if arguments.real_loss is not None:
        faults = msgspec.structs.replace(faults, **real_lines.FAULTS)
    homes = arguments.homes + arguments.joining * (arguments.intervals - 1)
    recipe = Recipe(homes, arguments.generators, arguments.intervals, seed=arguments.seed, price_jumps=True)
    settings = Settings(
        name="town",
        intervals=recipe.intervals,
        price_floor=PRICE_FLOOR,
        price_cap=PRICE_CAP,
        min_share=arguments.min_share,
        faults=faults,
    )
    numbers = np.arange(homes + recipe.generators, dtype=np.int32)
    numbers[arguments.homes :] = np.roll(numbers[arguments.homes :], -recipe.generators)
    generator = np.isin(np.arange(len(numbers)), numbers[homes:])
    host = spread(generator, arguments.emulators)
    host[REAL_HOME] = arguments.emulators
    bids = (
        with_the_real_home(replace(each, agent=numbers[each.agent]))
        for each in _bids(recipe, arguments.market)
    )
    write_scenario(folder, settings, generator, bids, host)


def _bids(recipe: Recipe, market: str) -> Iterator[Bids]:
    for interval, bids in enumerate(sample_bids(replace(recipe, inelastic=market != "usual"))):
        if market == "flat":
            yield _flat(recipe)
        elif market == "shortage" and interval % 2:
            share = np.where(bids.agent < recipe.homes, 1.0, 0.4)
            yield replace(bids, p_max_kw=share * bids.p_max_kw, p_min_kw=share * bids.p_min_kw)
        else:
            yield bids


def _flat(recipe: Recipe) -> Bids:
    """No home responds, and generators offer just what they need at the floor. That takes the whole grid."""
    loads = [Row(home, "base", 0.8, 0.8, 0.0, 0.0) for home in range(recipe.homes)]
    each_kw = 0.8 * recipe.homes / recipe.generators
    numbers = range(recipe.homes, recipe.homes + recipe.generators)
    return Bids.from_rows(
        [*loads, *(Row(n, "unit", 0.0, -each_kw, PRICE_FLOOR, PRICE_FLOOR) for n in numbers)]
    )
