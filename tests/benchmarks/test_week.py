"""The week's study still runs, on every town and for every operator."""

import pytest

from benchmarks.privacy import residual
from benchmarks.privacy.week import HEADING, Study, rows
from hushgrid.market.connection import RESIDUAL_STEP_KW
from hushgrid_testbed.attack.slow import judge


@pytest.mark.slow
@pytest.mark.parametrize(
    ("operator", "town"),
    [
        ("honest", "sample"),
        ("2 columns", "closed loop"),
        ("16 columns", "frozen"),
        ("whole ladders", "steady"),
    ],
)
def test_an_hour_of_the_study(operator: str, town: str) -> None:
    study = Study(operator, town, 200)
    table = list(rows(study, [study.attack(0, {"hour": 12})]))
    assert [len(row) for row in table] == [len(HEADING)] * 3


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exact totals differ by who was missing")
def test_two_days_of_totals_keep_the_response_to_price_private_in_a_small_fleet() -> None:
    cases = Study("honest", "steady", 600).attack(0, {"span": 2 * 288})["span"]["sensitivity, whole run"]
    assert judge.tally(cases)[judge.REGRESSION].gain <= 0.01


@pytest.mark.slow
def test_the_exact_residual_gives_homes_away_and_the_coarse_one_does_not() -> None:
    meters = residual.Meter(0.0, 0.0), residual.Meter(0.0, RESIDUAL_STEP_KW)
    found = residual.attack(Study("honest", "steady", 3000, residual.FAULTS["0.04%"]), meters, 576, 0)
    exact, coarse = (judge.tally(cases)[judge.RESIDUAL] for cases in found)
    assert (exact.verdict, coarse.verdict) == ("gains", "holds")
