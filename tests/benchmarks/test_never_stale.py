"""One exact set is enough, and a home's traffic stays small. The benchmark plays more seeds and sizes."""

import dataclasses

import msgspec
import pytest

from benchmarks.clearing.never_stale import STRIKES, has_failed, run, setup_of
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster

HOMES = 3000


@pytest.mark.slow
def test_with_price_jumps_an_interval_takes_two_passes_at_most_and_a_home_sends_35_kb():
    result = run("jumps", HOMES, seed=0)
    assert not has_failed(result), result
    assert max(result["passes"]) == 2
    assert result["kb_a_home"] <= 35


@pytest.mark.slow
@pytest.mark.parametrize(("case", "most_passes"), [("flat", 2), ("inelastic", 2), ("churn", 3)])
def test_no_interval_is_stale_in_a_hard_market(case, most_passes):
    result = run(case, HOMES, seed=0)
    assert (result["stale"], result["findings"]) == (0, [])
    assert max(result["passes"]) <= most_passes


@pytest.mark.slow
@pytest.mark.parametrize("seed", [3, 14])
@pytest.mark.parametrize("case", STRIKES)
def test_no_interval_is_stale_when_something_dies_or_changes_in_mid_clearing(case, seed):
    result = run(case, HOMES, seed)
    assert not has_failed(result), result
    assert len(result["struck"]) >= 3
    assert max(result["passes"]) <= 3


@pytest.mark.slow
def test_hosts_whose_homes_die_during_every_step_of_a_slow_recovery_keep_their_place():
    setup = setup_of("churn", HOMES, 0, "tree")
    slow = msgspec.structs.replace(setup.faults, delay_ms=30, jitter_ms=10)
    cluster = Cluster(dataclasses.replace(setup, faults=slow), 0)
    cluster.run()
    assert ("endless_recovery" in cluster.network.dropped, audit(cluster)) == (False, [])
