"""The one function that lets the cells' totals be opened."""

from typing import get_args

import pytest

from hushgrid.protocol.coordinator.opening import CellEvidence, Standing, objection
from hushgrid.protocol.messages import Doubts

GENERATORS = CellEvidence("whole", True, 0, 0)
HOMES = CellEvidence("whole", False, 2500, 0)
FLEET = [GENERATORS, *[HOMES] * 100]
AMONG = 250_000
OBJECTIONS = {
    "whole": None,
    "unanswered": "deadline",
    "in_doubt": "deadline",
    "false": "no_certificate",
    "in_an_outage": None,
}


@pytest.mark.parametrize("standing", get_args(Standing))
def test_the_smallest_cell_holds_up_the_fleet_unless_it_is_whole_or_in_an_outage(standing):
    assert objection([*FLEET, CellEvidence(standing, False, 0, 0)], 1000, AMONG) == OBJECTIONS[standing]


def test_no_outage_lets_it_go_on_without_a_cell_of_generators():
    assert objection([*FLEET, GENERATORS._replace(standing="in_an_outage")], 1000, AMONG) == "deadline"


def test_it_needs_enough_homes_and_nearly_all_with_cover():
    assert objection(FLEET, 250_001, AMONG) == "too_few_homes"
    assert objection([*FLEET, HOMES._replace(without_cover=1200)], 1000, AMONG) is None
    assert objection([*FLEET, HOMES._replace(without_cover=1300)], 1000, AMONG) == "too_little_cover"


@pytest.mark.parametrize(("kind", "most"), [("recent", 250), ("back", 250), ("unheard", 1250)])
def test_the_doubts_of_all_cells_add_up(kind, most):
    fleet = [HOMES._replace(doubts=Doubts(**{kind: most / 100}))] * 100
    assert objection(fleet, 1000, AMONG) is None
    assert objection([*fleet, HOMES._replace(doubts=Doubts(**{kind: 1}))], 1000, AMONG) == "deadline"
