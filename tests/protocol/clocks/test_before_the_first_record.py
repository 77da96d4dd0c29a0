"""An auditor whose log is in doubt signs no head, but still bears out a host's time."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.street import A_HOME, ALL_IN, LEADER, Street
from tests.protocol.support import once_at


def street_with_a_jump(moment, ahead_s=3600.0):
    """The leader dies as the home's clock is set, so the home must join the first interval a second time."""
    street = Street(homes=12)

    def strike():
        street.cluster.clock_offsets_s[Peer("host", A_HOME)] = ahead_s
        street.cluster.kill(LEADER, 0.5)

    once_at(street.cluster, moment, 0, strike)
    return street


@pytest.mark.parametrize("ahead_s", [3600.0, -30.0])
@pytest.mark.parametrize("moment", ["before saving bids", "before saving passes", "sending Branch"])
def test_a_home_whose_clock_is_set_in_the_first_interval_keeps_its_place(moment, ahead_s):
    street = street_with_a_jump(moment, ahead_s)
    assert street.outcomes == [ALL_IN] and street.cluster.clock_offsets_s
    assert [act.setpoints.has_fresh_rows for act in street.cluster.acts if act.host == A_HOME] == [True]


def test_a_time_that_the_auditor_has_not_signed_bears_out_nothing():
    street = street_with_a_jump("sending Branch")
    street.alter(LEADER, m.SignedTime, lambda time: m.SignedTime(time.nonce, time.at + 0.001, time.signature))
    assert street.outcomes == [("fresh", {A_HOME})] and street.struck
