"""One cell's part in one interval, under one directory: it prepares, plans, and runs each pass.

Whatever one host does is dealt with inside a pass. The one fallback is to run the pass again, with the same
bids and seals and a new plan. That is for a crowd that was cut off, for homes that lost their cover, for a
generator that has come back, for a total that fails by no host's fault, and for a leader that lacks homes.
"""

import math
from collections.abc import Callable, Set

import numpy as np

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.plan import make_plan, with_cover
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.cell_gossip import CellGossip
from hushgrid.protocol.cell.cell_pass import CellPass, NoTotal, Setting
from hushgrid.protocol.cell.debtors import Pace, is_a_crowd
from hushgrid.protocol.cell.preparation import Preparation
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep
from hushgrid.protocol.world import Membership

_RUNS = 3
"""Of a pass, for one request."""


class CellSumming:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        fleet: Fleet,
        interval: int,
        settings: m.CellSettings,
        is_up_to_date: Callable[[int], bool],
    ) -> None:
        """`is_up_to_date` says whether a host is connected, and has the records and the directory."""
        self.fleet = fleet
        self.interval = interval
        self.roster = Roster(fleet)
        self.current: CellPass | None = None
        self._context = context
        self._membership = membership
        self._settings = settings
        self._is_up_to_date = is_up_to_date
        self._pace = Pace(
            settings.silence_s, max(settings.silence_s, timeouts.SPARE_SHARE * settings.deadline_s)
        )
        self._preparation = Preparation(context, fleet, self._pace)
        self._gossip: CellGossip | None = None
        self._expected: set[int] = set()
        """The hosts that have been invited, and have not been waited for in vain since."""
        self._faltered: set[int] = set()
        """Those that have been lost since the gate. The fleet does not wait for them to have cover."""
        self._announce: m.Announce | None = None
        self._result: m.CellTotal | NoTotal | None = None
        self._again = Resend()
        self._ticked_at = -math.inf

    def tick(self, at_once: bool = False) -> None:
        if at_once or self._context.now() >= self._ticked_at + timeouts.REVIEW_EVERY_S:
            self._ticked_at = self._context.now()
            newcomers = {*filter(self._is_up_to_date, self.fleet.carrying - self._preparation.invited)}
            self._expected |= newcomers
            self._preparation.invite(newcomers)
            self._preparation.tick()

    def hear(self, host: int, message: m.Ready | m.Echo | m.Refusal | m.HandIn | m.Estimate) -> None:
        if isinstance(message, m.Ready | m.Echo):
            self._preparation.hear(host, message)
        if self.current and isinstance(message, m.HandIn | m.Refusal | m.Echo):
            self.current.hear(host, message)
        if self._gossip and isinstance(message, m.Estimate | m.Echo):
            self._gossip.hear(host, message)

    def hear_auditor(self, replica: Peer, seals: m.Seals) -> None:
        if self.current and seals.plan == self.current.book.plan:
            self.current.book.hear(replica, seals)

    def forget(self, host: int) -> None:
        """It has gone, or restarted. A pass goes on asking it, since only its link may have been reset."""
        self._preparation.forget(host)
        if self._announce:
            self._faltered.add(host)

    def prepare(self, hosts: Set[int] | None = None) -> Work[None]:
        """Returns once each of these hosts that is here now is ready or absent. By default that is all."""
        self.tick(at_once=True)
        awaited = self.fleet.carrying if hosts is None else hosts
        while awaited := awaited & self._preparation.awaited:
            yield

    def sum(self, request: m.Sum, hurry_at: float) -> Work[m.Summed]:
        began_at = self._context.now()
        self.roster.obey(request)
        yield from self.prepare()
        if not (is_asked_again := request.announce == self._announce):
            self._announce, self._again = request.announce, Resend()
            self.current = self._result = None
        if self._is_worth_a_run(request):
            if is_asked_again:  # after an outage hosts come back one by one
                yield from self._await(self.roster.hosts() - self._ready(), 0, hurry_at)
            yield from self._run_until_good(request, hurry_at)
            self._again.sent(self._context.now())
        elif self.current and isinstance(self._result, m.CellTotal):
            self._result = yield from self.current.add_up(-math.inf)
        return self._summed(self._context.now() - began_at)

    def gossip(self, request: m.RunGossip, give_up_at: float) -> Work[m.Gossiped]:
        played, total = self.current, self._result
        if not (
            played and played.setting.announce.pass_id == request.pass_id and isinstance(total, m.CellTotal)
        ):
            return m.Gossiped(False, 0)
        self._gossip = gossip = CellGossip(self._context, self.fleet, played, total, request)
        return m.Gossiped((yield from gossip.run(give_up_at)), gossip.rounds)

    # Running a pass.

    def _is_worth_a_run(self, request: m.Sum) -> bool:
        ready = self._ready()
        if self._homes_on(ready) < request.homes_needed:
            return False
        if self.current is None:
            return True
        may_do_better = self._result is NoTotal.BROKEN_OFF or bool(ready & self._missing())
        return may_do_better and self._context.now() >= self._again.due_at

    def _run_until_good(self, request: m.Sum, hurry_at: float) -> Work[None]:
        for runs_left in reversed(range(_RUNS)):
            yield from self._await_a_crowd(hurry_at)
            setting = yield from self._plan(request)
            self.roster.welcome({*setting.plan.roles})
            self.current = played = CellPass(self._context, self._membership, self.roster, setting)
            self._result = yield from played.run(hurry_at if runs_left else -math.inf)
            self._faltered |= played.lost
            for host in played.lost:
                is_silent = self.roster.complaints[host] == "silent"
                (self._preparation.doubt if is_silent else self._preparation.forget)(host)
            yield from self.prepare(self._with_generators())
            if self._context.now() >= hurry_at or not self._could_be_better(played, request):
                return

    def _could_be_better(self, played: CellPass, request: m.Sum) -> bool:
        generator_is_back = bool(self._with_generators() & self._ready() - played.present)
        could_have_enough = self._homes_on(self._expected) >= request.homes_needed
        return could_have_enough and (
            isinstance(self._result, NoTotal) or bool(played.bare) or generator_is_back
        )

    def _await_a_crowd(self, hurry_at: float) -> Work[None]:
        """If a crowd has gone, a broker or a line has probably failed, and they are dialling another."""
        expected = self._expected & self.roster.hosts()
        if is_a_crowd(len(gone := expected - self._ready()), len(expected)):
            yield from self._await(gone, len(gone) / 2, hurry_at)
            self._expected = self._ready()

    def _await(self, hosts: set[int], enough: float, hurry_at: float) -> Work[None]:
        """Returns once all are ready, or enough are and no more have followed for a while."""
        most, quiet_at = -1, math.inf
        while (back := len(hosts & self._preparation.ready.keys())) < len(hosts):
            now = self._context.now()
            if back > most:
                most, quiet_at = back, now + self._settings.takeover_s
            if now >= hurry_at or (back >= enough and now >= quiet_at):
                return
            yield from sleep(self._context, timeouts.REVIEW_EVERY_S)

    # Planning it.

    def _plan(self, request: m.Sum) -> Work[Setting]:
        """If the absent leave a home without cover, all prepare again, with backup neighbours for them."""
        absent = sorted(self.fleet.carrying - (self._ready() - self.roster.barred))
        if absent != self._preparation.stepped_over and self._bare(self._preparation.edges).any():
            self._preparation = Preparation(self._context, self.fleet, self._pace, absent)
            self.tick(at_once=True)
            for host in absent:
                self._preparation.doubt(host)
            yield from self.prepare()
        preparation = self._preparation
        seeds_due_at = preparation.changed_at + self._pace.silence_s
        while (
            bare := self._bare((agreed := preparation.agreed())[0])
        ).any() and self._context.now() < seeds_due_at:
            yield from sleep(self._context, timeouts.ASK_EVERY_S)
        extra_trips_s, is_prompt = preparation.extra_trips_s(), np.zeros(self.fleet.hosts, np.bool_)
        for host, ready in preparation.ready.items() if request.announce.consensus == "tree" else ():
            is_prompt[host] = extra_trips_s[host] < timeouts.PROMPT_S and not ready.has_a_slow_disk
        plan = make_plan(agreed[0], self._with_rows(), self._homes(), is_prompt, cover_in(self.fleet))
        for host in np.flatnonzero(bare).tolist():
            self.roster.note(host, "isolated")
        hosts = self._ready() & self._with_generators() | plan.roles.keys()
        return Setting(
            request.announce,
            dict(preparation.ready),
            hosts,
            plan,
            agreed[1],
            extra_trips_s,
            self._pace,
            self._homes(),
            request.homes_needed,
        )

    def _ready(self) -> set[int]:
        return {*filter(self._is_up_to_date, self._preparation.ready.keys() & self.roster.hosts())}

    def _with_generators(self) -> set[int]:
        return {*self.fleet.host[self.roster.eligible & self.fleet.generator].tolist()}

    def _with_rows(self) -> Flags:
        hosts = np.zeros(self.fleet.hosts, np.bool_)
        hosts[[*(self._ready() - self.roster.barred)]] = True
        return hosts

    def _homes(self) -> Ints:
        return self.roster.by_host(self.roster.eligible & self.fleet.homes)

    def _homes_on(self, hosts: set[int]) -> int:
        return int(self._homes()[[*hosts]].sum())

    def _bare(self, edges: Edges) -> Flags:
        """Returns the hosts that are ready, and would sit out if only these edges counted."""
        present = self._with_rows()
        return present & ~with_cover(edges, present, self._homes(), cover_in(self.fleet))

    # Its outcome.

    def _missing(self) -> set[int]:
        """Returns the hosts with an agent that is eligible, and had no place in the last plan to its end."""
        if self.current is None:
            return self.roster.hosts()
        with_homes = {*np.flatnonzero(self._homes()).tolist()}
        return (self.roster.hosts() - self.current.present) | (with_homes - self.current.tally.inside)

    def _summed(self, took_s: float) -> m.Summed:
        sizes, complaints = self.fleet.host_sizes, self.roster.complaints
        return m.Summed(
            total=self._result if isinstance(self._result, m.CellTotal) else None,
            homes_at_most=int(self._homes().sum()) if self._missing() else None,
            has_failed=self._result is NoTotal.FAILED,
            without_cover=len({*np.flatnonzero(self._bare(self._preparation.edges))} - self._faltered),
            with_another_token=int(
                sizes[[h for h, why in complaints.items() if why == "second_token"]].sum()
            ),
            took_s=round(took_s, 3),
        )
