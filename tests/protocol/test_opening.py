"""The one function that lets the cells' totals be opened."""

from typing import get_args

import pytest

from hushgrid.protocol.coordinator.opening import CellEvidence, Standing, objection

GENERATORS = CellEvidence("whole", True, 0, 0)
HOMES = CellEvidence("whole", False, 2500, 0)
FLEET = [GENERATORS, *[HOMES] * 100]
OBJECTIONS = {
    "whole": None,
    "unanswered": "deadline",
    "in_doubt": "deadline",
    "false": "no_certificate",
    "in_an_outage": None,
}


@pytest.mark.parametrize("standing", get_args(Standing))
def test_the_smallest_cell_holds_up_the_fleet_unless_it_is_whole_or_in_an_outage(standing):
    assert objection([*FLEET, CellEvidence(standing, False, 0, 0)], 1000) == OBJECTIONS[standing]


def test_no_outage_lets_it_go_on_without_a_cell_of_generators():
    assert objection([*FLEET, GENERATORS._replace(standing="in_an_outage")], 1000) == "deadline"


def test_it_needs_enough_homes_and_nearly_all_with_cover():
    assert objection(FLEET, 250_001) == "too_few_homes"
    assert objection([*FLEET, HOMES._replace(without_cover=1200)], 1000) is None
    assert objection([*FLEET, HOMES._replace(without_cover=1300)], 1000) == "too_little_cover"
