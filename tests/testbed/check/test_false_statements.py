"""The judge fails a record that says something false about who was enrolled, took part or acted."""

import dataclasses

import pytest

from hushgrid_testbed.scenario.markets import HARD_MARKETS, one_after_another
from tests.protocol.support import steady
from tests.testbed.check.correct_run import correct_run

FIRST, ABSENT, AFTER_ABSENT, LATE, AFTER_LATE, SHORTAGE = range(6)
CRASHED = 5


@pytest.fixture
def run():
    shortage = HARD_MARKETS["shortage"](7)
    market = one_after_another([steady(7, 5), dataclasses.replace(shortage, rows=shortage.rows[:1])])
    made = correct_run(market, left_out={ABSENT: [CRASHED]}, late=[LATE])
    assert made.judge().ok
    return made


@pytest.mark.parametrize(
    ("interval", "change", "words"),
    [
        (FIRST, {"homes": 6}, "homes is 6"),
        (ABSENT, {"homes": 7}, "homes is 7"),
        (LATE, {"homes": 7}, "homes is 7"),
        (SHORTAGE, {"homes": 0}, "homes is 0"),
        (FIRST, {"homes_enrolled": 8}, "homes_enrolled is 8"),
        (LATE, {"homes_enrolled": 6}, "homes_enrolled is 6"),
        (FIRST, {"not_acted": [4]}, "had no setpoint"),
        (AFTER_ABSENT, {"not_acted": [CRASHED]}, "had no setpoint"),
        (AFTER_LATE, {"not_acted": [4]}, "had no setpoint"),
        (FIRST, {"enrolled": [[0, 8]]}, "enrolled does not list"),
        (AFTER_LATE, {"enrolled": [[0, 10]]}, "enrolled does not list"),
        (ABSENT, {"not_acted": None}, "not_acted is unknown"),
        (FIRST, {"passes": 0}, "no pass"),
        (SHORTAGE, {"passes": 0}, "no pass"),
        (LATE, {"consensus": "tree"}, "names a consensus"),
        (LATE, {"pass_id": 1}, "names a pass"),
        (FIRST, {"fill": 1.5}, "not between"),
        (FIRST, {"price_lo": 1e3}, "above price_hi"),
    ],
)
def test_the_judge_fails_a_record_that_states_something_false(run, interval, change, words):
    run.records[interval].update(change)
    run.rechain()
    assert [each for each in run.judge().findings if each.interval == interval and words in each.what]


def test_the_judge_fails_lists_that_are_not_under_the_root(run):
    run.records[FIRST]["left_out"] = [CRASHED]
    assert any("lists_root" in each.what for each in run.judge().findings)


def test_the_judge_wants_every_generator_that_took_part_in_the_schedule(run):
    assert run.records[FIRST]["generators"].pop(2) == 0
    run.rechain()
    assert any("lacks generator 2" in each.what for each in run.judge().findings)


@pytest.mark.parametrize("named", [False, True])
def test_the_judge_wants_a_participant_that_held_named_in_the_next_record(run, named):
    run.row(FIRST, 4, "base").update(stale=True)
    run.records[ABSENT]["not_acted"] = [4] * named
    run.rechain()
    assert any("not_acted lacks" in each.what for each in run.judge().findings) != named
