"""What the log shows of an operator that keeps to the rules, and still cheats."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.needless_openings import as_logged, honest_day
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.auditor.warnings import WINDOW, Lookout
from hushgrid.protocol.record import parse_record
from hushgrid_testbed.scenario.recipe import Recipe
from tests.protocol.auditor.support import GENERATORS, GRID, fleet_of, log_of, without
from tests.records import with_lists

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
    "dropped from a blurred set": lambda n, up: log_of(n, up & LESS_VICTIM, up, bracket=GRID[:2]),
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


@pytest.mark.parametrize(("churn", "codes"), [(0, set()), (0.02, set()), (0.2, {"small_set"})])
def test_chance_names_nobody(churn, codes):
    found = warnings_of(log_of(n, up) for n, up in churned(2 * WINDOW, churn))
    assert {warning.code for warning in found} == codes


def test_a_home_that_is_off_for_days_or_restarts_a_few_times_is_not_named():
    away = {*range(0, 20, 2), *range(100, 700)}
    assert not warnings_of(log_of(n, LESS_VICTIM if n in away else EVERYONE) for n in range(720))


@pytest.mark.parametrize(("homes", "codes"), [(2700, []), (2699, ["small_set"])])
def test_a_set_that_lacks_over_a_tenth_of_the_homes_is_warned_of_exact_or_blurred(homes, codes):
    thin = np.arange(HOMES) < homes
    for log in (log_of(0, thin), log_of(0, thin, EVERYONE)):
        assert [warning.code for warning in warnings_of([log])] == codes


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


def test_blurred_openings_neither_count_as_exact_ones_nor_excuse_any():
    def day(cells):
        prices, bracket = [GRID[1000 + cell] for cell in cells], GRID[1000:1002]
        return (log_of(n, EVERYONE, prices=prices, bracket=bracket, blurred=GRID[:16]) for n in range(30))

    assert not warnings_of(day([1, 0]))
    assert {warning.code for warning in warnings_of(day(CLOSING_IN))} == {"many_openings"}


def test_the_real_search_is_not_warned_of():
    recipe = Recipe(10_000, intervals=24, seed=5, price_jumps=True)
    assert not warnings_of(as_logged(n, cleared) for n, cleared in enumerate(honest_day(recipe)))


@pytest.mark.parametrize(("every", "named"), [(1, True), (2, True), (3, False)])
def test_a_home_that_did_not_act_on_half_of_an_hours_records_is_named(every, named):
    def logged(interval):
        *entries, last = log_of(interval, EVERYONE, bracket=GRID[:2]).entries
        idle = ~LESS_VICTIM if interval % every == 0 else ~without(EVERYONE, 100 + interval)
        record = with_lists(parse_record(last.record), not_acted=np.flatnonzero(idle))
        return IntervalLog((*entries, replace(last, record=record.body)))

    found = {(warning.code, *warning.agents) for warning in warnings_of(map(logged, range(36)))}
    assert found == ({("not_acting", VICTIM)} if named else set())


@pytest.mark.parametrize("cheat", ["from exact sets", "from blurred sets"])
def test_invented_blurred_sets_do_not_hide_a_home_that_is_dropped(cheat):
    """The outside attack. They are all legal, and none is small."""
    draw = np.random.default_rng(2)

    def log(n, up):
        exact = up & LESS_VICTIM if n % 2 and cheat == "from exact sets" else up
        victim = exact & (cheat == "from exact sets")
        invented = [np.where(LESS_VICTIM, draw.random(HOMES) > 0.08, victim) for _ in range(6)]
        return log_of(n, *invented, exact, bracket=GRID[:2])

    found = warnings_of(log(n, up) for n, up in churned(60))
    assert {warning.code for warning in found} == {"dropped_often"}
    assert min(warning.interval for warning in found if VICTIM in warning.agents) < 48


IN_CELLS = dataclasses.replace(
    fleet_of(HOMES - GENERATORS),
    hosts=HOMES,
    host=np.arange(HOMES, dtype=np.int32),
    host_cell=np.arange(HOMES, dtype=np.int32) // 250,
    cell_versions=(1,) * 12,
)
HALF_OF_ITS_CELL = (IN_CELLS.host_cell == 0) & (np.arange(HOMES) % 2 == VICTIM % 2)


def in_cells(sets_of, intervals=WINDOW):
    found = warnings_of(log_of(n, *sets_of(n, up), fleet=IN_CELLS) for n, up in churned(intervals))
    return found, {(warning.code, *warning.agents) for warning in found}


@pytest.mark.parametrize("only_the_first_pass", [False, True])
def test_a_broker_that_keeps_failing_draws_one_warning_for_its_cell_and_names_no_home(only_the_first_pass):
    def sets_of(n, up):
        first = up & ~HALF_OF_ITS_CELL if n % 2 else up
        return [first, up] if only_the_first_pass else [first]

    found, codes = in_cells(sets_of)
    assert codes == {("cell_dropped_often",)}
    assert found[0].interval < 48 and ": cell 0 " in found[0].message


@pytest.mark.parametrize("outage_every", [4, 24, 1000])
def test_outages_of_its_cell_do_not_hide_a_home_that_is_dropped_alone_as_well(outage_every):
    def sets_of(n, up):
        return [up & ~HALF_OF_ITS_CELL if n % outage_every == 1 else up & LESS_VICTIM if n % 4 == 3 else up]

    found, codes = in_cells(sets_of, 120)
    assert codes - {("cell_dropped_often",)} == {("dropped_often", VICTIM)}
    assert min(warning.interval for warning in found if warning.agents) < 100


def test_an_invented_outage_of_its_cell_before_each_drop_does_not_hide_a_home():
    def sets_of(n, up):
        return [up & ~HALF_OF_ITS_CELL, up & LESS_VICTIM] if n % 2 else [up]

    assert in_cells(sets_of, 48)[1] == {("cell_dropped_often",), ("dropped_often", VICTIM)}


def test_a_home_that_is_dropped_with_a_part_of_its_cell_is_named():
    draw = np.random.default_rng(3)

    def sets_of(n, up):
        company = (IN_CELLS.host_cell == 0) & (draw.random(HOMES) < 0.15)
        return [up & LESS_VICTIM & ~company if n % 2 else up]

    assert in_cells(sets_of, 48)[1] == {("dropped_often", VICTIM)}
