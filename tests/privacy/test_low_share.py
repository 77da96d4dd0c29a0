"""The real auditor lets a large fleet's share fall by itself, for a few hours in 30 days."""

import dataclasses
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from hushgrid.fleet.fleet import LoweredShare
from hushgrid.market.outlook import DAY
from hushgrid.market.traits import KINDS
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import census, low_share
from hushgrid.protocol.auditor.log import Begun, IntervalLog, Spent
from hushgrid.protocol.record import pack_flags
from hushgrid_testbed.scenario.plain_sums import plain_fleet
from hushgrid_testbed.simulator.stores import SharedAuditLog
from tests.privacy.census_support import (
    A_FIFTH,
    AGENT,
    EVERYONE,
    FLEET,
    HOUSE,
    REFUSED,
    THE_VICTIM_ALONE,
    WITH_A_BATTERY,
    Market,
    after_a_full_set,
)
from tests.protocol.auditor.support import TIMETABLE, Replica

COUNTS = tuple((dict.fromkeys(KINDS, 1) | {"meter": 600, "battery": 120}).items())
COUNTED = dataclasses.replace(FLEET, min_homes=100, homes_with=COUNTS)
TRAITS = np.where(A_FIFTH, WITH_A_BATTERY, HOUSE)
HALF, TOO_FEW = AGENT % 2 == 0, "too_few_homes"


@pytest.fixture
def three_intervals(monkeypatch):
    monkeypatch.setattr(low_share, "INTERVALS_BY_HOMES", {600: 3})


def allowance(market: Market) -> m.Allowance | None:
    return market.auditor.ask(m.AskTerm(1, 0, None)).low_share


def test_with_half_of_the_homes_gone_144_intervals_are_opened_and_the_next_is_not(monkeypatch):
    """Each is asked of another replica, which has only just started."""
    monkeypatch.setattr(low_share, "INTERVALS_BY_HOMES", {20: low_share.intervals_for(400_000)})
    fleet = dataclasses.replace(COUNTED, min_homes=1, active=AGENT < 22)
    market = after_a_full_set(TRAITS, fleet)
    refusals = [market.next_interval().refusal(HALF & fleet.active) for _ in range(145)]
    assert refusals == [None] * 144 + [TOO_FEW]
    assert allowance(market) == m.Allowance(left=0, in_30_days=144, last_used=145, homes_needed=9)
    assert market.refusal(fleet.active) is None


def test_an_interval_costs_one_however_many_sets_it_has_and_a_usual_one_costs_none(three_intervals):
    market = after_a_full_set(TRAITS, COUNTED)
    assert market.refusal(AGENT > 100) is None
    assert allowance(market) == m.Allowance(3, 3, None, 270)
    for left in 2, 1, 0:
        market.next_interval()
        assert [market.refusal(each) for each in (EVERYONE, HALF, HALF & (AGENT > 10))] == [None] * 3
        assert allowance(market).left == left


def test_each_comes_back_30_days_after_it_was_used(three_intervals):
    market = after_a_full_set(TRAITS, COUNTED)
    assert [market.next_interval().refusal(HALF) for _ in range(3)] == [None] * 3
    market.interval += 30 * DAY - 4
    market.auditor.clock.time += (30 * DAY - 4) * TIMETABLE.period_s
    assert [market.next_interval().refusal(HALF) for _ in range(5)] == [TOO_FEW, None, None, None, TOO_FEW]


def test_under_the_low_share_nothing_is_opened_or_spent(three_intervals):
    market = after_a_full_set(TRAITS, COUNTED)
    assert market.refusal(AGENT < 2 + 269) == TOO_FEW
    assert allowance(market).left == 3
    assert market.refusal(AGENT < 2 + 270) is None


def test_each_kind_needs_the_low_share_too(three_intervals):
    assert after_a_full_set(TRAITS, COUNTED).refusal(THE_VICTIM_ALONE) == REFUSED


def test_it_also_serves_an_outage_of_half_the_homes_of_one_kind(three_intervals):
    market = after_a_full_set(TRAITS, COUNTED)
    assert market.refusal((AGENT % 10 > 0) | (AGENT >= 600)) is None
    assert allowance(market).left == 2


@pytest.mark.parametrize("uncounted", KINDS)
def test_the_share_stays_unless_the_board_has_counted_every_kind(three_intervals, uncounted):
    counts = tuple(each for each in COUNTS if each[0] != uncounted)
    market = after_a_full_set(TRAITS, dataclasses.replace(COUNTED, homes_with=counts))
    assert market.refusal(HALF) == TOO_FEW
    assert allowance(market) is None


def test_a_new_log_waits_for_a_set_of_three_quarters_and_one_that_the_board_allowed_will_not_do(
    three_intervals,
):
    market = Market(TRAITS, dataclasses.replace(COUNTED, lowered_share=LoweredShare(0.5, 1, 1)))
    refusals = [market.refusal(HALF)]
    refusals += [market.next_interval().refusal(each) for each in (HALF, HALF, EVERYONE, HALF)]
    assert refusals == [TOO_FEW, None, TOO_FEW, None, None]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the log counts the hours of the low share"
)
def test_a_lost_log_does_not_give_the_used_intervals_back(three_intervals):
    market = after_a_full_set(TRAITS, COUNTED)
    for _ in range(3):
        market.next_interval().refusal(HALF)
    clock = market.auditor.clock
    market.auditor = Replica(
        COUNTED, twin=SimpleNamespace(clock=clock, log=SharedAuditLog(clock.wall, clock.time))
    )
    market.next_interval().refusal(EVERYONE)
    assert market.next_interval().refusal(HALF) == TOO_FEW


def test_what_the_board_has_allowed_costs_nothing(three_intervals):
    market = after_a_full_set(TRAITS, dataclasses.replace(COUNTED, lowered_share=LoweredShare(0.5, 1, 1)))
    assert market.refusal(HALF) is None
    assert allowance(market).left == 3


def allowance_of(homes: int, have_run: int, secret: bytes = b"key") -> m.Allowance | None:
    fleet = dataclasses.replace(plain_fleet(homes, 0, homes), min_share=0.75, homes_with=COUNTS)
    kept = census.Census.after(b"", np.zeros(homes, np.int16), fleet, b"key").to_keep(1.0)
    begun = Begun(1, b"", 0.0, counted=pack_flags(np.arange(homes) < have_run), census=kept)
    return low_share.allowance(IntervalLog((begun,)), fleet, secret)


@pytest.mark.parametrize(("have_run", "intervals"), [(199_999, None), (200_000, 72), (400_000, 144)])
def test_the_hours_depend_on_the_homes_that_have_run(have_run, intervals):
    found = allowance_of(400_000, have_run)
    assert (found and found.left) == intervals


def test_a_new_key_waits_as_a_new_log_does():
    assert allowance_of(200_000, 200_000, b"another key") is None


def test_a_log_from_before_the_low_share_keeps_its_budgets_and_its_census():
    spent = msgspec.msgpack.encode({"exposed": b"", "exposed_until": b"", "needless_until": 7})
    assert msgspec.msgpack.decode(spent, type=Spent) == Spent(needless_until=7)
    sample = msgspec.msgpack.encode([len(AGENT), 7.0, TRAITS.astype(np.uint8).tobytes()])
    kept = census._cipher(b"key").encrypt(sample, None)
    taken = census.Census.after(kept, np.full(len(AGENT), census.UNSAID, np.int16), FLEET, b"key")
    assert not taken.is_covered_by(THE_VICTIM_ALONE, ~EVERYONE, 1, 0.75)
    assert not census.knows_the_absent(kept, b"key")
    assert census.knows_the_absent(taken.to_keep(0.98), b"key")
