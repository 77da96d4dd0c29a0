"""The week's study still runs, on every town and for every operator."""

import pytest

from benchmarks.privacy.week import HEADING, Study, rows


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
