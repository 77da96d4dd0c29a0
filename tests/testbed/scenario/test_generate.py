"""Generated fleets clear, with reserve, and have the shape that was asked for."""

from pathlib import Path

import numpy as np
import pytest
from scipy.sparse.csgraph import shortest_path

from hushgrid.market.bids import Bids
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.generate import (
    PRICE_CAP,
    PRICE_FLOOR,
    STANDARD_FAULTS,
    Recipe,
    generate,
    sample_bids,
)
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.scenario import load_scenario


def price(bids: Bids) -> float:
    low, high = PRICE_FLOOR, PRICE_CAP
    while high - low > 0.01:
        middle = (low + high) / 2
        low, high = (middle, high) if bids.power_kw(middle).sum() > 0 else (low, middle)
    return low


@pytest.mark.parametrize("homes", [5, 100, 2000])
def test_the_whole_day_clears_without_a_third_of_the_hosts(homes: int) -> None:
    host, rng = spread(np.arange(homes + 60) >= homes, 12), np.random.default_rng(0)
    for bids in sample_bids(Recipe(homes, intervals=288, price_jumps=True)):
        assert not len(bids.unsound_agents())
        left = bids.select(np.isin(host[bids.agent], rng.choice(12, 8, replace=False)))
        assert left.power_kw(PRICE_FLOOR).sum() > 0 > left.power_kw(PRICE_CAP + 0.01).sum()


def test_prices_follow_the_day_and_jump_only_when_asked() -> None:
    day = np.array([price(bids) for bids in sample_bids(Recipe(1000, intervals=288, start_hour=0))])
    assert day[19 * 12 : 21 * 12].mean() > 2 * day[11 * 12 : 13 * 12].mean()
    assert day.max() < 300
    jumpy = [price(bids) for bids in sample_bids(Recipe(1000, intervals=6, price_jumps=True))]
    assert jumpy[2] > 100 * jumpy[1] > 0 > jumpy[4]


def test_hosts_faults_and_a_few_very_large_homes_are_written(tmp_path: Path) -> None:
    generate(tmp_path, Recipe(20_000, intervals=1, hosts=16, uneven=1000, faults=STANDARD_FAULTS))
    scenario = load_scenario(tmp_path)
    assert scenario.settings.faults == STANDARD_FAULTS and scenario.host is not None
    sizes = np.bincount(scenario.host)
    assert len(sizes) == 16 and 1000 <= sizes.max() / sizes.min() < 1200
    bids = scenario.bids(0)
    base_kw = bids.p_max_kw[bids.device == bids.names.index("base")]
    assert len(base_kw) == 20_000 and base_kw.max() > 30 * np.median(base_kw)


def test_an_imposed_graph_has_its_diameter_and_survives_any_one_host(tmp_path: Path) -> None:
    generate(tmp_path, Recipe(400, intervals=1, hosts=200, diameter=45))
    links, graph = load_scenario(tmp_path).links, np.zeros((200, 200))
    assert links is not None
    graph[links[:, 0], links[:, 1]] = 1
    assert shortest_path(graph).max() == 45
    for gone in range(200):
        assert np.isfinite(shortest_path(np.delete(np.delete(graph, gone, 0), gone, 1)).max())


@pytest.mark.parametrize(
    "recipe",
    [
        Recipe(0),
        Recipe(5, generators=0),
        Recipe(5, uneven=10),
        Recipe(5, hosts=66),
        Recipe(5, hosts=9, diameter=5),
    ],
)
def test_an_impossible_recipe_is_refused(tmp_path: Path, recipe: Recipe) -> None:
    with pytest.raises(BadInput, match="--"):
        generate(tmp_path, recipe)
    assert not any(tmp_path.iterdir())
