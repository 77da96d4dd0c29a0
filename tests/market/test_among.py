import numpy as np
import pytest

from hushgrid.market.units import among


@pytest.mark.parametrize("count", [0, 1, 3, 5000])
@pytest.mark.parametrize("wild", [[], [-5], [-(2**31), 2**31 - 1]])
def test_among_is_isin_at_every_size_and_for_any_numbers(count, wild):
    draw = np.random.default_rng(count)
    agents = draw.integers(0, 9000, 1000, np.int32)
    others = np.array([*draw.integers(0, 9000, count), *wild], np.int32)
    assert among(agents, others).tolist() == [agent in set(others.tolist()) for agent in agents.tolist()]
