"""One cell's part in one interval, under one directory: it runs each pass until its total will do.

Whatever one host does is dealt with inside a pass. The one fallback is to run the pass again, with the same
bids and seals and a new plan. That is for a crowd that was cut off, for homes that lost their cover, for a
generator that has come back, for a total that fails by no host's fault, and for a leader that lacks homes.
"""

import math
from collections.abc import Callable

import numpy as np

from hushgrid.consensus.members import members_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.cell.attendance import Attendance
from hushgrid.protocol.cell.cell_gossip import CellGossip
from hushgrid.protocol.cell.cell_pass import CellPass, NoTotal
from hushgrid.protocol.cell.grace import Grace
from hushgrid.protocol.cell.pass_times import PassTimes
from hushgrid.protocol.cell.patience import Pace, is_a_crowd
from hushgrid.protocol.cell.planner import Planner
from hushgrid.protocol.cell.proof_book import exchange_keys_in
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep
from hushgrid.protocol.world import Membership

_RUNS = 3
"""Of a pass, for one request."""
_SMALL_SUPPLY = 1 / 8


class CellSumming:
    _times: PassTimes
    """It is there from the first request."""

    def __init__(
        self,
        context: Context,
        membership: Membership,
        fleet: Fleet,
        interval: int,
        settings: m.CellSettings,
        attendance: Attendance,
        is_up_to_date: Callable[[int], bool],
        is_saving: Callable[[int], bool],
        may_keep_seeds: Callable[[int], bool],
    ) -> None:
        self.fleet = fleet
        self.interval = interval
        self.roster = Roster(fleet)
        self.current: CellPass | None = None
        self._context = context
        self._membership = membership
        self._settings = settings
        self._attendance = attendance
        self._history = attendance.history
        self._history.begin(interval)
        self._given_up_before = set(self._history.given_up)
        self._began_at = context.now()
        self._unanswered = {*filter(is_up_to_date, fleet.carrying)}
        """The hosts that were here when it began to prepare, and have neither answered nor gone since."""
        self._grace = Grace(context, fleet, attendance)
        spare_s = max(settings.silence_s, timeouts.SPARE_SHARE * settings.deadline_s)
        pace = Pace(settings.silence_s, spare_s, membership.fleet.home_count)
        self.planner = Planner(context, self.roster, pace, self._history, is_up_to_date, may_keep_seeds)
        self._is_saving = is_saving
        self.planner.take_over(self._own(self._history.lost), self._own(self._history.still_silent))
        self._gossip: CellGossip | None = None
        self._announce: m.Announce | None = None
        self._result: m.CellTotal | NoTotal | None = None
        self._again = Resend()
        self._best: tuple[CellPass, m.CellTotal] | None = None
        """The plan of this pass that has had the most agents."""
        keys = exchange_keys_in(membership, fleet)
        for host in fleet.carrying:  # they are kept, so no bid waits for its own
            members_of(fleet, host, keys[host])

    @property
    def is_held_up(self) -> bool:
        """A crowd that has yet to get ready may be coming back from an outage, or be lost in one."""
        preparation = self.planner.preparation
        awaits_a_crowd = is_a_crowd(len(preparation.awaited), len(preparation.invited))
        awaits_the_auditor = self.current is not None and self.current.book.is_auditor_away
        return self._grace.is_being_given or awaits_a_crowd or awaits_the_auditor

    def hear(self, host: int, message: m.Ready | m.Echo | m.Refusal | m.HandIn | m.Estimate) -> None:
        if isinstance(message, (m.Ready, m.Echo)):
            self.planner.preparation.hear(host, message)
            if isinstance(message, m.Ready) and host in self.planner.preparation.ready:
                self._history.still_silent.discard(self.fleet.host_numbers[host])
                self._unanswered.discard(host)
        if self.current and isinstance(message, (m.HandIn, m.Refusal, m.Echo)):
            self.current.hear(host, message)
        if self._gossip and isinstance(message, (m.Estimate, m.Echo)):
            self._gossip.hear(host, message)

    def hear_auditor(self, replica: Peer, seals: m.Seals) -> None:
        if self.current and seals.plan == self.current.book.plan:
            self.current.book.hear(replica, seals)

    def forget(self, host: int) -> None:
        """It has gone, or restarted. A pass goes on asking it, since only its link may have been reset."""
        self.planner.preparation.forget(host)
        self._unanswered.discard(host)
        if self._announce:
            self.planner.faltered.add(host)

    def plan_ahead(self) -> None:
        """A second pass has no more hosts than the first. It is rare after a look, and so is a third."""
        if (played := self.current) is None:
            self.planner.plan_ahead(lambda: self.fleet.carrying, lambda: self._own(self._history.given_up))
        elif played.setting.is_a_look:
            self.planner.plan_ahead(lambda: self.fleet.carrying)
        elif played.setting.announce.number == 1 and self._membership.fleet.home_count < looks.FEWEST_HOMES:
            self.planner.plan_ahead(lambda: played.present - played.bare)

    def sum(self, request: m.Sum, offset_s: float, asked_at: float) -> Work[m.Summed]:
        """`offset_s` is that of the market's time, in which the request is dated."""
        began_at, hurry_at = self._context.now(), request.hurry_at - offset_s
        self.roster.obey(request)
        self.planner.tick(at_once=True)
        if not self.planner.ready():
            self._attendance.expect_an_answer()
        if self.planner.preparation.awaited:
            yield from self.planner.prepare()
        if not (is_asked_again := request.announce == self._announce):
            self._announce, self._again = request.announce, Resend()
            self.current = self._result = self._best = None
            gate_at = request.announce.gate_closed_at - offset_s
            self._times = PassTimes(self._context.now, gate_at, asked_at, self.fleet.host_numbers)
            self._grace.begin_a_pass(gate_at + self._settings.deadline_s)
        self._grace.given_s = 0.0
        missed = {*self.fleet.host[np.isin(self.fleet.agent_numbers, request.generators_missed)].tolist()}
        yield from self._grace.await_the_missing(self._missing, self.planner.ready, missed)
        if self._is_worth_a_run(request):
            if is_asked_again:  # after an outage hosts come back one by one
                yield from self._await(self.roster.hosts() - self.planner.ready(), 0, hurry_at)
                if self.planner.try_the_unreliable_again():
                    self._best = None  # however many agents it has, it lacks that home
            yield from self._run_until_good(request, hurry_at)
            self._again.sent(self._context.now())
            if self._best and self._best[0] is not self.current:
                self.current = self._best[0]
                self._result = yield from self.current.add_up(-math.inf)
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

    def _put_off(self, hurry_at: float, due_at: float) -> float:
        """Returns when to hurry, if the grace that has been given since the last call is not to count."""
        given_s, self._grace.given_s = self._grace.given_s, 0.0
        return min(due_at, hurry_at + given_s)

    def _numbers(self, hosts: set[int]) -> set[int]:
        return {self.fleet.host_numbers[host] for host in hosts}

    def _own(self, numbers: set[int]) -> set[int]:
        return {self.fleet.own_host[number] for number in numbers if number in self.fleet.own_host}

    def _is_worth_a_run(self, request: m.Sum) -> bool:
        ready = self.planner.ready()
        if self._homes_on(ready) < request.homes_needed:
            return False
        if self.current is None:
            return True
        may_do_better = self._result is NoTotal.BROKEN_OFF or bool(ready & self._missing())
        return may_do_better and self._context.now() >= self._again.due_at

    def _run_until_good(self, request: m.Sum, hurry_at: float) -> Work[None]:
        due_at = math.inf if request.due_after_s is None else hurry_at + request.due_after_s
        hurry_at = self._put_off(hurry_at, due_at)
        hurry_s = hurry_at - self._context.now()
        for runs_left in reversed(range(_RUNS)):
            yield from self._await_a_crowd(hurry_at)
            given_up, numbers = self._own(self._history.given_up), self.fleet.host_numbers
            missed = {host: self._history.missed(numbers[host]) for host in given_up}
            setting = yield from self.planner.plan(request, missed)
            self._history.note_a_plan(self._numbers(setting.hosts), self._context.now())
            self.roster.welcome({*setting.plan.roles})
            self.current = played = CellPass(
                self._context,
                self._membership,
                self.roster,
                setting,
                self._grace,
                self._is_saving,
                self._times,
            )
            self._attendance.expect_an_answer()
            self._result = yield from played.run(hurry_at if runs_left else -math.inf, due_at)
            if isinstance(self._result, m.CellTotal) and not (
                self._best and self._best[1].agents > self._result.agents
            ):
                self._best = played, self._result
            if setting.is_a_look:  # it has one plan, and costs no host its place or patience in the pass
                return
            self.planner.faltered |= played.lost
            for role in (setting.plan.roles[host] for host in played.bare):
                self.planner.is_unreliable[[*played.lost.intersection([*role.out, *role.into])]] = True
            for host in played.lost:
                if self.roster.complaints[host] != "silent":
                    self.planner.preparation.forget(host)
                    continue
                if host not in played.back:
                    self.planner.preparation.doubt(host)
            self._do_without_small_generators(played)
            yield from self.planner.prepare(self.roster.hosts_with_generators())
            silent = {host for host in played.lost if self.roster.complaints[host] == "silent"}
            self._history.given_up -= self._numbers(setting.hosts)
            self._history.given_up |= self._numbers(silent)
            self._history.lost |= self._numbers(played.lost)
            self._history.still_silent |= self._numbers(silent - self.planner.preparation.ready.keys())
            hurry_at = self._put_off(hurry_at, due_at)
            if self._result is NoTotal.BROKEN_OFF and (played.bare or played.back):
                hurry_at = min(due_at, self._context.now() + hurry_s)  # as if the leader had asked again
            if self._context.now() >= hurry_at or not self._could_be_better(played, request):
                return

    def _do_without_small_generators(self, played: CellPass) -> None:
        """Those that have stalled once would probably hold up the next plan too."""
        roster = self.roster
        missing = roster.hosts_with_generators() - played.present
        stalled = [host for host in missing if roster.complaints.get(host) == "silent"]
        if isinstance(self._result, m.CellTotal) and _share_of_supply(self.fleet, stalled) < _SMALL_SUPPLY:
            roster.exclude_generators_on(stalled)

    def _could_be_better(self, played: CellPass, request: m.Sum) -> bool:
        lost_generators = self.roster.hosts_with_generators() - played.present
        generator_is_back = lost_generators and lost_generators & self.planner.ready()
        is_flawed = isinstance(self._result, NoTotal) or played.bare or generator_is_back
        return bool(is_flawed) and self._homes_on(self.planner.expected) >= request.homes_needed

    def _await_a_crowd(self, hurry_at: float) -> Work[None]:
        """If a crowd has gone, a broker or a line has probably failed, and they are dialling another.

        One that an earlier interval has waited for in vain is in a longer outage. One that has not answered
        since the cell began to prepare has its time from then.
        """
        expected = self.planner.expected & self.roster.hosts()
        still_away = self._own(self._given_up_before & self._history.given_up)
        if is_a_crowd(len(gone := expected - still_away - self.planner.ready()), len(expected)):
            if not is_a_crowd(len(gone - self._unanswered), len(expected)):
                hurry_at = min(hurry_at, self._began_at + timeouts.HURRY_AFTER_S * self._settings.silence_s)
            yield from self._await(gone, len(gone) / 2, hurry_at)
            self.planner.expected = self.planner.ready()

    def _await(self, hosts: set[int], enough: float, hurry_at: float) -> Work[None]:
        """Returns once all are ready, or enough are and no more have followed for a while."""
        most, quiet_at = -1, math.inf
        while (back := len(hosts & self.planner.preparation.ready.keys())) < len(hosts):
            now = self._context.now()
            if back > most:
                most, quiet_at = back, now + self._settings.takeover_s
            if now >= hurry_at or (back >= enough and now >= quiet_at):
                return
            yield from sleep(self._context, timeouts.TICK_S)

    def _homes_on(self, hosts: set[int]) -> int:
        return int(self.roster.homes()[[*hosts]].sum())

    # Its outcome.

    def _missing(self) -> set[int]:
        """Returns the hosts with an agent that is eligible, and had no place in the last plan to its end."""
        if self.current is None:
            return self.roster.hosts()
        with_homes = {*np.flatnonzero(self.roster.homes()).tolist()}
        return (self.roster.hosts() - self.current.present) | (with_homes - self.current.tally.inside)

    def _with_another_token(self) -> int:
        """A generator counts as the whole fleet, since the answer would be false without it."""
        hosts = [host for host, why in self.roster.complaints.items() if why == "second_token"]
        agents, homes = (int(each[hosts].sum()) for each in (self.fleet.host_sizes, self.fleet.host_homes))
        return self._membership.fleet.agent_count if agents > homes else agents

    def _summed(self, took_s: float) -> m.Summed:
        complaints = self.roster.complaints
        bare = self.planner.without_cover | (self.current.bare if self.current else set())
        bare -= self.planner.faltered
        return m.Summed(
            total=self._result if isinstance(self._result, m.CellTotal) else None,
            homes_at_most=int(self.roster.homes().sum()) if self._missing() else None,
            has_failed=self._result is NoTotal.FAILED,
            without_cover=len(bare),
            uncovered=to_bitmap(np.isin(self.fleet.host, [*bare]) & self.fleet.homes),
            with_another_token=self._with_another_token(),
            took_s=round(took_s, 3),
            liars={self.fleet.host_numbers[h]: why for h, why in complaints.items() if why in m.PROVEN},
            times=self._times.report(),
        )


def _share_of_supply(cell: Fleet, hosts: list[int]) -> float:
    """Returns how much of the cell's generators these hosts have, by their ratings."""
    if not hosts:
        return 0.0
    generators = np.flatnonzero(cell.generator & cell.active)
    ratings_kw = np.clip(cell.rating_of(cell.agent_numbers[generators]), 1.0, MAX_AGENT_KW)
    return float(ratings_kw[np.isin(cell.host[generators], hosts)].sum() / ratings_kw.sum())
