"""Which of a cell's hosts are ready, and the plan that they allow.

If a home would have no cover, all prepare again, with backup neighbours for the hosts that are absent or cut
off from their neighbours, and new seeds for those that have restarted.
"""

import math
from collections.abc import Callable, Iterable, Set
from functools import partial

import numpy as np

from hushgrid.consensus.cover import cover_in
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.cell_pass import Setting
from hushgrid.protocol.cell.draft import Draft, Terms
from hushgrid.protocol.cell.history import History
from hushgrid.protocol.cell.patience import Pace
from hushgrid.protocol.cell.preparation import Preparation
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep

_PREPARATIONS = 3
"""For one plan. A host may show itself to be cut off only once the absent have been stepped over."""


class Planner:
    def __init__(
        self,
        context: Context,
        roster: Roster,
        pace: Pace,
        history: History,
        away: Callable[[], Set[int]],
        is_up_to_date: Callable[[int], bool],
        may_keep_seeds: Callable[[int], bool],
    ) -> None:
        """`is_up_to_date` says whether a host is connected, and has the records and the directory."""
        self._new_preparation = partial(
            Preparation, context, roster.fleet, pace, history, away, may_keep_seeds
        )
        self.preparation = self._new_preparation()
        self.without_cover: set[int] = set()
        """Those that the last plan lacks through no fault of their own."""
        self.faltered: set[int] = set()
        """Those that have been lost or cut off since the gate. The fleet does not wait for their cover."""
        self.is_unreliable = np.zeros(roster.fleet.hosts, np.bool_)
        """By host: whether its loss has left a home without cover. It gets no edge in a later plan."""
        self._context = context
        self._roster = roster
        self._fleet = roster.fleet
        self._pace = pace
        self._is_up_to_date = is_up_to_date
        self._ticked_at = self._drafted_at = -math.inf
        self._draft: Draft | None = None
        self._drafted_on: tuple[float, int] | None = None

    def tick(self, at_once: bool = False) -> None:
        if at_once or self._context.now() >= self._ticked_at + timeouts.TICK_S:
            self._ticked_at = self._context.now()
            self.preparation.invite(filter(self._is_up_to_date, self.preparation.uninvited))
        self.preparation.tick()

    def review(self, hosts: Iterable[int]) -> None:
        """Call it for any hosts that may have ceased to be up to date."""
        for host in hosts:
            if not self._is_up_to_date(host):
                self.preparation.forget(host)

    def ready(self) -> set[int]:
        return self.preparation.ready.keys() & self._roster.hosts()

    def plan_ahead(self, among: Callable[[], Set[int]], absent: Callable[[], Set[int]] = frozenset) -> None:
        """Draws up the plan that these hosts will probably need, so that the request finds it made.

        If a home would lack cover, it first steps over the hosts that are `absent`.
        """
        preparation = self.preparation
        news = preparation.heard_at, len(preparation.ready)
        is_quiet = self._context.now() >= max(preparation.heard_at, self._drafted_at) + timeouts.DRAFT_EVERY_S
        if is_quiet and not preparation.awaited and news != self._drafted_on:
            self._drafted_at, self._drafted_on = self._context.now(), news
            if hosts := self.ready() & among():
                in_the_way = cover_in(self._fleet).in_the_way
                draft, away = self._draft_for(hosts), sorted(absent() - hosts | in_the_way)
                if away and not preparation.stepped_over and draft.is_bare.any():
                    self._step_over(away)
                else:
                    _ = draft.with_trees

    def take_over(self, faltered: set[int], silent: set[int]) -> None:
        """Keeps what the interval had shown before it began again, so as not to wait twice for anyone."""
        self.faltered = faltered
        if silent:
            self.tick(at_once=True)
        for host in silent:
            self.preparation.doubt(host)

    def prepare(self) -> Work[None]:
        """Returns once each host that is here now is ready or absent."""
        self.tick(at_once=True)
        awaited = self._fleet.carrying
        while awaited := awaited & self.preparation.awaited:
            yield

    def try_the_unreliable_again(self) -> bool:
        """Does so if no other host can cover a home. Returns whether there were any to try."""
        back = self.ready() & _among(self.is_unreliable) if self.without_cover - self.faltered else set()
        self.is_unreliable[[*back]] = False
        return bool(back)

    def plan(
        self,
        request: m.Sum,
        were_left_out: set[int],
        await_the_missing: Callable[[], Work[None]],
        too_late: Callable[[], Set[int]],
    ) -> Work[Setting]:
        """A host that was stepped over has no edges. It gets no new preparation if it came `too_late`."""
        fleet, roster = self._fleet, self._roster
        is_cut_off = np.zeros(fleet.hosts, np.bool_)
        for preparations_left in reversed(range(_PREPARATIONS)):
            draft = yield from self._await_the_seeds()
            is_cut_off |= draft.is_cut_off
            self.without_cover = _among(draft.is_bare & ~is_cut_off)
            in_the_way = cover_in(fleet).in_the_way
            stepped_over = sorted(fleet.carrying - _among(draft.present & ~is_cut_off) | in_the_way)
            may_differ = stepped_over != self.preparation.stepped_over or self.preparation.has_seen_a_restart
            needs_cover = self.without_cover - (too_late() & {*self.preparation.stepped_over})
            if request.prompt_only or not (preparations_left and needs_cover and may_differ):
                break
            self._step_over(stepped_over)
            yield from await_the_missing()
        came_late = _among(draft.is_bare).intersection(self.preparation.stepped_over)
        self.faltered |= _among(draft.is_bare & is_cut_off) | came_late
        for host in _among(draft.is_bare & ~self.is_unreliable):
            roster.note(host, "isolated")
        for host in self.preparation.invited - self.preparation.ready.keys() - roster.complaints.keys():
            roster.note(host, "silent")
        if request.prompt_only:
            plan = draft.of_a_look(were_left_out)
        else:
            plan = draft.with_trees if request.announce.consensus == "tree" else draft.without_trees()
        return Setting(
            announce=request.announce,
            ready=draft.terms.ready,
            hosts=draft.terms.ready.keys() & roster.hosts_with_generators() | plan.roles.keys(),
            plan=plan,
            extra_trips_s=draft.extra_trips_s,
            allowed_trips_s=draft.allowed_trips_s,
            pace=self._pace,
            homes=roster.homes(),
            homes_needed=request.homes_needed,
            were_left_out=were_left_out,
            is_a_look=request.prompt_only,
        )

    def _draft_for(self, hosts: Set[int]) -> Draft:
        ready, homes = self.preparation.ready, np.zeros(self._fleet.hosts, np.int64)
        homes[[*hosts]] = self._roster.homes()[[*hosts]]
        said = {host: ready[host] for host in hosts}
        terms = Terms(
            self.preparation, said, homes.tolist(), self._roster.barred & hosts, _among(self.is_unreliable)
        )
        if self._draft is None or self._draft.terms != terms:
            self._draft = Draft(self._fleet, terms)
        return self._draft

    def _await_the_seeds(self) -> Work[Draft]:
        """While any host has no cover, seeds that were lost get a moment to be sent again."""
        due_at = self.preparation.changed_at + self._pace.silence_s
        while True:
            draft = self._draft_for(self.ready())
            if not (draft.is_bare.any() and draft.lacks_a_seed) or self._context.now() >= due_at:
                return draft
            yield from sleep(self._context, timeouts.TICK_S)

    def _step_over(self, hosts: list[int]) -> None:
        """Begins a new preparation, in which the neighbours of these hosts have backups."""
        were_ready = self.ready()
        self.preparation = self._new_preparation(hosts)
        self.tick(at_once=True)
        for host in self.preparation.invited - were_ready:
            self.preparation.doubt(host)


def _among(hosts: Flags) -> set[int]:
    return {*np.flatnonzero(hosts).tolist()}
