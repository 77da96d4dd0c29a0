"""What `hushgrid home --status` says of the whole home."""

import pytest

from hushgrid.devices.reports import HouseholdStatus
from hushgrid.services.home.status import HomeStatus, describe
from hushgrid.services.home.traffic import Sent, Traffic


@pytest.mark.parametrize(("stale_for", "so_long"), [(1, ""), (3, " for 3 intervals")])
def test_it_counts_stale_intervals_only_where_their_number_is_known(stale_for, so_long):
    status = HomeStatus(HouseholdStatus(40, "hash", 80.0, stale_for, {}), Traffic(Sent(), 0, 0), None)
    assert describe(status).startswith(f"Interval 40: STALE, no fresh setpoint{so_long}\n")


@pytest.mark.parametrize("is_relieving", [False, True])
def test_it_says_why_devices_hold_back_in_a_relief(is_relieving):
    household, traffic = HouseholdStatus(40, "hash", 80.0, 0, {}), Traffic(Sent(), 0, 0)
    said = describe(HomeStatus(household, traffic, None, is_relieving=is_relieving))
    assert ("substation is being relieved" in said) == is_relieving
