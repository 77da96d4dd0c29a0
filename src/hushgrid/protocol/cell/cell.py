"""One cell: it keeps its hosts up to date, and carries out one request at a time.

Here hosts have their numbers in the whole fleet. The roster and the pass use the cell's own.
"""

import logging
import math
import random
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from hushgrid.fleet.fleet import Fleet, runs_of_ascending
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import peers
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.attendance import Attendance
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.cell_summing import CellSumming
from hushgrid.protocol.cell.delivery import Delivery
from hushgrid.protocol.cell.inheritance import Inheritance, has_begun
from hushgrid.protocol.cell.lost_records import LostRecords, Trace
from hushgrid.protocol.cell.masses import Chains, MassesToSpread
from hushgrid.protocol.cell.proof_book import newest_cell
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.cell.step_poll import StepPoll
from hushgrid.protocol.cell.trips import far_among
from hushgrid.protocol.cell.waiting import Waiting
from hushgrid.protocol.liars import name_a_liar
from hushgrid.protocol.releases import can_join
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, advance, until
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

HostMessage = m.ToCell | m.Hello | m.Acted | m.AskRecord | m.Steps

_DIRECTORIES_KEPT = 4
_ASKED_FOR_DIRECTORY = 8  # hosts at most, since each sends all of it
_TROUBLED_LISTED = 20
_SUMMONED_FOR_REACH = 4


class Cell:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        number: int,
        orders: m.Orders,
        attendance: Attendance,
        greetings: Iterator[int],
    ) -> None:
        self._context = context
        self._membership = membership
        self._number = number
        self._settings = orders.settings
        self._attendance = attendance
        self._greetings = greetings
        self._fleets = deque([newest_cell(membership, number)], maxlen=_DIRECTORIES_KEPT)
        self._carrying = self._numbers(self._fleets[-1], self._fleets[-1].carrying)
        self.delivery = Delivery(context, membership, self._fleets[-1], orders)
        self._lost_records = LostRecords(membership)
        self._has_heard_enough = False
        self._asked_for_directory: set[int] = set()
        self._ahead_at = math.inf
        """When a host that is ahead of the ledger first said that it has a newer directory."""
        self._tended_at = self._gate_at = self._health_at = context.now()
        settling_s = min(orders.settings.rejoin_s, timeouts.SETTLING_SHARE * orders.settings.deadline_s)
        self._settled_by = context.now() + settling_s * orders.is_serving
        self._health: m.HostsHealth | None = None
        self._is_stirred = False
        """A host has come, gone or said where it stands since the health was counted."""
        self._sample_due_at: float | None = None
        """Under a new leader, until the hosts that it has summoned have had their time."""
        self._reviewed_at_offset_s = orders.offset_s
        self._awaited_interval = -1
        self._turn = 0
        self._request: m.CellRequest | None = None
        self._reply: m.CellReply | None = None
        self._work: Work[m.CellReply] | None = None
        self._lacks_directory = False
        self._summing: CellSumming | None = None
        self._trace: Trace | None = None
        self._step_poll: StepPoll | None = None
        self._complaints: dict[int, m.Complaint] = {}
        """From the latest interval."""
        self._stuck_at: dict[int, int] = {}
        """By host that a pass has waited for in vain: the interval whose record it would not take."""
        self._masses = MassesToSpread(context)
        attendance.begin(orders)

    # The leader's side.

    def obey(self, orders: m.Orders) -> None:
        self.follow_directory()
        if orders.is_gate_closed and not self.delivery.orders.is_gate_closed:
            self._tell_slow_disks_of_the_gate()
        self.delivery.orders = orders
        if self._summing and abs(orders.offset_s - self._reviewed_at_offset_s) > timeouts.READING_LAG_S:
            self._reviewed_at_offset_s = orders.offset_s  # any host's clock may now be wrong
            self._summing.planner.review(self._summing.fleet.carrying)
        self._attendance.obey(orders)
        if (request := orders.requests.get(self._number)) and orders.turn > self._turn:
            self._turn = orders.turn
            self._take(request)
        self._masses.masses = orders.masses or self._masses.masses
        if orders.catch_up:
            self.delivery.catch_up(orders.catch_up)

    def _tell_slow_disks_of_the_gate(self) -> None:
        """With a period, they have their own clocks."""
        if (summing := self._summing) and self._settings.period_s is None:
            ready = summing.planner.preparation.ready
            slow = [host for host, said in ready.items() if said.has_a_slow_disk]
            self._context.send(peers(summing.fleet, slow), m.GateClosed(summing.interval))

    def _take(self, request: m.CellRequest) -> None:
        if isinstance(request, m.AwaitHosts) and (running := self._running(self.delivery.orders)):
            self._reply = m.Begun(running.number, running.gate_closed_at, running)
            return
        if not (self._work and _is_the_same_pass(request, self._request)):
            self._lacks_directory = False
            self._work = self._begin(request)
        self._reply, self._request = None, request

    def _running(self, orders: m.Orders) -> m.Announce | None:
        """Returns the pass that it was last asked for, unless that interval is over."""
        announce = self._request.announce if isinstance(self._request, m.Sum) else None
        return announce if announce and announce.interval == orders.next_interval else None

    def can_carry_on(self, orders: m.Orders) -> bool:
        """Returns whether a new leader's ledger ends where the last one's did, or has its one last record."""
        last = self.delivery.orders
        is_the_same = (orders.next_interval, orders.head_hash) == (last.next_interval, last.head_hash)
        is_one_on = last.is_serving and orders.next_interval == last.next_interval + 1
        has_most = self._has_heard_enough and 2 * len(self.delivery.hosts) > len(self._carrying)
        return (is_the_same or is_one_on) and orders.settings == self._settings and has_most

    def carry_on(self, orders: m.Orders) -> None:
        """Goes on under a new leader.

        It summons the sample, the hosts that may know more than it, and a few to show that they are in reach.
        """
        last, version = self.delivery.orders.next_interval, self._fleets[-1].version
        said = ((host, at.said) for host, at in self.delivery.hosts.items())
        known = {
            host: it.next_interval for host, it in said if it.next_interval <= last and it.version <= version
        }
        vouched_for = self._lost_records.start_from(known) - self._membership.fleet.sample.keys()
        self._attendance.obey(orders)
        a_few = sorted(vouched_for)[:: 1 + len(vouched_for) // _SUMMONED_FOR_REACH]
        self._attendance.summon(
            sorted((self._attendance.connected - vouched_for).union(a_few)), orders.next_interval
        )
        self._attendance.expect_an_answer()
        self._sample_due_at = self._context.now() + timeouts.A_HOMES_SILENCE * self._settings.silence_s
        if self._running(orders):
            self._work = self._hand_over(self._work, self._reply)
        else:
            self._work = self._request = None
        self._turn, self._reply = 0, None

    def _hand_over(self, work: Work[m.CellReply] | None, reply: m.CellReply | None) -> Work[m.CellReply]:
        """Finishes the last leader's pass, and keeps the total until the new leader asks for that pass."""
        summed = (yield from work) if work else reply
        assert summed
        yield from until(lambda: self._turn and self._reply is None)
        return summed

    def tick(self) -> bool:
        """Returns whether it has just got a reply."""
        self._attendance.tick()
        if is_due := self._context.now() - self._tended_at >= timeouts.LEADER_TICK_S:
            self._tended_at = self._context.now()
            self._attendance.absences.tick()
            self._tend()
        if self._summing:
            self._summing.tick()
            if self._work is None:
                self._summing.plan_ahead()
                if is_due and isinstance(last := self._reply, m.Summed):
                    self._reply = self._summing.up_to_date(last)
                    return self._reply != last
        if self._work is None or self._attendance.has_just_woken() or (reply := advance(self._work)) is None:
            return False
        self._reply, self._work = reply, None
        if self._is_stirred or isinstance(reply, m.Delivered):  # the next record says who has not acted
            self._health = None
        return True

    @property
    def is_clearing(self) -> bool:
        return isinstance(self._request, m.AwaitHosts | m.Sum | m.RunGossip)

    def state(self, with_health: bool) -> m.CellState:
        orders, now = self.delivery.orders, self._context.now()
        if not self._has_heard_enough and self._heard_enough():  # the leader may now write who has acted
            self._has_heard_enough, self._health = True, None
        has_time = self._work is None
        stands_s = timeouts.HEALTH_EVERY_S if self._is_stirred and has_time else timeouts.HEALTH_STANDS_S
        is_due = now >= self._health_at + stands_s and not self.delivery.newest.is_under_way()
        if with_health and (self._health is None or is_due):
            self._health, self._health_at, self._is_stirred = self.health(), now, False
        is_awaited = (
            self._sample_due_at is not None and now < self._sample_due_at and self._attendance.awaits_any()
        )
        if not (is_awaited or self._attendance.unheard_s()):
            self._sample_due_at = None
        return m.CellState(
            has_heard_enough=self._has_heard_enough and self._sample_due_at is None,
            witnesses=None if orders.is_serving else self._lost_records.witnesses(self._fleets[-1]),
            heads=self._lost_records.heads(orders.next_interval),
            clock_offset_s=self.delivery.clock_offset_s(),
            wants_records_from=self.delivery.wants_records_from() if orders.is_serving else None,
            has_other_directory=self._lacks_directory,
            has_masses_of=self._masses.masses.pass_id if self._masses.masses else None,
            turn=self._turn,
            reply=self._reply,
            health=self._health if with_health else None,
            fleets_offset_s=self.delivery.fleets_offset_s(),
            latest_offset_s=self.delivery.latest_offset_s(),
            unheard_s=self._attendance.unheard_s(),
            is_held_up=bool(self._work and self._summing and self._summing.is_held_up),
        )

    @property
    def awaits_the_auditor(self) -> bool:
        played = self._summing.current if self._summing and self._work else None
        return played is not None and played.book.awaits_the_seals

    def health(self) -> m.HostsHealth:
        cell, delivery = self._fleets[-1], self.delivery
        in_doubt = (self._carrying - self._attendance.connected).union(
            self._complaints, delivery.in_doubt(), filter(self._is_stuck, self._stuck_at)
        )
        named = in_doubt & self._carrying if self._number else self._carrying
        hosts = [self._host_health(host, cell.size_of(host)) for host in sorted(named)]
        troubled = [host for host in hosts if host.state != "up" or host.complaint or host.damaged]
        troubled.sort(key=lambda host: host.complaint in (None, *m.TOO_SLOW))
        count = Counter(host.state for host in hosts)
        acted, receipts = delivery.acted_on_the_newest()
        return m.HostsHealth(
            up=len(self._carrying) - count["slow"] - count["gone"],
            slow=count["slow"],
            listed=troubled[:_TROUBLED_LISTED] if self._number else hosts,
            forked=min(delivery.forked, default=None),
            price_checks=delivery.price_checks(),
            next_interval=delivery.orders.next_interval,
            acted=runs_of_ascending(acted).tobytes(),
            releases=delivery.releases(),
            receipts=receipts,
            late=delivery.late_receipts(),
        )

    def follow_directory(self) -> None:
        if self._membership.fleet.cell(self._number).version != self._fleets[-1].version:
            self._fleets.append(cell := newest_cell(self._membership, self._number))
            self._carrying = self._numbers(cell, cell.carrying)
            self.delivery.cell = cell
            self._asked_for_directory.clear()

    # The hosts' side.

    def connected(self, host: int) -> None:
        self._is_stirred = True
        self._attendance.copies.note_link(host)
        self._attendance.summon([host], self.delivery.orders.next_interval)

    def disconnected(self, host: int) -> None:
        self._is_stirred = True
        self.delivery.forget(host)
        self._attendance.absences.note_gone(host)
        self._complaints.pop(host, None)
        if not self._attendance.connected:
            self._attendance.expect_an_answer()
            log.warning("no host is connected", extra={"fields": {"cell": self._number}})
        self._forget(host)

    def hear_auditor(self, replica: Peer, seals: m.Seals) -> None:
        if self._summing:
            self._summing.hear_auditor(replica, seals)

    def note_auditors_link(self, replica: Peer) -> None:
        if self._summing and self._summing.current:
            self._summing.current.book.note_link(replica)

    def receive(self, host: int, message: HostMessage) -> None:
        if isinstance(message, m.HandIn):
            self.delivery.hear_a_bid(host)
        if isinstance(message, m.Hello):
            self._is_stirred = True
            if self._trace:
                self._trace.hear(host, message)
            self._greet(host, message)
        elif isinstance(message, m.Acted):
            self._is_stirred = True
            self._acted(host, message)
        elif isinstance(message, m.AskRecord):
            self.delivery.newest.hear_ask(host, message)
        elif isinstance(message, m.Steps):
            if self._step_poll:
                self._step_poll.hear(host, message)
        elif isinstance(message, m.AskMasses):
            self._masses.answer(host, message)
        elif self._summing:
            self._summing.hear(self._summing.fleet.own_host.get(host, -1), message)
            if isinstance(message, m.Ready) and message.has_a_slow_disk:
                self.delivery.confirm_the_clock(host)

    def _forget(self, host: int) -> None:
        if self._summing and host in self._summing.fleet.own_host:
            self._summing.forget(self._summing.fleet.own_host[host])

    def _review(self, host: int) -> None:
        if self._summing and host in self._summing.fleet.own_host:
            self._summing.planner.review([self._summing.fleet.own_host[host]])

    def _greet(self, host: int, hello: m.Hello) -> None:
        if not self._attendance.awaits(host, hello.nonce):
            return self._acted(host, hello.standing)  # a later copy may give a better reading of its clock
        answer = self._lost_records.hear(host, hello, self.delivery.orders)
        if hello.standing.version > self._fleets[-1].version:
            self._ask_for_its_directory(host, is_ahead=answer == "ahead")
        if not self._attendance.answered_promptly(host):
            return self.connected(host)
        if answer == "forked":
            self.delivery.forked.add(host)
            raise Rejected("other_chain")
        if host in self.delivery.hosts and self.delivery.hosts[host].said.life != hello.standing.life:
            self._forget(host)
        self.delivery.greet(host, hello, next(self._greetings))
        self._review(host)
        self._keep_its_copy(host, hello.standing)
        self._note_that_it_is_back(host, math.inf if hello.running_s is None else hello.running_s)

    def _note_that_it_is_back(self, host: int, running_s: float = math.inf) -> None:
        orders = self.delivery.orders
        running = self._running(orders)
        gate_age_s = self.delivery.time() - running.gate_closed_at if running else -math.inf
        begins_again = self._attendance.absences.hear_that_it_is_back(host, running_s, gate_age_s)
        if begins_again and self._summing and self._summing.current:
            self._summing.current.note_back(self._summing.fleet.own_host.get(host, -1))

    def _keep_its_copy(self, host: int, said: m.Acted) -> None:
        cell = self._fleets[-1]
        if host in cell.own_host and self.delivery.hosts[host].said is said:  # and not overtaken
            self._attendance.copies.keep(host, said.copy, int(cell.ever_on_host[cell.own_host[host]]))

    def _ask_for_its_directory(self, host: int, is_ahead: bool) -> None:
        """It may list other witnesses, or the key of lost records. A host answers an older with its own."""
        is_serving = self.delivery.orders.is_serving
        if is_ahead and not is_serving:
            self._ahead_at = min(self._ahead_at, self._context.now())
        if (is_ahead or not is_serving) and len(self._asked_for_directory) < _ASKED_FOR_DIRECTORY:
            self._asked_for_directory.add(host)
            signed = self._membership.signed_for(self._number)
            self._context.send([Peer("host", host)], m.NewDirectory(signed))

    def _acted(self, host: int, acted: m.Acted) -> None:
        standing = self.delivery.hosts.get(host)
        if standing and standing.said.life == acted.life:
            if acted.next_interval > standing.acted:
                self._note_that_it_is_back(host)
            self.delivery.acted(host, acted)
            self._review(host)
            self._attendance.history.note_directory_held(host, acted.version, self._context.now())
            self._keep_its_copy(host, acted)
        elif not self._attendance.awaits(host):
            self.connected(host)

    def _tend(self) -> None:
        """Keep hosts up to date, whatever else is going on."""
        self._attendance.summon_again()
        orders, period_s = self.delivery.orders, self._settings.period_s
        self._spread_directory()
        if not orders.is_serving:
            return
        self.delivery.tell_the_time()
        self.delivery.ask_for_lost_answers()
        if self._work and isinstance(self._request, m.Deliver):
            self.delivery.catch_up(self._request)
        self._spread_the_masses()
        if (
            orders.prepare_at is not None
            and self.delivery.time() >= orders.prepare_at
            and (self.delivery.newest.is_nearly_over() or self._has_sent_an_overdue_record())
            and not (self.is_clearing and self._summing)  # one that has just moved prepares as its hosts come
        ):
            self._summing_of(orders.next_interval, self._fleets[-1])
        if period_s and not orders.time_is_agreed and self._work is None:
            every_s = max(timeouts.SUMMON_EVERY_S, timeouts.WRONG_CLOCK_SHARE * period_s)
            if self._context.now() - self._attendance.summoned_all_at > every_s:
                self._attendance.summon_all(orders.next_interval)  # their clocks may have been set since

    def _has_sent_an_overdue_record(self) -> bool:
        """The next gate has closed, so the hosts are asked to prepare before they have answered."""
        return isinstance(self._request, m.Deliver) and self._request.wait_s <= 0 and self._work is None

    def _spread_the_masses(self) -> None:
        """Any sooner, they would hold up the hosts that have yet to act, and the chains would lack those."""
        if self.delivery.newest.is_nearly_over():
            self._masses.spread()

    def _spread_directory(self) -> None:
        """A pass under an older one goes first, since a host is silent while it adopts a directory."""
        request = self._request
        is_older = isinstance(request, m.Sum) and request.version < self._fleets[-1].version
        if not (is_older and self._work):
            self._send_directory()

    def _send_directory(self) -> None:
        lacking = self.delivery.spread_directory()
        self._attendance.history.note_directory_sent(lacking, self._fleets[-1].version, self._context.now())

    def _heard_enough(self) -> bool:
        if self._has_heard_enough:
            return True
        if self._ahead_at <= self._context.now() < self._ahead_at + self._settings.takeover_s:
            return False
        return self._attendance.is_enough(self.delivery.hosts.keys(), self._carrying)

    def _is_settling(self) -> bool:
        """A cell that is begun after the leader has taken over gets a moment for its hosts to answer.

        One whose hosts are all down is begun again after every interval, so it must not hold up the gates.
        """
        patience_s = timeouts.FIRST_ANSWER_SHARE * (self._settings.period_s or math.inf)
        may_be_alive = self._attendance.unheard_s() < patience_s
        return self._context.now() < self._settled_by and may_be_alive and not self._heard_enough()

    def _host_health(self, host: int, agents: int) -> m.HostHealth:
        complaint = "wrong_clock" if self.delivery.has_wrong_clock(host) else self._complaints.get(host)
        if self.delivery.keeps_restarting(host):
            complaint = "keeps_restarting"
        if host not in self._attendance.connected:
            return m.HostHealth(host, agents, "gone", complaint)
        if complaint is None and (self.delivery.is_silent(host) or self._is_stuck(host)):
            complaint = "silent"
        damaged = standing.said.damaged if (standing := self.delivery.hosts.get(host)) else 0
        return m.HostHealth(host, agents, "slow" if complaint in m.TOO_SLOW else "up", complaint, damaged)

    # The requests.

    def _begin(self, request: m.CellRequest) -> Work[m.CellReply]:
        match request:
            case m.AwaitHosts():
                return self._await_hosts(request.inherited)
            case m.Sum():
                return self._sum(request)
            case m.RunGossip():
                summing = self._summing or self._summing_of(
                    self.delivery.orders.next_interval, self._fleets[-1]
                )
                return summing.gossip(request, request.give_up_at - self.delivery.orders.offset_s)
            case m.AskSteps():
                self._step_poll = StepPoll(self._context, request)
                return self._step_poll.run(self._attendance.connected)
            case m.TraceChain():
                return self._trace_chain(request)
            case m.Deliver():
                return self._deliver(self._broadcast(request), self._context.now() + request.wait_s)

    def _trace_chain(self, request: m.TraceChain) -> Work[m.Traced]:
        draw = random.Random(self._context.nonce())
        hosts = self._lost_records.to_ask_for_records(self._attendance.connected, draw)
        self._trace = trace = Trace(self._context, hosts, request, self.delivery.orders.next_interval)
        while (traced := trace.reply()) is None:
            yield
        return traced

    def _await_hosts(self, inherited: bool) -> Work[m.Begun]:
        """With no period the gate closes after this, so the hosts prepare here."""
        self._spread_the_masses()
        waiting = Waiting(lambda: self._carrying, self._worth_waiting_for(inherited))
        yield from until(lambda: not self._is_settling() and waiting.is_over())
        self._gate_at, self._awaited_interval = self._context.now(), self.delivery.orders.next_interval
        self._spread_directory()
        if self._settings.period_s is None:
            yield from self._summing_of(
                self.delivery.orders.next_interval, self._fleets[-1]
            ).planner.prepare()
        hellos = {host: standing.hello for host, standing in self.delivery.hosts.items() if inherited}
        inheritance = Inheritance(hellos, self.delivery.orders.next_interval)
        closed_at = inheritance.gate_closed_at(self.delivery.time(), len(self._carrying))
        return m.Begun(inheritance.passes(self._settings.max_passes), closed_at)

    def _worth_waiting_for(self, inherited: bool) -> Callable[[int], bool]:
        """With intervals back to back, that includes hosts that have only just gone, or have yet to start."""
        began_at, delivery, settings = self._context.now(), self.delivery, self._settings
        interval = delivery.orders.next_interval
        rejoin_s = settings.rejoin_s if interval else settings.start_s
        begun = inherited and any(has_begun(each.hello, interval) for each in delivery.hosts.values())
        behind_since: dict[int, float] = {}

        def worth_waiting_for(host: int) -> bool:
            now = self._context.now()
            if standing := delivery.hosts.get(host):  # a few records behind, it is a moment from being ready
                behind = standing.told < interval and not delivery.has_wrong_clock(host)
                behind &= not self._is_stuck(host)
                if behind and delivery.orders.cannot_read and now < began_at + rejoin_s:
                    behind_since[host] = now  # it is not the host's fault
                return behind and now < behind_since.get(host, began_at) + settings.takeover_s
            may_be_back = settings.period_s is None and not begun
            return may_be_back and self._attendance.has_just_gone(host, rejoin_s, began_at)

        return worth_waiting_for

    def _is_stuck(self, host: int) -> bool:
        """Nobody waits for such a host again, until it has taken that record."""
        standing = self.delivery.hosts.get(host)
        return standing is not None and self._stuck_at.get(host) == standing.acted

    def _summing_of(self, interval: int, cell: Fleet) -> CellSumming:
        """Returns that of an interval under a directory. A new one begins to prepare."""

        def is_up_to_date(host: int) -> bool:
            number = cell.host_numbers[host]
            return self.delivery.is_up_to_date(number, interval, cell.version) and not self._is_stuck(number)

        def is_saving(host: int) -> bool:
            standing = self.delivery.hosts.get(cell.host_numbers[host])
            return standing is not None and standing.acted < standing.told

        def may_keep_seeds(host: int) -> bool:
            """One that is late to act may have crashed unseen, and a liar's seeds may have been shown."""
            number, newest = cell.host_numbers[host], self.delivery.newest
            if (at := self.delivery.hosts.get(number)) is None or number in self._complaints:
                return False
            is_in_time = at.told == interval and number in newest.missing and not newest.is_nearly_over()
            return at.hello.keeps_seeds and (at.acted == interval or is_in_time)

        def cannot_join(host: int) -> bool:
            number, delivery = cell.host_numbers[host], self.delivery
            at = delivery.hosts.get(number)
            has_other_protocol = at is not None and not can_join(at.hello, cell, interval)
            return has_other_protocol or number in delivery.forked or delivery.has_wrong_clock(number)

        if self._summing and self._summing.interval == interval and self._summing.fleet is cell:
            return self._summing
        self._summing = CellSumming(
            self._context,
            self._membership,
            cell,
            interval,
            self._settings,
            self._attendance,
            is_up_to_date,
            is_saving,
            may_keep_seeds,
            cannot_join,
        )
        return self._summing

    def _sum(self, request: m.Sum) -> Work[m.Summed]:
        asked_at = self._context.now()
        while (
            cell := next((each for each in self._fleets if each.version == request.version), None)
        ) is None:
            self._lacks_directory = True
            yield
        self._lacks_directory = False
        if self._settings.period_s and self._awaited_interval != request.announce.interval:
            self._spread_the_masses()
            self._gate_at, self._awaited_interval = self._context.now(), request.announce.interval
        yield from until(lambda: not self._is_settling())
        self._spread_directory()  # only a host that has been sent it can be invited
        summing = self._summing_of(request.announce.interval, cell)
        summed = yield from summing.sum(request, self.delivery.orders.offset_s, asked_at)
        yield from until(lambda: request.prompt_only or not self.delivery.ask_for_lost_answers())
        return summed

    def _broadcast(self, request: m.Deliver) -> Work[None]:
        summing, self._summing, self._complaints = self._summing, None, {}
        absent = frozenset[int]()
        if summing:
            self._note_complaints(summing.roster)
        if summing and (played := summing.current):
            absent = self._carrying - self._numbers(summing.fleet, played.present)
            self._masses.expect(played.setting.announce.pass_id, partial(self._chains, summing.fleet, played))
            for host in (
                self._numbers(summing.fleet, played.overdue | (played.behind & played.lost))
                & self.delivery.hosts.keys()
            ):
                acted = self.delivery.hosts[host].acted
                if acted < summing.interval or summing.fleet.own_host[host] not in played.behind:
                    self._stuck_at[host] = acted
        far = self._far(summing) if summing else {}
        self._send_directory()  # it may name the key that has signed
        bidding_s = summing.current.bidding_s if summing and summing.current else 0.0
        return self.delivery.broadcast(request, far, absent, bidding_s)

    def _far(self, summing: CellSumming) -> dict[int, float]:
        """Returns, by host that is far, how much longer its round trip is than the usual one."""
        trips_s, numbers = summing.planner.preparation.extra_trips_s(), summing.fleet.host_numbers
        return {numbers[host]: min(trips_s[host], timeouts.A_HOMES_WORK_S) for host in far_among(trips_s)}

    def _chains(self, cell: Fleet, played: CellPass) -> Chains:
        numbers, roles = cell.host_numbers, played.setting.plan.roles
        return {
            numbers[host]: numbers[role.out[0]] if (role := roles.get(host)) and role.out else None
            for host in played.present
            if numbers[host] in self.delivery.newest.answered
        }

    def _note_complaints(self, roster: Roster) -> None:
        """Against the hosts that lost their place, or whose agents did. A restart clears all but a lie."""
        for host, why in roster.complaints.items():
            number = roster.fleet.host_numbers[host]
            if why in m.PROVEN or not self._attendance.left_since(number, self._gate_at):
                self._complaints[number] = why
            name_a_liar(number, why)

    def _owes_a_word(self, give_up_at: float, host: int) -> bool:
        return (
            host in self.delivery.newest.missing
            and host not in self._complaints
            and not self._is_stuck(host)
            and not self.delivery.has_wrong_clock(host)
            and self._context.now() < give_up_at
        )

    def _deliver(self, sending: Work[None], give_up_at: float) -> Work[m.Delivered]:
        yield from sending
        waiting = Waiting(self.delivery.newest.missing.keys, partial(self._owes_a_word, give_up_at))
        yield from until(waiting.is_over)
        return m.Delivered(self.delivery.newest.acted_at + self.delivery.orders.offset_s)

    @staticmethod
    def _numbers(cell: Fleet, hosts: Iterable[int]) -> frozenset[int]:
        return frozenset(cell.host_numbers[host] for host in hosts)


def _is_the_same_pass(one: m.CellRequest, other: m.CellRequest | None) -> bool:
    return isinstance(one, m.Sum) and isinstance(other, m.Sum) and one.announce == other.announce
