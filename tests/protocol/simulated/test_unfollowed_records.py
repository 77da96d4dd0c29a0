"""A fresh record should be followed by every participant that stays up."""

import pytest

from hushgrid.fleet.names import Peer
from tests.protocol.street import A_HOME, Street
from tests.protocol.support import once_at


def not_acted_after(fault) -> list[int]:
    street = Street(homes=12, intervals=2)
    once_at(street.cluster, "sending Countersignature", 0, lambda: fault(street.cluster))
    return street.record.not_acted.tolist()


@pytest.mark.parametrize("by_s", [30, -30, 3600])
def test_even_if_a_hosts_clock_jumps_at_its_commit(by_s):
    assert not_acted_after(lambda cluster: cluster.clock_offsets_s.update({Peer("host", A_HOME): by_s})) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a signed record stands, though it is not followed"
)
def test_even_if_the_ledger_is_away_for_a_period_from_its_commit():
    assert not_acted_after(lambda cluster: setattr(cluster.ledger, "down_until", 70.0)) == []
