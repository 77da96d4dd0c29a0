"""A fresh record should be followed by every participant that stays up."""

import pytest

from hushgrid.fleet.names import Peer
from tests.protocol.street import A_HOME, Street
from tests.protocol.support import once_at

FAULTS = {
    "the ledger is away for a period": lambda cluster: setattr(cluster.ledger, "down_until", 70.0),
    "a host's clock jumps": lambda cluster: cluster.clock_offsets_s.update({Peer("host", A_HOME): 30}),
}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a signed record stands, though it is not followed"
)
@pytest.mark.parametrize("fault", FAULTS)
def test_even_after_a_fault_at_its_commit(fault):
    street = Street(homes=12, intervals=2)
    once_at(street.cluster, "sending Countersignature", 0, lambda: FAULTS[fault](street.cluster))
    assert street.record.not_acted.tolist() == []
