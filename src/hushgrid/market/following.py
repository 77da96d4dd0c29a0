"""Brings the peak events into step with a supplier's list or an operator's order, at one gate.

Each unbroken stretch of capped intervals is one event, with the lowest of their caps. Only the intervals from
that gate on are compared, so it does not matter what the supplier goes on listing of the past.

Each change to the list is taken whole or not at all. One that the programme refuses leaves the others alone,
and its event keeps what it had.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hushgrid.market.event_rules import EventRules, Events
from hushgrid.market.events import Call, Event, to_come
from hushgrid.market.requests import INHERITED, Caps, Followed, Listing, Request, asked_by, runs_of, since

Requests = frozenset[Request]
"""A call, or else the first interval of an event to cancel."""


class Refusal(NamedTuple):
    source: str
    reason: str
    keeps_earlier: bool
    """Whether an earlier version of that event stands."""


class Step(NamedTuple):
    events: Events = ()
    followed: Followed | None = None
    """None until a supplier's list has been followed."""
    refusals: tuple[Refusal, ...] = ()


class Gate(NamedTuple):
    """The gate at which an order is carried out."""

    rules: EventRules
    interval: int = -1
    recorded: Events = ()
    """The events of the record before, which the auditor goes by."""
    base: Step = Step()
    """What that record left, or an operator's order since. So of two lists in a row only the later counts."""

    def moved_to(self, interval: int, latest: Step) -> "Gate":
        return self if interval == self.interval else Gate(self.rules, interval, latest.events, latest)


class _Edit(NamedTuple):
    """One change to one event of the supplier's."""

    old: Requests
    new: Requests
    is_one_of_several: bool
    """Whether the event has further stretches."""

    @property
    def only_withdraws(self) -> bool:
        return not self.new or asked_by(tuple(self.new)).keys() < asked_by(tuple(self.old)).keys()

    @property
    def had_a_cap(self) -> bool:
        return any(each.cap_kw is not None for each in self.old)


_Made = dict[_Edit, Requests]
"""The requests that take the place of each edit's old ones."""


def ordered(step: Step, call: Call | None, cancel: int | None, gate: Gate) -> Step:
    """Carries out an operator's order, or raises `ValueError`. On the supplier's hours it is an override."""
    (events, followed, _), (rules, interval, recorded, _) = step, gate
    if cancel is not None:
        for event in to_come(events, interval):
            if followed and event.first == cancel:
                followed = followed.since(interval).with_override(event.left_at(interval), None)
        events = rules.cancelled(events, cancel, interval)
    if call:
        events = rules.called(events, call, interval)
        if followed:
            hours = range(max(call.first, interval), call.end)
            followed = followed.since(interval).with_override(hours, float(call.cap_kw))
    rules.check_one_gate(recorded, events, interval)
    return Step(events, followed)


def follow(listing: Listing, gate: Gate) -> Step:
    """Returns the events and requests once every change that is allowed is made, and why the rest are not."""
    events, before = gate.base.events, (gate.base.followed or listing.inherited).since(gate.interval)
    old = frozenset(each for each in before.requests if not _may_be_unread(each, listing))
    edits = sorted(_edits(old, frozenset(since(listing.requests, gate.interval))), key=_precedence)
    attempts = list(_attempts(edits))
    step = Step(events, before)
    made: _Made = {}
    reasons: dict[_Edit, str] = {}
    last = None
    while step != last:  # one change may make room for another
        last = step
        for attempt in attempts:
            whole = {edit: taken for edit, taken in made.items() if taken == edit.new}
            if (trial := made | attempt | whole) == made:
                continue
            kept = set(before.requests).difference(*(edit.old for edit in trial))
            try:
                after = before.with_requests(kept.union(*trial.values()))
                step, made = _step_to(before, after, listing, gate), trial
            except ValueError as error:
                reasons |= dict.fromkeys(attempt, str(error))
    refused = (edit for edit in edits if made.get(edit) != edit.new)
    return step._replace(refusals=tuple(_refusal(edit, reasons[edit]) for edit in refused))


def _calls_in(events: Events, interval: int) -> list[Call]:
    return [Call(*event[:4]) for event in to_come(events, interval)]


def described(before: Events, after: Events, interval: int) -> list[str]:
    """Returns what a list has changed, in the words of an operator's orders."""
    old, new = _calls_in(before, interval), _calls_in(after, interval)
    gone = [call for call in old if not any(call.first <= other.first < call.end for other in new)]
    changed = [call.describe() for call in new if call not in old]
    return [*(f"event {call.first} cancelled" for call in gone), *changed]


def _may_be_unread(request: Request, listing: Listing) -> bool:
    """An inherited request may be any event's, unless those that were read account for all its intervals."""
    if listing.unread and request.source.startswith(INHERITED):
        return not asked_by(listing.requests).keys() >= set(range(request.first, request.end))
    return request.source in listing.unread


def _edits(old: Requests, new: Requests) -> Iterator[_Edit]:
    """An event of one stretch moves as one. The stretches of an event that has several change singly."""
    for source in {each.source for each in old ^ new}:
        was, is_now = (frozenset(each for each in side if each.source == source) for side in (old, new))
        is_single = len(_stretches(was)) == len(_stretches(is_now)) == 1
        parts = [was | is_now] if is_single else _stretches(was | is_now)
        for part in parts:
            if was & part != is_now & part:
                yield _Edit(was & part, is_now & part, len(parts) > 1)


def _precedence(edit: _Edit) -> tuple[bool, int, str]:
    """Events that stand come before new ones, and then the soonest."""
    return min((not edit.had_a_cap, each.first, each.source) for each in edit.old | edit.new)


def _attempts(edits: list[_Edit]) -> Iterator[_Made]:
    """Yields sets of edits to try, since some are allowed only together, as two half hours are.

    If they can't all be made, withdrawals come first, so that no other edit leans on hours that must go.
    """
    yield {edit: edit.new for edit in edits}
    for edit in edits:
        if edit.only_withdraws:
            yield {edit: edit.new}
        if not edit.new:  # it may uncover an event that is refused, and its own caps must go all the same
            yield {edit: frozenset(each._replace(cap_kw=None) for each in edit.old)}
    for stretch in _stretches(each for edit in edits for each in edit.old | edit.new):
        neighbours = {edit: edit.new for edit in edits if stretch & (edit.old | edit.new)}
        if len(neighbours) > 1:
            yield neighbours
    for edit in edits:
        yield {edit: edit.new}
        if edit.is_one_of_several and not edit.old:
            # If it is refused, its hours are noted, so that no other stretch later seems to have moved there.
            yield {edit: frozenset(each._replace(cap_kw=None, priority=None) for each in edit.new)}


def _stretches(requests: Iterable[Request]) -> list[Requests]:
    """Returns the groups of requests that touch or overlap."""
    groups: list[list[Request]] = []
    for request in sorted(requests, key=lambda each: each.first):
        if not groups or all(each.end < request.first for each in groups[-1]):
            groups.append([])
        groups[-1].append(request)
    return list(map(frozenset, groups))


def _refusal(edit: _Edit, reason: str) -> Refusal:
    return Refusal(
        next(iter(edit.old | edit.new)).source, reason, keeps_earlier=edit.had_a_cap and bool(edit.new)
    )


def _step_to(before: Followed, after: Followed, listing: Listing, gate: Gate) -> Step:
    """Returns the events that give the caps of `after` instead of `before`, or raises `ValueError`."""
    rules, interval, recorded, (events, followed, _) = gate
    old, new = before.caps, after.caps
    old_runs, new_runs = runs_of(old), runs_of(new)
    unchanged = [run for run in new_runs if run in old_runs and all(old[at] == new[at] for at in run)]
    calls = [_call(run, new, listing.guard_kw) for run in new_runs if run not in unchanged]
    changing = [each for each in to_come(events, interval) if each.left_at(interval) in old_runs]
    was_the_suppliers = interval - 1 in (followed or listing.inherited).caps
    ending = [each for each in to_come(events, interval - 1) if each.end == interval and was_the_suppliers]
    for event in reversed(changing):  # a running event comes last, since it may grow into the others' hours
        if event.left_at(interval) not in unchanged:
            parts = [call for call in calls if _carries_on(call, event, interval)]
            calls = [call for call in calls if call not in parts]
            kept = [_as_part_of(event, part, after, interval) for part in parts]
            events = rules.reshaped(events, event, kept, interval)
    for call in calls:
        if call.first == interval and ending:
            events = rules.reshaped(events, ending[0], [call._replace(first=ending[0].first)], interval)
        elif same := [
            each for each in to_come(events, interval) if each.left_at(interval) == range(*call[:2])
        ]:
            if (own := same[0]).first <= interval and not _was_called_for(own, after, listing):
                raise ValueError("the operator's own event has begun, so set its cap yourself")
            limits = min(call.cap_kw, own.cap_kw), min(call.guard_kw, own.guard_kw)
            events = rules.called(events, Call(own.first, own.end, *limits), interval)
            if limits != call[2:]:
                after = after.with_override(range(*call[:2]), limits[0])
        elif call.first == interval and interval - 1 in asked_by(listing.requests):
            raise ValueError("it has begun, and an event must start at a gate to come")
        else:
            events = rules.called(events, call, interval)
    rules.check_one_gate(recorded, events, interval)
    return Step(events, after)


def _was_called_for(own: Event, followed: Followed, listing: Listing) -> bool:
    """Returns whether the operator called that event for what was left of a stretch that had begun.

    Once the event has begun, nothing else shows that it is the supplier's, since a list may lack its past.
    """
    sources = {each.source for each in followed.requests}
    asked = asked_by(tuple(each for each in listing.requests if each.source in sources))
    starts = (run.start for run in runs_of(asked) if own.end - 1 in run)
    return all(start <= own.called_in for start in starts)


def _call(run: range, caps: Caps, guard_kw: float) -> Call:
    cap_kw = min(caps[at] for at in run)
    return Call(run.start, run.stop, cap_kw, max(cap_kw, guard_kw))


def _carries_on(call: Call, event: Event, interval: int) -> bool:
    """Returns whether the call is for some of the event's own hours, or lengthens it while it runs."""
    is_within = event.first <= call.first and call.end <= event.end
    return is_within or event.first <= interval == call.first


def _as_part_of(event: Event, call: Call, followed: Followed, interval: int) -> Call:
    """The hours that have run stay with it, and an operator's guard stands as long as their cap."""
    if call.first in followed.overridden:
        call = call._replace(guard_kw=max(call.cap_kw, event.guard_kw))
    return call._replace(first=event.first) if call.first == interval else call
