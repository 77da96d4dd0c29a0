"""Masks decay by round, hide a row, and sum to zero."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.consensus.masks import SECRET_ROUNDS, SecretEdge
from hushgrid.market.units import MAX_FLEET_KW
from hushgrid.proof import UNITS_PER_KW, Row
from tests.consensus.support import PROBES, Cell
from tests.proof.support import context_of

WIDE = context_of(4000)


@pytest.mark.parametrize("layer", range(SECRET_ROUNDS + 1))
def test_masks_are_uniform_and_a_quarter_as_large_in_each_round(layer):
    shares = np.array(SecretEdge(1, layer, b"seed").mask(WIDE).cells(), float) / 2.0**105
    shares *= 4 ** (layer % SECRET_ROUNDS)
    assert np.abs(shares).max() <= 1
    assert np.sort(shares) == pytest.approx(np.linspace(-1, 1, WIDE.probes), abs=0.06)


def test_masks_are_independent_across_edges_rounds_seeds_plans_and_passes():
    edge = SecretEdge(1, 0, b"seed")
    edges = [edge, replace(edge, number=2), replace(edge, layer=1), replace(edge, seed=b"other")]
    contexts = [replace(WIDE, **{field: b"other"}) for field in ("preparation", "announcement", "token")]
    masks = [*(each.mask(WIDE) for each in edges), *map(edge.mask, contexts)]
    assert np.corrcoef(np.array([mask.cells() for mask in masks], float)) == pytest.approx(
        np.eye(7), abs=0.06
    )


def test_each_row_is_far_from_its_input_and_all_add_up_to_the_true_total():
    cell = Cell(40, 1)
    assert {layer % SECRET_ROUNDS for layer in cell.plan.layers.values()} == {0, 1, 2}
    for host, row in cell.rows.items():
        assert min(map(abs, (row - cell.inputs[host]).cells())) > MAX_FLEET_KW * UNITS_PER_KW
    assert Row.sum(PROBES, cell.rows.values()) == cell.total(range(40))
