"""A supplier's list and an operator's orders, played gate by gate under the auditor's rules."""

import random
from collections import Counter
from datetime import datetime

import msgspec
import pytest

from hushgrid.market.connection import Terms
from hushgrid.market.controls import REFUSED, Controls, Order, Posted, rules_under
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Call, Programme, event_at, to_come
from hushgrid.market.following import follow
from hushgrid.market.outlook import HOUR
from hushgrid.market.requests import Listing, Request
from hushgrid.market.timetable import Timetable

TERMS = Terms(1000.0, 1000.0)
TIMETABLE = Timetable(first_gate_at=datetime.fromisoformat("2027-01-31T00:00Z").timestamp())
GUARD_KW = 500.0


def ask(source: str, hour: float, hours: float, cap_kw: float | None = 100.0, priority=None) -> Request:
    return Request(round(hour * HOUR), round((hour + hours) * HOUR), source, cap_kw, priority)


class Market:
    """Only the stored controls pass from one gate to the next, as after the loss of every post."""

    def __init__(self, events_a_month: int = 5) -> None:
        self.rules = EventRules(Programme(400.0, events_a_month), TIMETABLE)
        self.controls, self.posted, self.interval = None, Posted(), 0
        self.refused: dict[str, str] = {}

    @property
    def events(self):
        return self.controls.events if self.controls else ()

    @property
    def hours(self) -> list[tuple[float, float, float]]:
        running = (each for each in self.events if each.intervals)
        return sorted((each.first / HOUR, each.intervals.stop / HOUR, each.cap_kw) for each in running)

    def post(self, **fields) -> None:
        self.posted = self.posted.with_order(Order("ana", 1.0, **fields), self.controls, self.interval)

    def post_list(self, *requests: Request, unread=()) -> None:
        listing = Listing(requests, GUARD_KW, tuple(unread))
        gate = self.posted.gate_to_come(self.controls, TERMS, self.interval, self.rules, self.interval)
        self.refused = {each.source: each.reason for each in follow(listing, gate).refusals}
        self.post(listing=listing)

    def commit(self) -> None:
        after = self.posted.controls_after(self.controls, TERMS, self.interval, self.rules)
        assert rules_under(self.rules, self.controls).allows(self.events, after.events, self.interval)
        self.controls = msgspec.msgpack.decode(msgspec.msgpack.encode(after), type=Controls)
        self.posted, self.interval = Posted(), self.interval + 1

    def lists(self, hour: float, *requests: Request, unread=()):
        self.interval = max(self.interval, round(hour * HOUR))
        self.post_list(*requests, unread=unread)
        self.commit()
        return self.hours

    def orders(self, **fields) -> bool:
        self.post(**fields)
        self.commit()
        return not self.controls.changes[-1].what.startswith(REFUSED)


def test_events_that_touch_run_to_the_end_whatever_is_listed_of_their_past():
    market, early, late = Market(), ask("early", 2, 1), ask("late", 3, 2)
    assert market.lists(0, early, late) == [(2, 5, 100)]
    assert market.lists(3.25, early, late) == market.lists(3.5, late) == [(2, 5, 100)]
    assert market.lists(4.5, ask("late", 4, 1)) == market.lists(4.75, ask("anew", 2, 3)) == [(2, 5, 100)]
    assert not market.refused


def test_the_months_last_event_can_be_cut_and_split_after_it_is_announced():
    market = Market(events_a_month=1)
    market.lists(0, ask("peak", 6, 4))
    assert market.lists(2, ask("peak", 7, 3)) == [(7, 10, 100)] and len(market.events) == 1
    assert market.lists(3, ask("peak", 7, 1), ask("peak", 9, 1)) == [(7, 8, 100), (9, 10, 100)]
    assert not market.refused
    assert market.lists(9.5, ask("peak", 9, 4)) == [(7, 8, 100), (9, 10, 100)]
    assert "1 a month" in market.refused["peak"]


def test_a_change_that_is_refused_leaves_its_event_and_all_others_as_they_were():
    market, peak = Market(events_a_month=1), ask("peak", 6, 2)
    market.lists(0, peak)
    assert market.lists(1, peak, ask("before", 3, 3), ask("around", 5, 6, 900.0)) == [(6, 8, 100)]
    assert market.refused.keys() == {"before", "around"}
    assert market.lists(2, ask("peak", 12, 2)) == [(6, 8, 100)] and market.refused.keys() == {"peak"}


@pytest.mark.parametrize(("hour", "hours"), [(2.25, 1), (2.25, 1.5), (2.25, 4), (4, 3)])
def test_a_running_event_is_shortened_or_lengthened_up_to_its_last_moment(hour, hours):
    market = Market(events_a_month=1)
    market.lists(0, ask("peak", 2, 2))
    assert market.lists(hour, ask("peak", 2, hours)) == [(2, 2 + hours, 100)] and not market.refused


def test_a_running_event_that_is_withdrawn_stops_and_the_one_that_touches_it_runs():
    market, late = Market(events_a_month=1), ask("late", 3, 1, 300.0)
    market.lists(0, ask("early", 2, 1), late)
    assert market.lists(2.5, late) == [(2, 2.5, 100), (3, 4, 300)]


def test_an_event_that_is_deleted_and_made_again_between_two_gates_is_not_touched():
    market = Market(events_a_month=1)
    market.lists(0, ask("peak", 2, 2))
    market.interval = 2 * HOUR + 5
    market.post_list()
    assert market.lists(0, ask("again", 2, 2)) == [(2, 4, 100)]


def test_a_withdrawn_stretch_goes_although_the_other_stretch_of_its_event_is_refused():
    market, too_long = Market(), ask("week", 30, 6)
    assert market.lists(0, ask("week", 6, 1), too_long) == [(6, 7, 100)] and market.refused
    assert market.lists(1, too_long) == [] and market.refused


def test_no_change_leans_on_an_event_that_the_same_list_withdraws():
    market = Market()
    market.lists(0, ask("early", 2, 1), ask("late", 4, 2))
    assert market.lists(2.5, ask("early", 2, 2.5)) == [(2, 3, 100)] and market.refused.keys() == {"early"}


def test_half_hours_are_taken_together_beside_an_event_that_is_refused():
    market = Market()
    assert market.lists(0, ask("a", 2, 0.5), ask("b", 2.5, 0.5), ask("long", 9, 6)) == [(2, 3, 100)]


def test_a_higher_priority_wins_and_goes_even_if_what_it_hid_is_refused():
    market, low = Market(), ask("low", 2, 6, 200.0, priority=10)
    high = ask("high", 2, 1, 400.0, 0), ask("high", 3, 5, None, 0), ask("high", 8, 1, 50.0, 0)
    assert market.lists(0, low, *high) == [(2, 3, 400), (8, 9, 50)]
    assert market.lists(1, low) == [] and market.refused


def test_an_operators_change_stands_until_the_supplier_changes_that_very_event():
    market, first, second = Market(), ask("first", 6, 1), ask("second", 7, 1)
    market.lists(0, first, second)
    assert market.orders(call=Call(6 * HOUR, 8 * HOUR, 300, 700))
    assert market.lists(1, first) == [(6, 7, 300)] and market.events[0].guard_kw == 700
    assert market.orders(cancel=6 * HOUR)
    assert market.lists(2, first, second) == [(7, 8, 100)]
    assert market.lists(3, ask("first", 6, 1, 50.0), second) == [(6, 8, 50)]


def test_an_event_that_was_cancelled_while_it_ran_is_refused_to_both():
    market = Market()
    market.lists(0, ask("peak", 2, 2))
    market.interval = 2 * HOUR + 2
    assert market.orders(cancel=2 * HOUR)
    assert not market.orders(call=Call(2 * HOUR, 4 * HOUR, 50, 500))
    assert market.lists(2.5, ask("peak", 2, 2, 50.0)) == [(2, 26 / HOUR, 100)] and "peak" in market.refused


def edit(listed: dict[str, Request], chance: random.Random, interval: int) -> None:
    source, hour = chance.choice("abcde"), interval // HOUR
    old, kind = listed.pop(source, None), chance.choice(["delete", "move", "start", "end", "cap"])
    if old is None or old.end < interval or kind == "move":
        hours, cap_kw = chance.choice([0.5, 1, 1, 2, 3, 6]), chance.choice([100.0, 200.0])
        listed[source] = ask(source, hour + chance.randrange(8), hours, cap_kw, chance.choice([None, 0, 5]))
    elif kind == "cap":
        listed[source] = old._replace(cap_kw=old.cap_kw + 10)
    elif kind != "delete":
        by = chance.choice([-HOUR, HOUR])
        new = old._replace(first=old.first + by) if kind == "start" else old._replace(end=old.end + by)
        listed[source] = new if new.first < new.end else old


@pytest.mark.parametrize("seed", range(8))
def test_an_hour_loses_its_cap_only_if_it_is_withdrawn_and_a_withdrawn_one_never_runs(seed):
    """An event stands in the last version that raised no alarm. That alone says which intervals are due."""
    chance, seen = random.Random(seed), Counter()
    market, listed, standing = Market(chance.choice([8, 31])), {}, {}
    for _ in range(150):
        for _ in range(chance.randrange(3)):
            edit(listed, chance, market.interval)
        unread = {source for source in listed if chance.random() < 0.1}
        readable = [each for source, each in listed.items() if source not in unread]
        before, now = market.events, market.interval
        market.lists(0, *readable, unread=unread)
        alarmed = unread | market.refused.keys()
        standing = {source: each for source, each in standing.items() if source in listed}
        standing |= {source: each for source, each in listed.items() if source not in alarmed}
        seen.update(refused=len(market.refused), capped=bool(event_at(market.events, now)))
        for at in range(now - 4 * HOUR, now):
            assert bool(event_at(market.events, at)) == bool(event_at(before, at))
        due = {
            at: min((each.rank, each.cap_kw) for each in asking)[1]
            for at in range(now, now + 30 * HOUR)
            if (asking := [each for each in standing.values() if each.first <= at < each.end])
        }
        caps = {at: event.cap_kw for event in market.events for at in event.left_at(now)}
        assert caps.keys() == due.keys() and all(caps[at] <= due[at] for at in due)
        if not market.refused:
            before = market.events
            market.lists(0, *reversed(readable), unread=unread)
            assert market.events == before
        market.interval += chance.randrange(5)
    assert seen["refused"] and seen["capped"]


@pytest.mark.parametrize("seed", range(8))
def test_the_auditor_allows_any_lists_and_orders_at_one_gate_and_no_order_is_undone(seed):
    chance, market, listed = random.Random(seed), Market(31), {}
    for _ in range(100):
        for _ in range(chance.randrange(1, 5)):
            edit(listed, chance, market.interval)
            market.post_list(*listed.values())
            first = (market.interval // HOUR + chance.randrange(6)) * HOUR
            call = Call(first, first + HOUR * chance.randrange(1, 3), 300, 600)
            market.post(**chance.choice([{"cancel": first}, {"call": call}, {}, {}]))
        market.commit()
        market.lists(0, *listed.values())
        if not market.refused and (ahead := to_come(market.events, market.interval)):
            event = chance.choice(ahead)
            assert market.orders(
                **chance.choice([{"cancel": event.first}, {"call": Call(*event[:2], 333, 600)}])
            )
            ordered = market.events
            market.lists(0, *listed.values())
            assert market.events == ordered
        market.interval += chance.randrange(5)


@pytest.mark.parametrize("asked", [(3, 1), (1, 3), (4, 1), (3, 3)], ids=["last", "earlier", "after", "over"])
@pytest.mark.parametrize("lists_its_past", [True, False])
def test_a_refused_event_never_touches_the_operators_own(asked, lists_its_past):
    market, theirs = Market(), ask("theirs", *asked, 800.0)
    assert market.orders(call=Call(2 * HOUR, 4 * HOUR, 40, 90))
    own = market.events
    while market.interval < theirs.end:
        first = theirs.first if lists_its_past else max(theirs.first, market.interval // HOUR * HOUR)
        market.lists(0, theirs._replace(first=first))
        if not market.refused and market.interval >= 5 * HOUR:
            return  # what is left of it is an event of its own
        assert market.events == own and "theirs" in market.refused


@pytest.mark.parametrize(("cap_kw", "kept_kw"), [(800.0, 40), (30.0, 30)])
def test_an_event_that_becomes_the_suppliers_keeps_the_lower_cap_and_guard(cap_kw, kept_kw):
    market, theirs = Market(), ask("theirs", 2, 2, cap_kw)
    assert market.orders(call=Call(2 * HOUR, 4 * HOUR, 40, 90))
    assert market.lists(1, theirs) == market.lists(3, theirs, ask("more", 9, 1))[:1] == [(2, 4, kept_kw)]
    assert market.events[0].guard_kw == 90 and not market.refused


def test_the_operator_can_call_what_is_left_of_a_suppliers_event_that_had_begun():
    market, theirs = Market(), ask("theirs", 2, 3)
    assert market.lists(2.5, theirs) == [] and market.refused
    assert market.orders(call=Call(3 * HOUR, 5 * HOUR, 100, 500))
    assert market.lists(3.25, theirs) == [(3, 5, 100)] and not market.refused


def test_the_parts_of_a_split_event_count_as_one_until_a_part_outgrows_the_whole():
    market, parts = Market(events_a_month=2), (ask("peak", 2, 1), ask("peak", 4, 1))
    market.lists(0, ask("peak", 2, 3))
    assert market.lists(1, *parts) == [(2, 3, 100), (4, 5, 100)]
    assert market.lists(2, *parts, ask("second", 9, 1))[-1] == (9, 10, 100) and not market.refused
    market.lists(3, *parts, ask("second", 9, 1), ask("third", 12, 1))
    assert "2 a month" in market.refused["third"]
    market.lists(4.5, ask("peak", 4, 3), ask("second", 9, 1))
    assert "2 a month" in market.refused["peak"]


def test_events_that_were_called_together_count_singly():
    market = Market(events_a_month=2)
    market.lists(0, ask("first", 2, 2), ask("second", 5, 1))
    market.lists(1, ask("first", 3, 1), ask("second", 5, 1))
    market.lists(2, ask("first", 3, 1), ask("second", 5, 1), ask("third", 12, 1))
    assert market.refused.keys() == {"third"} and not market.controls.splits
