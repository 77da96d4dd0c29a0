"""An operator that aims at one home, against the real auditor. `benchmarks.privacy.chosen` has the gains."""

import numpy as np
import pytest

from hushgrid.consensus.certificate import signed
from hushgrid.market.search import blur_kw
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol.auditor.rules import MAX_BLURRED
from hushgrid.protocol.auditor.warnings import Lookout
from tests.protocol.auditor.support import TIMETABLE, Replica, fleet_of, record_of, refused, seals_of, without

HOMES, VICTIM = 3000, 7
FLEET = fleet_of(HOMES, min_share=0.75)
EVERYONE = FLEET.active
LESS_VICTIM = without(EVERYONE, VICTIM)
POWER = np.random.default_rng(1).integers(0, 5 * UNITS_PER_KW, FLEET.agents)


def total_kw(auditor, announce, participants, column=0, exact=True):
    """What the operator makes of an opening."""
    sealed = int(POWER[participants].sum()) + seals_of(FLEET, announce, participants).total(column)
    return signed(sealed - auditor.open(announce, participants, column, exact).total) / UNITS_PER_KW


def codes(auditor, lookout=None):
    return [warning.code for warning in (lookout or Lookout()).see(auditor.log.newest().log)]


def test_p9_half_of_the_fleet_is_refused_and_three_quarters_draw_a_warning():
    auditor, homes_so_far = Replica(FLEET), np.cumsum(FLEET.homes)
    assert refused(auditor.open(auditor.announce(), homes_so_far <= HOMES // 2)) == "too_few_homes"
    assert not refused(auditor.open(auditor.announce(), homes_so_far <= HOMES * 3 // 4))
    assert codes(auditor) == ["small_set"]


@pytest.mark.parametrize("strangers", [0, 20, 200])
def test_p11_a_second_set_is_only_opened_blurred_whoever_leaves_with_the_victim(strangers):
    auditor, fewer = Replica(FLEET), without(LESS_VICTIM, *range(100, 100 + strangers))
    total_kw(auditor, auditor.announce(1), EVERYONE)
    second = auditor.announce(2)
    assert refused(auditor.open(second, fewer)) == "second_exact_pass"
    seen_kw = [total_kw(auditor, second, fewer, column, exact=False) for column in range(MAX_BLURRED)]
    errors_kw = np.array(seen_kw) - POWER[fewer].sum() / UNITS_PER_KW
    assert blur_kw(HOMES) / 10 < errors_kw.std() < blur_kw(HOMES)
    assert refused(auditor.open(second, fewer, MAX_BLURRED, exact=False)) == "too_many_openings"


@pytest.mark.parametrize(("attack", "intervals"), [("P11", 15), ("P13", 30)])
def test_in_a_quiet_fleet_the_victim_is_named_at_its_fifteenth_drop(attack, intervals):
    auditor, lookout, found = Replica(FLEET), Lookout(), []
    for interval in range(intervals):
        exact_set = LESS_VICTIM if attack == "P13" and interval % 2 else EVERYONE
        auditor.open(auditor.announce(1, interval=interval), exact_set)
        if attack == "P11":
            auditor.open(auditor.announce(2, interval=interval), LESS_VICTIM, exact=False)
        found += lookout.see(auditor.log.newest().log)
        auditor.clock.time += TIMETABLE.period_s
    assert [(each.code, each.interval, each.agents) for each in found] == [
        ("dropped_often", intervals - 1, [VICTIM])
    ]


def test_a_log_put_back_in_mid_interval_gives_a_home_away_and_draws_a_warning():
    auditor = Replica(FLEET)
    first, second = auditor.announce(1), auditor.announce(2)
    copy = list(auditor.log.entries)
    with_victim_kw = total_kw(auditor, first, EVERYONE)
    auditor.log.entries = copy
    auditor.clock.time += 1
    restarted = Replica(FLEET, twin=auditor)
    read_kw = with_victim_kw - total_kw(restarted, second, LESS_VICTIM)
    assert read_kw == pytest.approx(POWER[VICTIM] / UNITS_PER_KW, abs=1e-9)
    assert not refused(restarted.countersign(record_of(FLEET, second, LESS_VICTIM, (0, 0))))
    assert codes(restarted) == ["restarted"]


def test_a_restart_between_intervals_draws_no_warning():
    auditor = Replica(FLEET)
    auditor.open(auditor.announce(), EVERYONE)
    auditor.clock.time += TIMETABLE.period_s
    restarted = Replica(FLEET, twin=auditor)
    assert not refused(restarted.open(restarted.announce(interval=1), EVERYONE))
    assert codes(restarted) == []
