"""One cell, for one leader's spell: it keeps its hosts up to date, and carries out one request at a time.

Here hosts have their numbers in the whole fleet. The roster and the pass use the cell's own.
"""

import logging
import math
import random
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.attendance import Attendance
from hushgrid.protocol.cell.cell_summing import CellSumming, Graphs
from hushgrid.protocol.cell.delivery import Delivery, Standing
from hushgrid.protocol.cell.exchange import FromHost
from hushgrid.protocol.cell.inheritance import Inheritance, has_begun
from hushgrid.protocol.cell.lost_records import LostRecords, Trace
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.cell.slow_hosts import SlowHosts
from hushgrid.protocol.cell.waiting import Waiting
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

HostMessage = FromHost | m.Hello | m.Acted | m.Ratio

_DIRECTORIES_KEPT = 4
_ASKED_FOR_DIRECTORY = 8  # hosts at most, since each sends all of it
_GIVEN_THE_RATIO = 8
_TROUBLED_LISTED = 20


class Cell:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        graphs: Graphs,
        number: int,
        orders: m.Orders,
        attendance: Attendance,
        greetings: Iterator[int],
    ) -> None:
        self._context = context
        self._membership = membership
        self._graphs = graphs
        self._number = number
        self._settings = orders.settings
        self._attendance = attendance
        self._greetings = greetings
        self._fleets = deque([membership.fleet.cell(number)], maxlen=_DIRECTORIES_KEPT)
        self._carrying = self._numbers(self._fleets[-1], self._fleets[-1].carrying)
        self.delivery = Delivery(context, membership, self._fleets[-1], orders)
        self._lost_records = LostRecords(membership)
        self._slow_hosts = SlowHosts()
        self._has_heard_enough = False
        self._asked_for_directory: set[int] = set()
        self._ahead_at = math.inf
        """When a host that is ahead of the ledger first said that it has a newer directory."""
        self._tended_at = self._gate_at = self._look_again_at = self._health_at = context.now()
        settling_s = min(orders.settings.rejoin_s, timeouts.SETTLING_SHARE * orders.settings.deadline_s)
        self._settled_by = context.now() + settling_s * orders.is_serving
        self._turn = 0
        self._request: m.CellRequest | None = None
        self._reply: m.CellReply | None = None
        self._work: Callable[[], m.CellReply | None] | None = None
        """Called until it has the reply."""
        self._roster: Roster | None = None
        self._lacks_directory = False
        self._summing: CellSumming | None = None
        self._trace: Trace | None = None
        self._complaints: dict[int, m.Complaint] = {}
        """From the latest interval."""
        self._readers_ratio: m.Ratio | None = None
        self._spread_ratio: m.Ratio | None = None
        attendance.begin(orders)

    # The leader's side.

    def obey(self, orders: m.Orders) -> None:
        self.follow_directory()
        self.delivery.orders = orders
        self._attendance.obey(orders)
        if (request := orders.requests.get(self._number)) and orders.turn > self._turn:
            self._turn, self._reply, self._lacks_directory = orders.turn, None, False
            self._request, self._work = request, self._begin(request)
        if orders.catch_up:
            self.delivery.catch_up(orders.catch_up)

    def tick(self) -> bool:
        """Returns whether it has just got a reply."""
        self._attendance.tick()
        if self._context.now() - self._tended_at >= timeouts.LEADER_TICK_S:
            self._tended_at = self._context.now()
            self._tend()
        if self._work is None or (reply := self._work()) is None:
            return False
        self._reply, self._work = reply, None
        if isinstance(reply, m.Begun | m.Summed | m.Delivered):  # the next record says who has not acted
            self._health_at = self._context.now()
        return True

    @property
    def is_clearing(self) -> bool:
        return isinstance(self._request, m.AwaitHosts | m.Muster | m.Sum)

    def state(self, with_health: bool) -> m.CellState:
        """`with_health` asks for that too, if it is due."""
        orders, now = self.delivery.orders, self._context.now()
        if with_health := with_health and now >= self._health_at:
            self._health_at = now + timeouts.HEALTH_EVERY_S
        self._has_heard_enough = self._heard_enough()
        refusals = self._summing.exchange.refusals.values() if self._summing else ()
        return m.CellState(
            has_heard_enough=self._has_heard_enough,
            witnesses=None if orders.is_serving else self._lost_records.witnesses(self._fleets[-1]),
            heads=self._lost_records.heads(orders.next_interval),
            clock_offset_s=self.delivery.clock_offset_s(),
            wants_records_from=self.delivery.wants_records_from() if orders.is_serving else None,
            has_other_directory=self._lacks_directory
            or any(each.reason == "other_directory" for each in refusals),
            ratio=self._readers_ratio,
            turn=self._turn,
            reply=self._reply,
            health=self.health() if with_health else None,
            fleets_offset_s=self.delivery.fleets_offset_s(),
            latest_offset_s=self.delivery.latest_offset_s(),
            unheard_s=self._attendance.unheard_s(),
        )

    def health(self) -> m.HostsHealth:
        cell, delivery = self._fleets[-1], self.delivery
        sizes = zip(cell.host_numbers, cell.host_sizes.tolist(), strict=True)
        hosts = [self._host_health(host, agents) for host, agents in sizes if agents]
        troubled = [host for host in hosts if host.state != "up" or host.complaint or host.damaged]
        troubled.sort(key=lambda host: host.complaint in (None, *m.TOO_SLOW))
        count = Counter(host.state for host in hosts)
        return m.HostsHealth(
            up=count["up"],
            slow=count["slow"],
            listed=troubled[:_TROUBLED_LISTED] if self._number else hosts,
            forked=min(delivery.forked, default=None),
            price_checks=delivery.price_checks(),
            next_interval=delivery.orders.next_interval,
            acted=delivery.acted_on_the_newest().tobytes(),
            releases=delivery.releases(),
        )

    def follow_directory(self) -> None:
        cell = self._membership.fleet.cell(self._number)
        if cell.version != self._fleets[-1].version:
            self._fleets.append(cell)
            self._carrying = self._numbers(cell, cell.carrying)
            self.delivery.cell = cell
            self._asked_for_directory.clear()

    # The hosts' side.

    def connected(self, host: int) -> None:
        self._attendance.copies.note_link(host)
        self._attendance.summon([host], self.delivery.orders.next_interval)

    def disconnected(self, host: int) -> None:
        self.delivery.forget(host)
        self._complaints.pop(host, None)
        if not self._attendance.connected:
            log.warning("no host is connected", extra={"fields": {"cell": self._number}})
        if self._roster and self._summing:
            self._summing.exchange.lose(self._roster.fleet.own_host.get(host, -1), "disconnected")

    def receive(self, host: int, message: HostMessage) -> None:
        if isinstance(message, m.Reply):
            self._slow_hosts.hear(host, message, self._context.now())
        if isinstance(message, m.Hello):
            if self._trace:
                self._trace.hear(host, message)
            self._greet(host, message)
        elif isinstance(message, m.Acted):
            self._acted(host, message)
        elif isinstance(message, m.Ratio):
            if self._summing and host == self._summing.current.announce.reader:
                self._readers_ratio = message
        elif self._roster and self._summing:
            self._summing.exchange.receive(self._roster.fleet.own_host.get(host, -1), message)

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
        self.delivery.greet(host, hello, next(self._greetings))
        self._keep_its_copy(host, hello.standing)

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
            self.delivery.acted(host, acted)
            self._keep_its_copy(host, acted)
        elif not self._attendance.awaits(host):
            self.connected(host)

    def _tend(self) -> None:
        """Keep hosts up to date, whatever else is going on."""
        self._attendance.summon_again()
        orders, period_s = self.delivery.orders, self._settings.period_s
        self.delivery.spread_directory()
        if not orders.is_serving:
            return
        self.delivery.tell_the_time()
        if self._work and isinstance(self._request, m.Deliver):
            self.delivery.catch_up(self._request)
        if orders.ratio and orders.ratio != self._spread_ratio and self.delivery.has_had_its_time():
            self._spread(orders.ratio)  # no sooner, or it would hold up the hosts that have yet to act
        if period_s and not orders.time_is_agreed and self._work is None:
            every_s = max(timeouts.SUMMON_EVERY_S, timeouts.WRONG_CLOCK_SHARE * period_s)
            if self._context.now() - self._attendance.summoned_all_at > every_s:
                self._attendance.summon_all(orders.next_interval)  # their clocks may have been set since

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
        if complaint is None and self.delivery.is_silent(host):
            complaint = "silent"
        damaged = standing.said.damaged if (standing := self.delivery.hosts.get(host)) else 0
        return m.HostHealth(host, agents, "slow" if complaint in m.TOO_SLOW else "up", complaint, damaged)

    # The requests.

    def _begin(self, request: m.CellRequest) -> Callable[[], m.CellReply | None]:
        match request:
            case m.AwaitHosts():
                self._roster = self._summing = self._readers_ratio = None
                waiting = Waiting(lambda: self._carrying, self._worth_waiting_for(request.inherited))
                return partial(self._await_hosts, waiting, request.inherited)
            case m.Muster():
                is_first = self._summing is None
                if self._roster and self._summing:
                    self._roster.note_losses(self._summing.current)
                    self._summing = None
                return partial(self._muster, request, is_first)
            case m.Sum():
                return partial(self._sum, request, self._context.now() + request.begin_in_s)
            case m.FoldByHost():
                summing = self._with_a_total(request.pass_id)
                return lambda: m.Folded(summing.current.folds_by_host(request.weights) if summing else [])
            case m.SumWithout():
                return self._sum_without(request)
            case m.TraceChain():
                draw = random.Random(self._context.nonce())
                hosts = self._lost_records.to_ask_for_records(self._attendance.connected, draw)
                self._trace = Trace(self._context, hosts, request, self.delivery.orders.next_interval)
                return self._trace.reply
            case m.Deliver():
                return partial(self._deliver, self._broadcast(request))

    def _await_hosts(self, waiting: Waiting, inherited: bool) -> m.Begun | None:
        if self._is_settling() or not waiting.is_over():
            return None
        self._gate_at = self._context.now()
        self.delivery.spread_directory()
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
                if behind and delivery.orders.cannot_read and now < began_at + rejoin_s:
                    behind_since[host] = now  # it is not the host's fault
                return behind and now < behind_since.setdefault(host, now) + settings.takeover_s
            if settings.period_s is not None:
                return self._attendance.may_be_dialling(host)
            return not begun and self._attendance.has_just_gone(host, rejoin_s, began_at)

        return worth_waiting_for

    def _muster(self, request: m.Muster, is_first: bool) -> m.Mustered | None:
        if self._context.now() < self._look_again_at or self._is_settling():
            return None
        if (roster := self._roster_for(request.gate)) is None:
            return None
        roster.keep_out(from_bitmap(request.too_late, roster.fleet))
        if request.forgive:
            roster.forgive()
        if request.may_find_imbalance:
            roster.recall_generators()
        cell, hosts = roster.fleet, sorted(roster.invited())
        absent = cell.carrying - roster.banned - roster.late_hosts - set(hosts)
        if any(
            self._is_expected_back(cell.host_numbers[h], is_first) for h in absent - roster.dropped.keys()
        ):
            self._look_again_at = self._context.now() + timeouts.MUSTER_EVERY_S
            return None
        sizes, homes = cell.host_sizes[hosts], cell.host_homes[hosts]
        return m.Mustered(
            hosts=len(hosts),
            agents=int(sizes.sum()),
            homes=roster.homes_on(hosts),
            absent_hosts=len(absent),
            greeted=max((standing.greeted for standing in self.delivery.hosts.values()), default=0),
            reader=cell.host_numbers[hosts[np.argmax(sizes > homes)]] if hosts else None,
        )

    def _is_expected_back(self, host: int, before_the_first_pass: bool) -> bool:
        """With intervals back to back, the gate would have waited for one that went just after it."""
        went_at_the_gate = (
            self._settings.period_s is None
            and before_the_first_pass
            and self._attendance.left_since(host, self._gate_at)
            and self._context.now() < self._gate_at + self._settings.takeover_s
        )
        return went_at_the_gate or self._attendance.may_be_dialling(host)

    def _roster_for(self, gate: m.CellGate) -> Roster | None:
        """None while this node lacks the gate's directory."""
        if self._roster is None or self._roster.gate != gate:
            cell = next((cell for cell in self._fleets if cell.version == gate.version), None)
            self._roster = (
                Roster(gate, cell, partial(self._ready, gate, cell), self._slow_hosts) if cell else None
            )
        self._lacks_directory = self._roster is None
        return self._roster

    def _ready(self, gate: m.CellGate, cell: Fleet) -> set[int]:
        own, ready = cell.own_host, self.delivery.ready(gate.interval, gate.version)
        return {own[host] for host in ready if host in own}

    def _sum(self, request: m.Sum, begin_at: float) -> m.Summed | None:
        if self._context.now() < begin_at:
            return None
        if (roster := self._roster) is None:
            return m.Summed("overtaken")  # another leader has come between, so this pass may have been begun
        if self._summing is None:
            numbers = roster.fleet.host_numbers
            self._attendance.expect_an_answer()
            self._summing = CellSumming(
                self._context,
                self._membership,
                self._graphs,
                roster,
                request,
                lambda host: self._attendance.may_be_dialling(numbers[host]),
            )
        self._summing.take_seals(request)
        return _advanced(self._summing)

    def _with_a_total(self, pass_id: int) -> CellSumming | None:
        """None if another leader, or a restart, has come between."""
        summing = self._summing
        has_one = summing and summing.summed and isinstance(summing.summed.result, m.CellTotal)
        return summing if summing and has_one and summing.current.announce.pass_id == pass_id else None

    def _sum_without(self, request: m.SumWithout) -> Callable[[], m.Summed | None]:
        if (summing := self._with_a_total(request.pass_id)) is None:
            return lambda: m.Summed("overtaken")
        own = summing.current.graph.fleet.own_host
        if numbers := [number for number in request.hosts if number in own]:
            for number in numbers:
                log.error("host %d gave a false receipt", number)
            summing.do_without([own[number] for number in numbers])
        return partial(_advanced, summing)

    def _broadcast(self, request: m.Deliver) -> Waiting:
        self._note_complaints()
        self.delivery.spread_directory()  # it may name the key that has signed
        if request.ratios and self._summing and (reader := self._summing.current.announce.reader) is not None:
            self._context.send([Peer("host", reader)] * 2, request.ratios)
        audience = {host: self.delivery.hosts[host] for host in self.delivery.broadcast(request)}
        give_up_at = self._context.now() + request.wait_s
        return Waiting(audience.keys, lambda host: self._owes_a_word(host, audience[host], give_up_at))

    def _note_complaints(self) -> None:
        """Against the hosts that lost their place, or whose agents did. A restart clears all but a lie."""
        self._complaints = {}
        if (roster := self._roster) is None:
            return
        numbers, summing = roster.fleet.host_numbers, self._summing
        for host, why in (roster.dropped | (summing.exchange.gone if summing else {})).items():
            if not self._attendance.left_since(numbers[host], self._gate_at):
                self._complaints[numbers[host]] = why
        for host, why in (roster.offenders | (summing.current.offenders if summing else {})).items():
            self._complaints[numbers[host]] = why
            if why == "false_power":
                log.error("host %d could not prove that it bid within its rating", numbers[host])

    def _owes_a_word(self, host: int, standing: Standing, give_up_at: float) -> bool:
        return (
            self.delivery.hosts.get(host) is standing
            and host not in self._complaints
            and not self.delivery.has_wrong_clock(host)
            and standing.acted < standing.told
            and self._context.now() < give_up_at
        )

    def _deliver(self, waiting: Waiting) -> m.Delivered | None:
        if not waiting.is_over():
            return None
        return m.Delivered(self.delivery.acted_at + self.delivery.orders.offset_s)

    def _spread(self, ratio: m.Ratio) -> None:
        self._spread_ratio = ratio
        if self._roster and self._summing:
            hosts = sorted(self._numbers(self._roster.fleet, self._summing.exchange.staying))
            chosen = hosts[:: 1 + len(hosts) // _GIVEN_THE_RATIO]
            self._context.send([Peer("host", host) for host in chosen], ratio)

    @staticmethod
    def _numbers(cell: Fleet, hosts: Iterable[int]) -> frozenset[int]:
        return frozenset(cell.host_numbers[host] for host in hosts)


def _advanced(summing: CellSumming) -> m.Summed | None:
    summing.advance()
    return summing.summed
