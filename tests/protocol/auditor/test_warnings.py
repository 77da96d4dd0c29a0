"""What the log shows of an operator that keeps to the rules, and still cheats."""

import numpy as np
import pytest

from benchmarks.privacy.needless_openings import as_logged, honest_day
from hushgrid.protocol.auditor.warnings import WINDOW, Lookout
from hushgrid_testbed.scenario.recipe import Recipe
from tests.protocol.auditor.support import GRID, log_of, without

HOMES = 3000
EVERYONE = np.ones(HOMES, bool)
VICTIM = 7
LESS_VICTIM = without(EVERYONE, VICTIM)


def warnings_of(logs):
    lookout = Lookout()
    return [warning for log in logs for warning in lookout.see(log)]


def churned(intervals: int, churn: float = 0.02):
    draw = np.random.default_rng(1)
    return enumerate((draw.random(HOMES) > churn) | ~LESS_VICTIM for _ in range(intervals))


CHEATS = {
    "every other interval": lambda n, up: log_of(n, up & LESS_VICTIM if n % 2 else up, bracket=GRID[:2]),
    "dropped from a later set": lambda n, up: log_of(n, up, up & LESS_VICTIM, bracket=GRID[:2]),
    "only where there is no record": lambda n, up: (
        log_of(n, up & LESS_VICTIM) if n % 2 else log_of(n, up, bracket=GRID[:2])
    ),
    "with gaps between intervals": lambda n, up: log_of(3 * n, up & LESS_VICTIM if n % 2 else up),
}


@pytest.mark.parametrize("cheat", CHEATS)
def test_a_home_that_is_dropped_again_and_again_is_named_among_the_churn(cheat):
    found = warnings_of(CHEATS[cheat](n, up) for n, up in churned(48))
    assert {(warning.code, *warning.agents) for warning in found} == {("dropped_often", VICTIM)}
    assert "agent 7 " in found[0].message


@pytest.mark.parametrize("churn", [0, 0.02, 0.2])
def test_chance_names_nobody(churn):
    assert not warnings_of(log_of(n, up) for n, up in churned(2 * WINDOW, churn))


def test_a_home_that_is_off_for_days_or_restarts_a_few_times_is_not_named():
    away = {*range(0, 20, 2), *range(100, 700)}
    assert not warnings_of(log_of(n, LESS_VICTIM if n in away else EVERYONE) for n in range(720))


def test_a_benched_home_is_excused_only_if_the_bench_was_used():
    assert not warnings_of(log_of(n, EVERYONE, LESS_VICTIM, bench=[VICTIM]) for n in range(48))
    assert warnings_of(log_of(n, LESS_VICTIM if n % 2 else EVERYONE, bench=[VICTIM]) for n in range(48))


def test_warnings_depend_only_on_the_last_day():
    logs = [log_of(n, up & LESS_VICTIM if n % 8 == 0 else up) for n, up in churned(2 * WINDOW + 40)]
    first = 2 * WINDOW

    def from_first(warnings):
        return [warning for warning in warnings if warning.interval >= first]

    assert from_first(warnings_of(logs)) == from_first(warnings_of(logs[first - WINDOW :])) != []


def test_the_fleet_may_grow():
    larger = np.ones(2 * HOMES, bool)
    assert not warnings_of(
        [log_of(0, LESS_VICTIM), log_of(1, larger), log_of(2, without(larger, 2 * HOMES - 1))]
    )


def search_of(cells, bracket=None, interval=1):
    prices = [GRID[1000 + cell] for cell in cells]
    return log_of(
        interval, EVERYONE, prices=prices, bracket=bracket and [GRID[1000 + cell] for cell in bracket]
    )


@pytest.mark.parametrize(
    ("cells", "bracket", "needless"),
    [
        ([0, 1, 5, 3, 2], (2, 3), []),
        ([0, -1, -5, -3], (-3, -3), []),
        ([0, 1, 5, 3, 2], None, []),
        ([0, 1, 40], (0, 1), [40]),
        ([0, -9, 1], (0, 1), [-9]),
        ([0, -9, -1], (0, 0), [-9, -1]),
        ([0, 1, 40], None, []),
        ([0, 5, 3, 40], None, [40]),
    ],
)
def test_an_opening_must_lie_in_the_range_that_the_earlier_ones_left(cells, bracket, needless):
    messages = [warning.message for warning in warnings_of([search_of(cells, bracket)])]
    listed = ", ".join(f"{GRID[1000 + cell]:g}" for cell in needless)
    assert [message.partition(": ")[2] for message in messages] == ([f"{listed}."] if needless else [])


CLOSING_IN = [*range(160, 0, -20), 1, 0]
"""Nested, and long."""


def test_long_searches_day_in_day_out_are_warned_of_if_the_price_stands_still():
    found = warnings_of(search_of(CLOSING_IN, (0, 1), n) for n in range(30))
    assert [(warning.code, warning.interval) for warning in found] == [
        ("many_openings", n) for n in range(26, 30)
    ]


def test_long_searches_are_excused_if_they_are_rare_or_the_price_moves_far():
    assert not warnings_of(search_of([1, 0] if n % 12 else CLOSING_IN, (0, 1), n) for n in range(3 * WINDOW))
    far = [-300, -299]
    jumps = [search_of(CLOSING_IN, (0, 1), n) if n % 2 else search_of(far, far, n) for n in range(WINDOW)]
    assert not warnings_of(jumps)


def test_more_passes_do_not_excuse_any_number_of_openings():
    logs = [log_of(n, *[EVERYONE] * 23, prices=GRID[:2], bracket=GRID[:2]) for n in range(12)]
    assert {warning.code for warning in warnings_of(logs)} == {"many_openings"}


def test_the_real_search_is_not_warned_of():
    recipe = Recipe(10_000, intervals=24, seed=5, price_jumps=True)
    assert not warnings_of(as_logged(n, cleared) for n, cleared in enumerate(honest_day(recipe)))
