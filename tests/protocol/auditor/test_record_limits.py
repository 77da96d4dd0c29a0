"""The auditor signs any figure that the documented limits of a fleet can give."""

import pytest

from hushgrid.market.units import MAX_FLEET_KW
from hushgrid.protocol.auditor.record_limits import check_limits
from hushgrid.protocol.auditor.rules import Refused
from hushgrid.protocol.record import Record
from tests.protocol.auditor.support import fleet_of
from tests.records import with_lists


def check(**figures):
    fields = {"gate_closed_at": 0.0, "committed_at": 0.0} | figures
    check_limits(
        with_lists(Record(interval=0, status="stale", prev_hash=None, **fields)), None, fleet_of(20), 0.0
    )


def test_a_power_may_be_the_whole_fleets_but_a_time_must_be_a_date():
    check(imbalance_kw=MAX_FLEET_KW)
    for figures in {"imbalance_kw": 10 * MAX_FLEET_KW}, {"committed_at": MAX_FLEET_KW}:
        with pytest.raises(Refused, match="malformed"):
            check(**figures)
