"""Calls, changes and cancels peak events through the consoles, and keeps what it asked for the judge.

It gives its orders in the calms, where a console must take them. The storms that follow must lose none.
"""

import random
from contextlib import suppress

import httpx

from hushgrid.market.controls import Order
from hushgrid.market.events import MOST_A_MONTH, Call
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import NOMINAL_PERIOD_S
from hushgrid_testbed.chaos.clients import client_of
from hushgrid_testbed.chaos.witness import true_time
from hushgrid_testbed.check.evidence import Given
from hushgrid_testbed.cluster.launcher import Launcher

_STARTS_WITHIN = 2
"""Intervals after the one that is being cleared: that has its orders, and the next gate may be closing."""
_TIMEOUT_S = 30.0
_SHARE_CANCELLED = 0.4


class Operator:
    def __init__(self, launcher: Launcher, given: list[Given]) -> None:
        """Adds each order that a console has taken to `given`."""
        self._launcher = launcher
        self._given = given
        self._draw = random.Random(f"events {launcher.scenario.settings.faults.seed}")
        self._last: Call | None = None
        self._is_cancelled = False
        self._events = 0

    def give_an_order(self) -> bool:
        """Returns False if no console took it."""
        first = self._interval()
        order = self._drawn(first)
        if order is None:
            return True
        if not any(self._is_taken(order, link) for link in self._launcher.prepared.console_links):
            return False
        self._given.append(Given(order, first, self._interval() + _STARTS_WITHIN))
        self._events += bool(order.call and not (self._last and self._last.first == order.call.first))
        self._last = order.call or self._last
        self._is_cancelled = order.call is None
        return True

    def _interval(self) -> int:
        self._launcher.poll()
        return len(self._launcher.records)

    def _drawn(self, interval: int) -> Order | None:
        """The newest event is changed or cancelled, if it has some time left. Otherwise another is called."""
        grid, last = self._launcher.scenario.grid, self._last
        if grid is None or grid.terms.island:
            return None
        soonest = interval + 2 * _STARTS_WITHIN
        guard_kw = 0.9 * grid.terms.limit_kw
        cap_kw = round(guard_kw * self._draw.uniform(0.2, 0.8), 3)
        if last and last.end > soonest and not self._is_cancelled:
            if self._draw.random() < _SHARE_CANCELLED:
                return Order("run", true_time(), cancel=last.first)
            return Order("run", true_time(), call=last._replace(cap_kw=cap_kw))
        if self._events == MOST_A_MONTH:
            return None
        first = max(-(-soonest // HOUR) * HOUR, last.end + HOUR if last else 0)
        return Order("run", true_time(), call=Call(first, first + 2 * HOUR, cap_kw, guard_kw))

    def _is_taken(self, order: Order, link: str) -> bool:
        with client_of(link, _TIMEOUT_S) as http, suppress(httpx.HTTPError):
            if call := order.call:
                hours = {"starts_at": self._time_of(call.first), "ends_at": self._time_of(call.end)}
                limits = {"cap_kw": call.cap_kw, "guard_kw": call.guard_kw}
                return http.post("/api/events", json=hours | limits).is_success
            return http.delete(f"/api/events/{order.cancel}").is_success
        return False

    def _time_of(self, interval: int) -> float:
        launcher = self._launcher
        return (launcher.first_gate_at or 0.0) + interval * (launcher.options.period_s or NOMINAL_PERIOD_S)
