import numpy as np
import pytest

from hushgrid.consensus import rows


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


@pytest.mark.parametrize("first", [True, False])
def test_charge_is_the_same_in_c(monkeypatch, first):
    def call(draw):
        masks, debt, before = table(draw, 50), table(draw, 9), None if first else table(draw, 50)
        rows.charge(masks, draw.integers(0, 9, 50, np.int32), debt, table(draw, 9), before)
        return masks, debt

    both_ways(monkeypatch, call)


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
