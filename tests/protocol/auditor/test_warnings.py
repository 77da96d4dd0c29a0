"""What the log shows of an operator that keeps to the rules, and still cheats."""

import numpy as np
import pytest

from hushgrid.protocol.auditor.warnings import WINDOW, Lookout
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


def test_a_nested_search_may_be_long_only_if_the_price_moved_far():
    before, closing_in = search_of([0, 1], (0, 1), interval=0), [*range(300, 0, -20), 1, 0]
    (warning,) = warnings_of([before, search_of(closing_in, (0, 1))])
    assert (warning.code, warning.interval) == ("needless_openings", 1)
    far_before = search_of([-700, -699], (-700, -699), interval=0)
    assert not warnings_of([far_before, search_of(closing_in, (0, 1))])
