"""Which missing hosts a cell still waits for, because their silence may not be their own fault.

- Any host is waited for until the `Route` shows that the brokers were sound while it was silent, or that
  their hosts have had the time to move. After a long wait for that, a cell that is new here may be behind
  with their handshakes, so it also waits until no more come.
- So is one that may be saving a directory, until it has had the time that a slow disk needs.
- A generator moves the price, and its own way to a broker may fail unseen. So it is waited for until it can
  have found another. That is once: it gets no more grace until it has taken part, or has connected anew.
  A new leader can't know how long the way was down, so it counts from when it took over, unless the last
  record left that generator out.

No grace outlasts half of the time that a pass had, so a host that is really dead costs no interval.
But while no broker works and no host is there, nothing counts: grace begins anew when the first is back.
"""

import math
from collections.abc import Callable, Mapping

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.attendance import Attendance
from hushgrid.protocol.route import Route
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep


class Grace:
    """Lasts for one interval. Hosts have the cell's own numbers."""

    def __init__(self, context: Context, fleet: Fleet, attendance: Attendance) -> None:
        self.given_s = 0.0
        """For how long it has held up the cell."""
        self._context = context
        self._fleet = fleet
        self._attendance = attendance
        self._prepared_at = context.now()
        self._ends_at = self._deadline_at = -math.inf
        self._is_cut_off = False
        self._waited_at = -math.inf
        self._missed_at: dict[int, float] = {}
        """By host that is missing: when its patience ran out."""
        self._silent_since: dict[int, float] = {}
        """By host: when it first fell silent. So one that comes and goes gains nothing."""

    def begin_a_pass(self, deadline_at: float) -> None:
        now = self._context.now()
        self._deadline_at = deadline_at
        self._ends_at = now + timeouts.longest_grace_s(deadline_at - now)

    @property
    def is_being_given(self) -> bool:
        return self._context.now() < self._waited_at + timeouts.LONGEST_TICK_S

    def is_left_for(self, host: int) -> bool:
        """Returns whether the deadline leaves time to wait, and that host has not had it in vain before."""
        has_had_it = self._fleet.host_numbers[host] in self._attendance.history.given_up
        return self._context.now() < self._ends_at and not has_had_it

    def await_the_missing(
        self, hosts: Callable[[], set[int]], ready: Callable[[], set[int]], missed: set[int]
    ) -> Work[None]:
        """Before a plan, waits for those of the hosts that are not ready which may be on their way.

        The last record left out a generator of each host that is `missed`.
        """
        attendance, numbers = self._attendance, self._fleet.host_numbers
        given_up = attendance.history.given_up
        while True:
            self._mind_an_outage(here := ready())
            missing = {host for host in hosts() - here if numbers[host] not in given_up}
            since = {host: attendance.gone_since(numbers[host], self._prepared_at) for host in missing}
            since |= {host: max(since[host], attendance.began_at) for host in missing - missed}
            if not self.covers(since):
                break
            yield from sleep(self._context, timeouts.TICK_S)
        if not self._is_cut_off:
            given_up.update(numbers[host] for host in missing)

    def _mind_an_outage(self, ready: set[int]) -> None:
        if not ready and self._attendance.route().sound_at < self._context.now() - timeouts.PAUSE_S:
            self._is_cut_off = True
            self._attendance.history.given_up.clear()
        elif self._is_cut_off:
            self._is_cut_off = False
            self.begin_a_pass(self._deadline_at)

    def covers(self, silent_since: Mapping[int, float | None]) -> set[int]:
        """Takes all the hosts whose patience has run out, and returns those that are waited for even so.

        One that answers, but does not pay, has None.
        """
        now, route = self._context.now(), self._attendance.route()
        self._missed_at = {host: self._missed_at.get(host, now) for host in silent_since}
        for host, since in silent_since.items():
            if since is not None:
                self._silent_since.setdefault(host, since)
        covered = {host for host in silent_since if now < self._ends_at and self._may_come(host, route)}
        if covered:
            self.given_s += now - self._waited_at if self.is_being_given else 0.0
            self._waited_at = now
        return covered

    def _may_come(self, host: int, route: Route) -> bool:
        if route.sound_at < self._missed_at[host] - timeouts.PROBE_LAG_S:
            return True
        if self.given_s > timeouts.PAUSE_S and self._attendance.are_still_coming():
            return True
        fleet = self._fleet
        if self._attendance.history.may_be_adopting(fleet.host_numbers[host], self._context.now()):
            return True
        if fleet.host_sizes[host] == fleet.host_homes[host]:
            return False
        back_by = self._silent_since.get(host, -math.inf) + route.way_back_s
        return self._context.now() < back_by and self.is_left_for(host)
