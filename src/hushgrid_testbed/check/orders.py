"""What the controls must be, by the orders that the operator and the supplier really gave.

It follows only the orders that campaigns give. The programme allows each, a supplier's stretch keeps its
hours until it is withdrawn, and the operator leaves the supplier's hours alone.
"""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import asdict, replace

from hushgrid.market.connection import Terms as GridTerms
from hushgrid.market.controls import Controls, Order
from hushgrid.market.events import Call
from hushgrid.market.requests import Listing
from hushgrid.market.units import Flags
from hushgrid_testbed.check.devices import Blame
from hushgrid_testbed.check.evidence import Terms
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.check.shaping import further_field

GUARD_INTERVALS = 288
"""A peak event's guard lasts for a day before and after it, as docs/events.md has it."""


class Orders:
    """Follows the records in order. Where the orders are not known, it takes each record's word."""

    def __init__(self, terms: Terms) -> None:
        self._terms = terms
        self._recorded: Controls | None = None
        self._carried_out = 0
        self._out: set[int] = set()
        self._grid_terms: GridTerms | None = None
        self._ramp: dict[str, float] = {}
        self._events: dict[int, Call] = {}
        """By first interval. One that was cancelled while it ran ends there."""
        self._suppliers: set[int] = set()

    def judge(self, entry: Entry, blame: Blame) -> Flags:
        """Returns the generators that are out, by agent."""
        before, controls = self._recorded, entry.controls
        self._recorded = controls
        if before and before != controls and (not controls or controls.number <= before.number):
            blame.say(3, "the controls differ from the last record's, but not by a later change")
        if self._terms.orders is None:
            self._out = set(controls.generators_out if controls else ())
        else:
            for what in (*self._catch_up(entry), *self._differences(entry)):
                blame.say(3, what)
        out: Flags = self._terms.generator & np.isin(np.arange(len(self._terms.generator)), [*self._out])
        if entry.status == "fresh" and len(scheduled := np.setdiff1d(np.flatnonzero(out), entry.left_out)):
            blame.say(2, f"generator {scheduled[0]} took part, although the operator had taken it out")
        return out

    def _catch_up(self, entry: Entry) -> Iterator[str]:
        """An order that came near a gate may start at either, so the record chooses within those bounds."""
        orders, interval = self._terms.orders or (), entry.interval
        listed = entry.controls.number if entry.controls else 0
        due = sum(given.last <= interval for given in orders)
        made = sum(given.first <= interval for given in orders)
        if listed < due:
            yield f"the record has carried out {listed} orders, and {due} were due"
        elif listed > made:
            yield f"the record has carried out {listed} orders, and only {made} had been given"
        starting = [given.order for given in orders[self._carried_out : min(max(listed, due), made)]]
        self._carried_out += len(starting)
        lists = [order for order in starting if order.listing]
        for order in starting:
            if not order.listing or order is lists[-1]:  # a supplier's list replaces any that is waiting
                self._carry_out(order, interval)

    def _carry_out(self, order: Order, interval: int) -> None:
        self._out = {agent for agent in {*self._out, *order.generators} if order.generators.get(agent, True)}
        self._ramp |= {name: value for name, value in order.terms.items() if name.startswith("ramp_")}
        others = {name: value for name, value in order.terms.items() if name not in self._ramp}
        if others and self._terms.grid:
            self._grid_terms = replace(self._grid_terms or self._terms.grid.terms, **others)
        elif order.restores_terms:
            self._grid_terms, self._ramp = None, {}
        if order.cancel is not None:
            self._cancel(order.cancel, interval)
        if order.call:
            self._events[order.call.first] = order.call
        if order.listing:
            asked = {call.first: call for call in _stretches(order.listing)}
            for first in self._suppliers - asked.keys():
                self._cancel(first, interval)
            self._events |= asked
            self._suppliers = set(asked)

    def _cancel(self, first: int, interval: int) -> None:
        event = self._events[first]
        self._events[first] = event._replace(end=min(event.end, interval))

    def _differences(self, entry: Entry) -> Iterator[str]:
        controls = entry.controls
        if (out := set(controls.generators_out if controls else ())) != self._out:
            yield f"the generators that are out are {sorted(out)}, and the orders give {sorted(self._out)}"
        if (terms := controls.terms if controls else None) != self._grid_terms:
            shown, true = (each and asdict(each) for each in (terms, self._grid_terms))
            yield f"the controls' terms are {shown}, and the orders give {true}"
        if (ramp := further_field(entry, "ramp")) != self._ramp:
            yield f"the controls' ramp is {ramp}, and the orders give {self._ramp}"
        events = controls.events if controls else ()
        listed = (
            Call(first, end if cancelled is None else cancelled, cap_kw, guard_kw)
            for first, end, cap_kw, guard_kw, _, _, cancelled in events
        )
        standing, called = (_standing(each, entry.interval) for each in (listed, self._events.values()))
        if standing != called:
            yield f"the events are {standing}, and the orders give {called}"
        for event in events:
            if event.premium != self._terms.premium:
                yield f"an event's premium is {event.premium:g}, and the programme's {self._terms.premium}"


def _standing(events: Iterable[Call], interval: int) -> list[Call]:
    """Returns those that have any interval, and whose guard has not ended."""
    return sorted(each for each in events if each.first < each.end and interval < each.end + GUARD_INTERVALS)


def _stretches(listing: Listing) -> list[Call]:
    """Requests that touch become one event, with the lowest cap."""
    joined: list[tuple[int, int, float]] = []
    asked = ((each.first, each.end, each.cap_kw) for each in listing.requests if each.cap_kw is not None)
    for first, end, cap_kw in sorted(asked):
        if joined and first <= joined[-1][1]:
            earlier = joined.pop()
            first, end, cap_kw = earlier[0], max(end, earlier[1]), min(cap_kw, earlier[2])
        joined.append((first, end, cap_kw))
    return [Call(*each, max(each[2], listing.guard_kw)) for each in joined]
