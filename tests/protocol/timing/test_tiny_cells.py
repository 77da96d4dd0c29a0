"""A cell of a few homes clears if two of them can cover each other before the deadline."""

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.street import Street
from tests.protocol.support import once_at


@pytest.mark.parametrize("away_s", [20.0, 30.0])
def test_the_last_home_of_a_cell_is_covered_by_a_neighbour_that_has_come_back(away_s):
    """Hosts 2, 4 and 6 are a cell. One dies in the pass, and nothing that another hands in arrives."""
    street = Street("cells", homes=6)
    cluster = street.cluster
    once_at(cluster, "sending Begin", 0, lambda: cluster.kill(Peer("host", 2), 1e6))
    street.alter(4, m.HandIn, lambda said: said if cluster.network.now > away_s else None)
    assert street.outcomes == [("fresh", {2})] and street.struck


def test_a_home_that_cuts_itself_off_from_its_only_neighbour_costs_the_others_no_interval():
    """Host 0 has most of the homes, and is the only neighbour of host 2."""
    street = Street(homes=60, host=[*[0] * 58, 1, 2, 3, 4], deadline_s=25.0)
    street.alter(2, m.Seed, lambda _: None)
    street.alter(2, m.Ready, lambda said: replace(said, heard={}))
    assert street.outcomes == [("fresh", {2})]


def test_a_neighbour_that_has_restarted_exchanges_new_seeds_with_a_home_that_has_no_other():
    """Hosts 2 and 4 are a cell. The first restarts, and no seed of the second arrives."""
    street = Street("cells", homes=4, first_gate_s=20.0)
    street.cluster.network.after(10.0, lambda: street.cluster.kill(Peer("host", 2), 1.0))
    street.alter(4, m.Seed, lambda _: None)
    assert street.outcomes == [("fresh", set())] and street.struck


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one home is over 0.5% of a small fleet")
def test_one_home_that_nobody_can_cover_costs_the_others_no_interval():
    street = Street("cells", homes=6, deadline_s=15.0)
    for host in 2, 4:
        street.cluster.kill(Peer("host", host), 1e6)
    assert street.record.reason != "too_little_cover"
