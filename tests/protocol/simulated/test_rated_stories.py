"""A few of the campaign's stories with ratings, so that the inspection meets mixed faults."""

import pytest

from hushgrid.consensus.proof import is_inspected
from hushgrid_testbed.simulator.campaign import play


@pytest.mark.parametrize("cells", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_every_promise_is_kept(seed, cells):
    cluster, _, findings = play(seed, homes=15, cells=cells, ratings=True)
    assert is_inspected(cluster.setup.fleet) and findings == []
