"""One cell's part in one interval, under one directory: it runs each pass until its total will do.

Whatever one host does is dealt with inside a pass. The one fallback is to run the pass again, with the same
bids and seals and a new plan. That is for hosts in doubt that have come back, for a crowd that was lost, for
homes that lost their cover, for a total that fails by no host's fault, and for a leader that lacks homes.

During a long wait for missing hosts it *sums ahead* without them. Only its answer waits for the doubt to end.
"""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.members import members_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor import looks
from hushgrid.protocol.cell.attendance import Attendance
from hushgrid.protocol.cell.cell_gossip import CellGossip
from hushgrid.protocol.cell.cell_pass import CellPass, NoTotal
from hushgrid.protocol.cell.pass_times import PassTimes
from hushgrid.protocol.cell.patience import Pace, is_a_crowd
from hushgrid.protocol.cell.planner import Planner
from hushgrid.protocol.cell.proof_book import exchange_keys_in
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep
from hushgrid.protocol.world import Membership
from hushgrid.system.weak import weakly

_RUNS = 3
"""Of a pass, for one request."""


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
        cannot_join: Callable[[int], bool],
    ) -> None:
        """A host `cannot_join` if it has shown that no wait would make it ready."""
        self.fleet = fleet
        self.interval = interval
        self.roster = Roster(fleet)
        self.current: CellPass | None = None
        self._context = context
        self._membership = membership
        self._settings = settings
        self._attendance = attendance
        self._absences = absences = attendance.absences
        if (before := absences.cell) and interval != absences.interval:
            attendance.history.trips.doubt({before.host_numbers[host] for host in absences.lost})
        absences.begin(fleet, interval, settings)
        pace = Pace(settings.silence_s, timeouts.spare_s(settings.silence_s, settings.deadline_s))
        self.planner = Planner(
            context, self.roster, pace, attendance.history, absences.away, is_up_to_date, may_keep_seeds
        )
        self.planner.take_over({*absences.lost}, absences.away() & absences.lost.keys())
        self._is_saving = is_saving
        self._cannot_join = cannot_join
        self._awaits_the_missing = False
        self._summed_ahead_of: set[int] = set()
        """The hosts that were in doubt when the last plan began without them."""
        self._among = 0
        self._is_asked_again = False
        self._followed_at = -math.inf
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
        has_doubts = self._awaits_the_missing or (self.current is not None and self.current.is_held_up)
        return has_doubts or awaits_a_crowd or awaits_the_auditor

    def tick(self) -> None:
        self.planner.tick()
        if self._context.now() >= self._followed_at + timeouts.TICK_S:
            self._follow_the_preparation()

    def _follow_the_preparation(self) -> None:
        self._followed_at = self._context.now()
        self._absences.follow("seeds", self.fleet.carrying - self.planner.preparation.ready.keys())

    def hear(self, host: int, message: m.Ready | m.Echo | m.Refusal | m.HandIn | m.Estimate) -> None:
        if isinstance(message, (m.Ready, m.Echo)):
            self.planner.preparation.hear(host, message)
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
        if self._announce:
            self.planner.faltered.add(host)

    def plan_ahead(self) -> None:
        """A second pass has no more hosts than the first. It is rare after a look, and so is a third."""
        if (played := self.current) is None:
            self.planner.plan_ahead(lambda: self.fleet.carrying, self._absences.away)
        elif played.setting.is_a_look:
            self.planner.plan_ahead(lambda: self.fleet.carrying)
        elif played.setting.announce.number == 1 and self._membership.fleet.home_count < looks.FEWEST_HOMES:
            self.planner.plan_ahead(lambda: played.present - played.bare)

    def sum(self, request: m.Sum, offset_s: float, asked_at: float) -> Work[m.Summed]:
        """`offset_s` is that of the market's time, in which the request is dated."""
        began_at = self._context.now()
        self.roster.obey(request)
        self._absences.shut_out = self.roster.shut_out()
        self._among = request.among if request.among > self.fleet.home_count else 0
        self._is_asked_again = request.announce == self._announce
        if not self._is_asked_again:
            self._announce, self._again = request.announce, Resend()
            self.current = self._result = self._best = None
            self._absences.end_a_plan()
            gate_at = request.announce.gate_closed_at - offset_s
            self._times = PassTimes(self._context.now, gate_at, asked_at, self.fleet.host_numbers)
        self.planner.tick(at_once=True)
        self._follow_the_preparation()
        missed = np.isin(self.fleet.agent_numbers, request.generators_missed)
        self._absences.note_down({*self.fleet.host[missed].tolist()} - self.planner.preparation.invited)
        yield from self._await_the_missing(request, may_sum_ahead=self.current is None)
        if self._is_worth_a_run(request):
            if self._is_asked_again and self.planner.try_the_unreliable_again():
                self._best = None  # however many agents it has, it lacks that home
            yield from self._run_until_good(request)
            self._again.sent(self._context.now())
        elif self.current and isinstance(self._result, m.CellTotal):
            self._result = yield from self.current.add_up()
        if self._best and self._best[0] is not self.current and not self._in_doubt_without(self._best[0]):
            self.current = self._best[0]
            self._result = yield from self.current.add_up()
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

    def _not_ready(self) -> set[int]:
        hosts = self.roster.hosts() - self.planner.preparation.ready.keys()
        return {host for host in hosts if not self._cannot_join(host)}

    def _await_the_missing(self, request: m.Sum, may_sum_ahead: bool) -> Work[None]:
        """Returns once each host that could take part is ready, or beyond doubt. A look waits for less."""
        self.planner.tick(at_once=True)
        if not self.planner.ready():
            self._attendance.expect_an_answer()
        while True:
            yield from self.planner.prepare()
            self._follow_the_preparation()
            has_doubts = not request.prompt_only and bool(self._not_ready_in_doubt())
            self._awaits_the_missing = has_doubts and not (may_sum_ahead and self._can_sum_ahead(request))
            if not self._awaits_the_missing:
                return
            yield from sleep(self._context, timeouts.TICK_S)

    def _not_ready_in_doubt(self) -> set[int]:
        return self._absences.in_doubt(self._not_ready(), self._among)

    def _can_sum_ahead(self, request: m.Sum) -> bool:
        has_enough = self._homes_on(self.planner.ready()) >= max(1, request.homes_needed)
        return has_enough and not self._absences.expects_any(self._not_ready())

    def _is_worth_a_run(self, request: m.Sum) -> bool:
        ready = self.planner.ready()
        if self._homes_on(ready) < request.homes_needed:
            return False
        if self.current is None:
            return True
        may_do_better = self._result is NoTotal.BROKEN_OFF or bool(ready & self._missing())
        return may_do_better and self._context.now() >= self._again.due_at

    def _run_until_good(self, request: m.Sum) -> Work[None]:
        for runs_left in reversed(range(_RUNS)):
            played = yield from self._run_a_plan(request, is_the_last=not runs_left)
            if played.setting.is_a_look:  # it has one plan, and costs no host its place in the pass
                return
            is_flawed = isinstance(self._result, NoTotal) or bool(played.bare)
            may_lack_any = self.hosts_in_doubt() or self._back_of(self._summed_ahead_of)
            if not (runs_left and (is_flawed or may_lack_any)):
                break
            yield from self._await_the_missing(request, may_sum_ahead=is_flawed and runs_left > 1)
            has_enough = self._homes_on(self.planner.ready()) >= request.homes_needed
            if not (has_enough and (is_flawed or self._back_of(played.missing))):
                break

    def _back_of(self, hosts: set[int]) -> set[int]:
        """Returns those that are ready now, and are worth a new plan."""
        return (hosts & self.planner.ready()) - self._too_late()

    def _too_late(self) -> set[int]:
        """Returns the hosts that have started since the gate. Few can bid, but a leader may need those."""
        return set() if self._is_asked_again else self._absences.restarted()

    def _run_a_plan(self, request: m.Sum, is_the_last: bool) -> Work[CellPass]:
        absences = self._absences
        awaiting = partial(self._await_the_missing, request, may_sum_ahead=not is_the_last)
        setting = yield from self.planner.plan(request, absences.lately_slow(), awaiting, self._too_late)
        not_ready, self._summed_ahead_of = self._not_ready(), self._not_ready_in_doubt()
        if not setting.is_a_look:
            absences.leave_out(not_ready, of_its_plan=False)
        self.roster.welcome({*setting.plan.roles})
        self.current = played = CellPass(
            self._context,
            self._membership,
            self.roster,
            setting,
            absences,
            not_ready,
            weakly(self._note_a_loss),
            self._is_saving,
            self._times,
            self._among,
        )
        self._attendance.expect_an_answer()
        self._result = result = yield from played.run(is_the_last)
        if played.silent_crowd:
            self._call_the_roll(played.silent_crowd)
        if isinstance(result, m.CellTotal) and not (self._best and self._best[1].agents > result.agents):
            self._best = played, result
        if not setting.is_a_look:
            for role in (setting.plan.roles[host] for host in played.bare):
                self.planner.is_unreliable[[*played.lost.intersection([*role.out, *role.into])]] = True
        return played

    def _call_the_roll(self, silent: set[int]) -> None:
        """Many of those that had paid have gone too. Their silence is timed from now, beside the others'."""
        self.planner.preparation.call_the_roll(silent)
        self._follow_the_preparation()
        self._absences.end_a_plan()

    def _note_a_loss(self, host: int, complaint: m.Complaint) -> None:
        """The host is asked to get ready again, which shows whether it is alive."""
        self.planner.faltered.add(host)
        if complaint == "silent":
            self.planner.preparation.doubt(host)
        else:
            self.planner.preparation.forget(host)
        self._follow_the_preparation()

    def _homes_on(self, hosts: set[int]) -> int:
        return int(self.roster.homes()[[*hosts]].sum())

    # Its outcome.

    def _missing(self) -> set[int]:
        """Returns the hosts with an agent that is eligible, and had no place in the last plan to its end."""
        if self.current is None:
            return self.roster.hosts()
        with_homes = {*np.flatnonzero(self.roster.homes()).tolist()}
        return (self.roster.hosts() - self.current.present) | (with_homes - self.current.tally.inside)

    def hosts_in_doubt(self) -> int:
        """Returns how many of the hosts that its answer lacks may be healthy."""
        self._follow_the_preparation()
        if self.current is None or not isinstance(self._result, m.CellTotal):
            return len(self.planner.ready() | self._absences.in_doubt(self._not_ready(), self._among))
        return len(self._in_doubt_without(self.current))

    def _in_doubt_without(self, played: CellPass) -> set[int]:
        return self._absences.in_doubt(played.missing & self.roster.hosts(), self._among)

    def _doubts(self) -> m.Doubts:
        if not self._among:
            return m.Doubts()
        has_a_total = self.current and isinstance(self._result, m.CellTotal)
        missing = self.current.missing if self.current and has_a_total else self._not_ready()
        return self._absences.doubts(missing & self.roster.hosts())

    def up_to_date(self, summed: m.Summed) -> m.Summed:
        """While the leader waits, the silent age, and some of those that the total lacks may come back."""
        if not summed.in_doubt and self._absences.is_a_wave:
            summed = replace(summed, in_doubt=self.hosts_in_doubt())
        return replace(summed, doubts=self._doubts()) if summed.doubts != m.Doubts() else summed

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
            in_doubt=self.hosts_in_doubt(),
            doubts=self._doubts(),
        )
