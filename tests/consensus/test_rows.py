import numpy as np
import pytest

from hushgrid.consensus import rows
from hushgrid.consensus.inputs import responses
from hushgrid.market.bids import Bids
from hushgrid.market.price_grid import price_grid


def table(draw, count):
    return draw.integers(-(2**63), 2**63, (count, 7))


def both_ways(monkeypatch, call):
    assert rows.native, "the C module was not built"
    native = call(np.random.default_rng(1))
    monkeypatch.setattr(rows, "native", None)
    for got, due in zip(native, call(np.random.default_rng(1)), strict=True):
        assert np.array_equal(got, due)


def test_enter_is_the_same_in_c_even_off_the_wire(monkeypatch):
    def call(draw):
        running_sum, mass = table(draw, 50), table(draw, 9)
        unaligned = np.frombuffer(b"x" + table(draw, 20).tobytes(), np.int64, offset=1).reshape(20, 7)
        edges = draw.permutation(50)[:20].astype(np.int32)
        rows.enter(running_sum, edges, unaligned, mass, draw.integers(0, 9, 20, np.int32))
        return running_sum, mass

    both_ways(monkeypatch, call)


def test_charge_is_the_same_in_c(monkeypatch):
    def call(draw):
        masks, debt = table(draw, 50), table(draw, 9)
        rows.charge(masks, draw.integers(0, 9, 50, np.int32), debt, table(draw, 9))
        return masks, debt

    both_ways(monkeypatch, call)


def test_add_rows_is_the_same_in_c(monkeypatch):
    def call(draw):
        target = table(draw, 9)
        rows.add_rows(target, draw.integers(0, 9, 50, np.int32), table(draw, 50))
        return (target,)

    both_ways(monkeypatch, call)


def test_deal_is_the_same_in_c_at_every_degree(monkeypatch):
    def call(draw):
        mass, debt, each = table(draw, 9), table(draw, 9), table(draw, 9)
        mass[:, :3] = debt[:, 1:4] = -(2**63), 2**63 - 1, -6
        rows.deal(mass, debt, np.arange(9, dtype=np.int32), each)
        return mass, debt, each

    both_ways(monkeypatch, call)


@pytest.mark.parametrize("agents", [1, 300])
def test_responses_are_the_same_in_c_for_slopes_steps_and_fixed_loads(monkeypatch, agents):
    limits = -500.0, 4000.0
    grid = price_grid(limits)

    def call(draw):
        count = 5 * agents
        prices = np.sort(draw.choice([*limits, *grid[1:-1:200], 0.3, 61.7], (2, count)), axis=0)
        powers = np.sort(draw.choice(draw.normal(0, 1e4, 8), (2, count)), axis=0)
        agent = 3 * draw.integers(0, agents, count, np.int32)
        bids = Bids(("load",), agent, 0 * agent, *powers[::-1], *prices)
        return (responses(bids, 3 * np.arange(agents + 1, dtype=np.int32), grid, limits, len(grid) + 2),)

    both_ways(monkeypatch, call)


def test_edge_rows_are_an_array_that_stores_only_what_is_written():
    draw = np.random.default_rng(1)
    sparse, dense = rows.EdgeRows(600, 7), np.zeros((600, 7), np.int64)
    for count in (1, 0, 5, 20, 3, 40):
        edges = draw.permutation(100)[:count]
        sparse[edges] = dense[edges] = table(draw, count)
        sparse.expect(10)
        assert np.array_equal(sparse[:], dense)
        assert np.array_equal(sparse[edges, -2:], dense[edges, -2:])
    assert sparse.stored.nbytes < dense.nbytes / 4


def test_split_is_the_same_in_c_at_every_degree(monkeypatch):
    def call(draw):
        mass, running_sum = table(draw, 9), table(draw, 50)
        mass[:, :3] = -(2**63), 2**63 - 1, -6
        local_indices = np.repeat(np.arange(9, dtype=np.int32), np.arange(9))
        rows.split(mass, local_indices, running_sum, draw.permutation(50)[:36].astype(np.int32))
        return mass, running_sum

    both_ways(monkeypatch, call)


@pytest.mark.parametrize(("local_indices", "edges"), [([2], [0]), ([0], [5]), ([0], [-1]), ([0, 0], [0])])
def test_split_refuses_to_step_outside_an_array(local_indices, edges):
    draw = np.random.default_rng(1)
    with pytest.raises(ValueError, match="outside"):
        rows.split(table(draw, 2), np.int32(local_indices), table(draw, 5), np.int32(edges))


@pytest.mark.parametrize(("edge", "local_index", "count"), [(5, 0, 1), (-1, 0, 1), (0, 2, 1), (0, 0, 2)])
def test_c_refuses_to_step_outside_an_array(edge, local_index, count):
    draw = np.random.default_rng(1)
    with pytest.raises(ValueError, match="outside"):
        rows.enter(
            table(draw, 5), np.int32([edge]), table(draw, count), table(draw, 2), np.int32([local_index])
        )
