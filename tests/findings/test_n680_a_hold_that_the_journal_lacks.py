"""The judge blamed a generator for a hold that its host's saved rows did not show (N680)."""

import pytest

from hushgrid_testbed.simulator.campaign import play


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N680: the saved row is not the hold")
def test_a_generator_that_keeps_its_hold_after_late_records_is_not_blamed():
    assert play(9300749)[2] == []
