"""A host whose own arithmetic loses mass stops, and does not report."""

import pytest

from hushgrid.consensus import running_sums
from tests.findings.simulated import steady
from tests.protocol.simulated.support import cluster_for


@pytest.mark.parametrize("in_open_rounds", [False, True])
def test_mass_that_is_heard_and_not_credited_is_noticed(monkeypatch, in_open_rounds):
    hear = running_sums.HeardSums.hear
    widths = set()

    def leaky(sums, round_number, edges, totals, mass):
        widths.add(mass.shape[1])
        with_weight = mass.shape[1] > min(widths)
        hear(sums, round_number, edges, totals, mass.copy() if with_weight == in_open_rounds else mass)

    monkeypatch.setattr(running_sums.HeardSums, "hear", leaky)
    with pytest.raises(AssertionError, match="mass was not conserved"):
        cluster_for(steady(20, 1)).run()
