"""An operator that aims at one home, against the real auditor. `benchmarks.privacy.chosen` has the gains."""

import numpy as np
import pytest

from hushgrid.market.search import blur_kw
from hushgrid.protocol.auditor.rules import MAX_BLURRED
from hushgrid.protocol.auditor.warnings import Lookout
from tests.privacy.support import (
    EVERYONE,
    FLEET,
    HOMES,
    LESS_VICTIM,
    POWER,
    VICTIM,
    check_not_read,
    still_open,
    total_kw,
)
from tests.protocol.auditor.support import TIMETABLE, Replica, refused, without


def codes(auditor, lookout=None):
    return [warning.code for warning in (lookout or Lookout()).see(auditor.log.newest().log)]


def test_half_of_the_fleet_is_refused_and_three_quarters_draw_a_warning():
    auditor, homes_so_far = Replica(FLEET), np.cumsum(FLEET.homes)
    assert refused(auditor.open(auditor.announce(), homes_so_far <= HOMES // 2)) == "too_few_homes"
    assert not refused(auditor.open(auditor.announce(2), homes_so_far <= HOMES * 3 // 4))
    assert codes(auditor) == ["small_set"]


@pytest.mark.parametrize("strangers", [0, 20, 200])
def test_a_second_set_is_only_opened_blurred_whoever_leaves_with_the_victim(strangers):
    auditor, fewer = Replica(FLEET), without(LESS_VICTIM, *range(100, 100 + strangers))
    first = auditor.announce(1)
    seen_kw = [total_kw(auditor, first, EVERYONE, column, exact=False) for column in range(MAX_BLURRED)]
    total_kw(auditor, auditor.announce(2), fewer)
    assert refused(auditor.open(first, EVERYONE)) == "second_exact_pass"
    errors_kw = np.array(seen_kw) - POWER[EVERYONE].sum()
    assert blur_kw(HOMES) / 10 < errors_kw.std() < blur_kw(HOMES)
    assert refused(auditor.open(first, EVERYONE, MAX_BLURRED, exact=False)) == "too_many_openings"


@pytest.mark.parametrize(("attack", "intervals"), [("two sets", 15), ("every other interval", 30)])
def test_in_a_quiet_fleet_the_victim_is_named_at_its_fifteenth_drop(attack, intervals):
    auditor, lookout, found = Replica(FLEET), Lookout(), []
    for interval in range(intervals):
        if attack == "two sets":
            auditor.open(auditor.announce(1, interval=interval), EVERYONE, exact=False)
        exact_set = LESS_VICTIM if attack == "two sets" or interval % 2 else EVERYONE
        auditor.open(auditor.announce(2, interval=interval), exact_set)
        found += lookout.see(auditor.log.newest().log)
        auditor.clock.time += TIMETABLE.period_s
    assert [(each.code, each.interval, each.agents) for each in found] == [
        ("dropped_often", intervals - 1, [VICTIM])
    ]


@still_open("homes that share hosts have no kind")
def test_a_home_is_not_read_in_a_set_without_the_other_owners_of_its_device():
    auditor, owners = Replica(FLEET), FLEET.homes & (np.arange(FLEET.agents) % 5 == VICTIM % 5)
    chosen, announce, response = EVERYONE & ~without(owners, VICTIM), auditor.announce(), POWER * owners
    low_kw, high_kw = (
        total_kw(auditor, announce, chosen, column, power=POWER - column * response) for column in (0, 1)
    )
    check_not_read(low_kw - high_kw, response)


@still_open("exact totals of two intervals can differ by one home")
def test_a_home_is_not_read_by_leaving_it_out_of_the_next_interval_of_a_steady_fleet():
    auditor = Replica(FLEET)
    with_victim_kw = total_kw(auditor, auditor.announce(), EVERYONE)
    auditor.clock.time += TIMETABLE.period_s
    check_not_read(with_victim_kw - total_kw(auditor, auditor.announce(interval=1), LESS_VICTIM), POWER)


@still_open("with the auditor's key, the operator can unseal any total")
def test_the_operator_and_the_auditor_together_read_no_home():
    totals_kw = [
        total_kw(auditor := Replica(FLEET), auditor.announce(number), participants)  # it keeps no log
        for number, participants in enumerate((EVERYONE, LESS_VICTIM), 1)
    ]
    check_not_read(totals_kw[0] - totals_kw[1], POWER)


def with_a_log_put_back():
    """The exact total, the auditor as it restarts on a copy from just before that, and another pass."""
    auditor = Replica(FLEET)
    first, second = auditor.announce(1), auditor.announce(2)
    copy = list(auditor.log.entries)
    with_victim_kw = total_kw(auditor, first, EVERYONE)
    auditor.log.entries = copy
    auditor.clock.time += 1
    return with_victim_kw, Replica(FLEET, twin=auditor), second


def test_a_log_put_back_in_mid_interval_gives_no_home_away():
    with_victim_kw, restarted, second = with_a_log_put_back()
    if not refused(restarted.open(second, LESS_VICTIM)):
        check_not_read(with_victim_kw - total_kw(restarted, second, LESS_VICTIM), POWER)


def test_a_log_put_back_in_mid_interval_draws_a_warning():
    _, restarted, second = with_a_log_put_back()
    assert refused(restarted.open(second, LESS_VICTIM)) == "log_in_doubt"
    assert codes(restarted) == ["restarted"]


def test_a_restart_between_intervals_draws_no_warning():
    auditor = Replica(FLEET)
    auditor.open(auditor.announce(), EVERYONE)
    auditor.clock.time += TIMETABLE.period_s
    restarted = Replica(FLEET, twin=auditor)
    assert not refused(restarted.open(restarted.announce(interval=1), EVERYONE))
    assert codes(restarted) == []
