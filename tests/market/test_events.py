"""What the operator may do with peak events, and what they do to the terms and the forecast."""

from contextlib import suppress
from datetime import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hushgrid.market.connection import Terms
from hushgrid.market.controls import Order, Posted
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Call, Event, Programme, Shed, premiums, terms_under
from hushgrid.market.outlook import DAY, HOUR, outlook_from
from hushgrid.market.timetable import Timetable
from hushgrid.system.calendar import Calendar

MIDNIGHT = datetime.fromisoformat("2027-01-29T00:00Z").timestamp()
FEBRUARY = 3 * DAY
RULES = EventRules(Programme(400.0, events_a_month=2, most_hours=3), Timetable(first_gate_at=MIDNIGHT))
EVENING = Event(17 * HOUR, 20 * HOUR, 50.0, 90.0, 400.0, called_in=HOUR)


def call(hour: float, hours: float, cap_kw: float = 50.0) -> Call:
    return Call(round(hour * HOUR), round((hour + hours) * HOUR), cap_kw, 90.0)


@pytest.mark.parametrize(
    ("wrong", "reason"),
    [
        (call(8, 4), "from 1 to 3 hours, not 4"),
        (call(8, 0), "not 0"),
        (call(8, -1), "not -1"),
        (call(8, 1.5), "whole hours"),
        (call(15.25, 1), "an hour between"),
        (call(1, 2), "a gate to come"),
        (call(24 * 29, 1), "within 28 days"),
        (call(17, 2), "cancel it"),
        (call(16, 2), "an hour between"),
        (call(20, 3), "an hour between"),
        (call(8, 1, cap_kw=91), "from 0 to the guard"),
        (call(8, 1, cap_kw=float("nan")), "from 0 to the guard"),
    ],
)
def test_neither_the_leader_nor_the_auditor_takes_an_event_outside_the_programme(wrong, reason):
    with pytest.raises(ValueError, match=reason):
        RULES.called((EVENING,), wrong, 20)
    assert not RULES.allows((EVENING,), (EVENING, Event(*wrong, 400.0, 20)), 20)
    assert RULES.allows((EVENING,), (EVENING, Event(*call(8.25, 1), 400.0, 20)), 20)


@pytest.mark.parametrize(
    "after",
    [
        (),
        (EVENING, EVENING),
        (EVENING._replace(premium=900.0),),
        (EVENING._replace(end=21 * HOUR),),
        (EVENING._replace(called_in=30),),
        (EVENING._replace(first=16 * HOUR, end=19 * HOUR),),
        (EVENING, EVENING._replace(first=18 * HOUR)),
        (EVENING._replace(end=19 * HOUR), EVENING._replace(first=18 * HOUR)),
        (EVENING._replace(end=18 * HOUR, premium=900.0),),
        (EVENING._replace(cancelled_in=18 * HOUR + 1),),
        (EVENING, Event(*call(8, 1), 900.0, 30)),
        (EVENING, Event(*call(8, 1), 400.0, 24)),
        (EVENING, Event(*call(8, 1), 400.0, 30), Event(*call(10, 1), 400.0, 30)),
    ],
)
def test_the_auditor_refuses_any_other_change_to_the_list(after):
    assert not RULES.allows((EVENING,), after, 30)


def test_a_cancelled_event_counts_once_a_forecast_may_have_had_it():
    events = RULES.called((EVENING,), call(8, 1), 13)
    assert RULES.cancelled(events, 8 * HOUR, 24) == (EVENING,)
    events = RULES.cancelled(events, 8 * HOUR, 25)
    assert not RULES.allows(events, (EVENING, events[1]._replace(cancelled_in=None)), 26)
    with pytest.raises(ValueError, match="2 a month, and 2027-01 has them"):
        RULES.called(events, call(8, 1), 26)
    assert len(RULES.called(events, call(3 * 24, 1), 26)) == 3
    assert len(RULES.called(events, call(3 * 24, 1), FEBRUARY)) == 1


@settings(max_examples=300, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.integers(1, 60), st.lists(st.tuples(st.integers(0, 30), st.integers(-2, 3)), max_size=5)
        ),
        max_size=30,
    )
)
def test_the_auditor_allows_whatever_orders_give_and_no_month_has_more_in_its_forecasts(gates):
    events, interval, announced = (), 0, set()
    for later, orders in gates:
        before, interval = events, interval + later
        announced |= {(each.first, each.called_in) for each in events if premiums([each], interval - 1)}
        for ahead, hours in orders:
            with suppress(ValueError):
                if hours > 0:
                    events = RULES.called(events, call(interval // HOUR + ahead, hours, ahead), interval)
                elif events:
                    events = RULES.cancelled(events, events[ahead % len(events)].first, interval)
        assert RULES.allows(before, events, interval)
    assert sum(first < FEBRUARY for first, _ in announced) <= 2
    assert sum(first >= FEBRUARY for first, _ in announced) <= 2


@pytest.mark.parametrize(
    ("zone", "first", "last", "next_months"),
    [
        ("Australia/Adelaide", "2027-04-04T02:00+09:30", "2027-04-30T23:00+09:30", "2027-05-01T00:00+09:30"),
        ("America/Los_Angeles", "2027-03-14T03:00-07:00", "2027-03-31T17:00-07:00", "2027-04-01T00:00-07:00"),
        ("Europe/Berlin", "2027-10-31T02:00+02:00", "2027-10-31T23:00+01:00", "2027-11-01T00:00+01:00"),
    ],
)
def test_hours_and_months_are_those_of_the_boards_zone_across_a_change_of_its_clocks(
    zone, first, last, next_months
):
    times = [datetime.fromisoformat(each).timestamp() for each in (first, last, next_months)]
    rules = EventRules(Programme(400.0, 1), Timetable(first_gate_at=times[0] - 86_100), Calendar(zone))
    calls = [Call(rules.interval_from(at), rules.interval_from(at + 3600), 50.0, 90.0) for at in times]
    events = rules.called((), calls[0], 0)
    with pytest.raises(ValueError, match=f"{first[:7]} has them"):
        rules.called(events, calls[1], 0)
    assert rules.allows((), rules.called(events, calls[2], 0), 0)


def test_the_cap_holds_in_the_event_and_the_guard_for_a_day_on_each_side():
    terms = Terms(target_kw=100.0, limit_kw=150.0, peak_price=10.0)
    event = Event(2 * DAY, 2 * DAY + HOUR, 50.0, 90.0, 400.0, 0)
    due = {DAY - 1: 100, DAY: 90, 2 * DAY - 1: 90, 2 * DAY: 50, event.end - 1: 50, event.end: 90}
    for interval, target_kw in (due | {event.end + DAY - 1: 90, event.end + DAY: 100}).items():
        assert terms_under(terms, [event], interval) == Terms(
            target_kw, 150, 0, 10 if target_kw == 100 else 400
        )
    called_off = event._replace(cancelled_in=DAY + 5)
    assert [terms_under(terms, [called_off], DAY + 5 + n).target_kw for n in (23, 24, DAY)] == [90, 100, 100]


def test_an_event_on_the_clocks_hour_is_shared_between_the_hours_of_a_forecast_that_is_not():
    rules = RULES._replace(timetable=Timetable(first_gate_at=MIDNIGHT + 900))
    first, end = (rules.interval_from(MIDNIGHT + 3600 * hour) for hour in (3, 5))
    events = rules.called((), Call(first, end, 50.0, 90.0), 0)
    outlook = outlook_from([], HOUR, premiums=premiums(events, 0))
    assert outlook.forecast == (100, 200, 500, 400, *[100] * 20)
    assert outlook_from([], HOUR).forecast == ()


def test_an_event_gets_its_shedding_back_after_a_leader_that_knew_of_none():
    shed, terms = (
        Shed(17 * HOUR, 18 * HOUR, 10.0, 17 * HOUR, (60, 80)),
        Terms(100.0, 100.0, 100.0, 400.0, 5.0),
    )
    calling = Order("ana", 1.0, call=shed.call(90.0), shed=shed)
    recorded = Posted((calling,)).controls_after(None, terms, HOUR, RULES)
    assert recorded.sheds == (shed,)
    carried = replace(recorded, sheds=())
    assert Posted((calling,)).controls_after(carried, terms, HOUR + 1, RULES) == recorded
    plain = Posted((calling, Order("ana", 2.0, call=calling.call)))
    assert plain.controls_after(recorded, terms, HOUR + 1, RULES).sheds == ()
