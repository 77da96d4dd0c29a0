"""The coordinator's side of one pass: it puts each request to the hosts, and enters their replies in arrays.

It sees who answered, and masked running sums. `Summing` decides which request comes next.
"""

from collections import Counter
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.certificate import Columns, Totals, certify
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.inspection import SHOWN, Blame, Inspection
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.open_rounds import gossip_rounds
from hushgrid.consensus.ratio import public_terms
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.roll_call import MAY_SIT_OUT, Roll, call_roll
from hushgrid.fleet.wiring import Graph, Groups
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.exchange import Exchange
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.neighbourhood import by_neighbour
from hushgrid.protocol.coordinator.offenders import Offenders
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.record import pack_flags
from hushgrid.protocol.step import Context
from hushgrid.system.errors import Rejected

_OFF_ROSTER_FOR_ALL = 32  # a list this short costs less to send to all than to divide
_MOST_STEPS_WITHHELD = 12  # or a host could extend a recovery for ever, one silent agent at a time


class CoordinatorPass:
    _roll: Roll
    _reports: Reports
    recovery: Recovery
    _inspection: Inspection
    """Each is there from the request that needs it."""

    def __init__(
        self,
        context: Context,
        graph: Graph,
        announce: m.Announce,
        roster: set[int],
        limits: Timeouts,
        offenders: Offenders,
    ) -> None:
        """It is announced at once."""
        self.graph = graph
        self.announce = announce
        self.rounds = 0
        self._fleet = graph.fleet
        self._offenders = offenders
        self._columns = Columns.of(len(announce.probes), announce.fanout, self._fleet.agents)
        self._answered = np.zeros(self._fleet.agents, np.bool_)
        self._heard = np.full(len(graph), -1, np.int8)
        self._questions: dict[Fact, Index] = {}
        self._asked: dict[int, list[Index]] = {}
        self._steps = 0
        self._steps_withheld: Counter[int] = Counter()
        self.exchange = Exchange(context, graph, announce, self._columns.open, roster, limits)
        self.exchange.begin(self._announcements(), m.Present, self._enter_present, SECRET_ROUNDS)

    # Announce, and Present.

    def _announcements(self) -> dict[int, m.Announce]:
        """Without backups the graph is the usual one, and a host needs to know only of its neighbours."""
        hosts = sorted(self.exchange.roster)
        if self.announce.backups or len(self.announce.off_roster) <= _OFF_ROSTER_FOR_ALL:
            return dict.fromkeys(hosts, self.announce)
        news = by_neighbour(self.graph, self.announce.off_roster)
        return {host: replace(self.announce, off_roster=news.get(host, [])) for host in hosts}

    def _enter_present(self, host: int, present: m.Present) -> None:
        agents = self._fleet.agents_of(host)
        edges = self.graph.into_host.of(host)
        rounds = view(present.heard, np.int8, len(edges))
        if (rounds >= SECRET_ROUNDS).any():
            raise Rejected("impossible_round")
        self._answered[agents] = view(present.alive, np.bool_, len(agents))
        self._heard[edges] = rounds
        self.exchange.accuse(host, present.too_slow)

    def take_roll(self, admit: Callable[[Flags], Flags], usual: Graph) -> Roll:
        """`admit` chooses among those that answered. The `usual` graph has no backup neighbours."""
        self.rounds = SECRET_ROUNDS
        self._silence_the_gone(self._answered)
        admitted = admit(self._answered & ~self._offenders.excluded)
        self._offenders.void_disputed(self.graph, self._heard)
        needed = home_edges_needed(self._fleet, self._fleet.generator, usual.home_degree)
        self._roll = call_roll(self.graph, admitted, self._heard, needed, self.announce.pass_id)
        return self._roll

    # RollCall, and Report.

    def send_roll_call(self, thorough: bool) -> None:
        graph, roll = self.graph, self._roll
        deepest = int(roll.depth.max())
        # Each lost message holds its mass back by a round. What is still on its way at the end is recovered.
        rounds = deepest + 2 + deepest // 8
        if self.announce.fanout:
            rounds = gossip_rounds(self.announce.fanout, thorough)
        start = (deepest - roll.depth).astype(np.int16)
        route = np.append(graph.out_position, np.int32(-1)).take(roll.route)  # -1 stays -1
        homes_present = int((roll.present & self._fleet.homes).sum())
        reader = roll.reader
        calls = {}
        for host in self._hosts_of(roll.present):
            agents = self._fleet.agents_of(host)
            calls[host] = m.RollCall(
                pass_id=self.announce.pass_id,
                homes=homes_present,
                present=pack(roll.present.take(agents)),
                counted_in=pack(roll.counted.take(graph.into_host.of(host))),
                counted_out=pack(roll.counted.take(graph.out_of_host.of(host))),
                rounds=rounds,
                reader=reader,
                route=pack(route.take(agents)),
                start=pack(start.take(agents)),
            )
        self.rounds += 1 + rounds
        self._reports = Reports.blank(graph)
        self.exchange.begin(calls, m.Report, self._enter_report, rounds)

    def _enter_report(self, host: int, report: m.Report) -> None:
        agents = self._fleet.agents_of(host)
        into = self.graph.into_host.of(host)
        out = self.graph.out_of_host.of(host)
        self._reports.weight[agents] = np.nan_to_num(view(report.weight, np.float32, len(agents)))
        self._reports.sent[out] = view(report.sent, np.int16, len(out))
        self._reports.heard[into] = view(report.heard, np.int16, len(into))
        self._reports.masked_inputs[into] = view(report.masked_inputs, np.bool_, len(into))
        self._reports.alive[agents] = view(report.alive, np.bool_, len(agents))

    # RecoveryRequest, and RecoveryReply.

    def begin_recovery(self, one_ratio: bool) -> Flags:
        """Returns the agents that were present, and have not reported."""
        self._silence_the_gone(self._reports.alive)
        self.recovery = Recovery(self.graph, self._roll, self._reports, self._columns, one_ratio)
        return self._roll.present & ~self._reports.alive

    def take_recovery_replies(self) -> bool:
        """Whoever did not answer is silent from now on. Returns whether there is more to ask."""
        for fact, about in self._questions.items():
            self.recovery.unanswered(fact, about)
        self._questions = self.recovery.questions()
        return any(len(about) for about in self._questions.values())

    def strips_too_many(self) -> bool:
        return bool(self.recovery.stripped() > MAY_SIT_OUT * self._roll.present.sum())

    def ask(self) -> None:
        graph, fleet = self.graph, self._fleet
        holders = {
            fact: fleet.host[self.recovery.holders(fact, about)] for fact, about in self._questions.items()
        }
        by_host = {fact: Groups(hosts, fleet.hosts) for fact, hosts in holders.items()}
        requests = {}
        for host in np.unique(np.concatenate(list(holders.values()))).tolist():
            about = self._asked[host] = [self._questions[fact][by_host[fact].of(host)] for fact in Fact]
            evicted = np.concatenate(
                [graph.dst[about[Fact.SECRET_SENT]], graph.src[about[Fact.SECRET_HEARD]]]
            )
            wanted = [pack(self._positions(fact)[about[fact]]) for fact in Fact]
            requests[host] = m.RecoveryRequest(self.announce.pass_id, self._steps, pack(evicted), wanted)
        self._steps += 1
        self.exchange.begin(requests, m.RecoveryReply, self._enter_recovery_reply)

    def _enter_recovery_reply(self, host: int, reply: m.RecoveryReply) -> None:
        if not len(reply.given) == len(reply.rows) == len(Fact):
            raise Rejected("impossible_answer")
        facts = []
        for fact, asked in zip(Fact, self._asked[host], strict=True):
            if len(asked):
                about = asked[view(reply.given[fact], np.bool_, len(asked))]
                facts.append(
                    (fact, about, view(reply.rows[fact], np.int64, len(about), fact.width(self._columns)))
                )
        if sum(len(about) for _, about, _ in facts) < sum(map(len, self._asked[host])):
            self._steps_withheld[host] += 1
        if self._steps_withheld[host] > _MOST_STEPS_WITHHELD:
            raise Rejected("endless_recovery")
        for entry in facts:
            self.recovery.hand_in(*entry)

    def certify(self, canary_seals: int) -> Totals:
        """`canary_seals` is the auditor's total for the participants."""
        return self._certify(*self.recovery.sums(), canary_seals)

    def mixing_error_kw(self, canary_seals: int) -> float:
        """In gossip: a bound on how far a typical device's own ratio is from the totals."""
        return self._certify(self.recovery.typical_mass(), self.recovery.sums()[1], canary_seals).bound_kw

    def sealed(self, totals: Totals, canary_seals: int) -> SealedTotals:
        reader = self._roll.reader if self.announce.consensus == "tree" else None
        terms = []
        if (correction := self.recovery.correction_for(reader)) is not None:
            correction = self._unsealed(correction, canary_seals)
            terms = public_terms(self._columns, self.announce.pass_id, self._participants(), correction)
        return SealedTotals(
            announce=self.announce,
            participants=pack_flags(self.recovery.participants),
            left_out=pack_flags(self._fleet.active & ~self.recovery.participants),
            at_probes=totals.at_probes,
            bound_kw=totals.bound_kw,
            canary_seals=canary_seals,
            ratio_terms=terms,
            reader=reader if terms else None,
        )

    def _certify(self, read: Ints, correction: Ints, canary_seals: int) -> Totals:
        correction = self._unsealed(correction, canary_seals)
        return certify(self._columns, self.announce.pass_id, self._participants(), read, correction)

    def _unsealed(self, correction: Ints, canary_seals: int) -> Ints:
        seals = np.zeros_like(correction)
        seals[self._columns.first_canary] = canary_seals
        return correction - seals

    def _participants(self) -> Index:
        return np.flatnonzero(self.recovery.participants).astype(np.int32)

    # Inspect, and Statement.

    def inspect(self) -> Flags:
        """Returns the agents that are asked."""
        self._inspection = Inspection(self.graph, self._roll, self._reports, self.recovery, self._columns)
        requests = dict.fromkeys(self._hosts_of(self._roll.present), m.Inspect(self.announce.pass_id))
        self.exchange.begin(requests, m.Statement, self._enter_statement)
        return self._roll.present

    def _enter_statement(self, host: int, statement: m.Statement) -> None:
        if len(statement.running_sums) != len(SHOWN):
            raise Rejected("impossible_statement")
        sums = [
            view(rows, np.int64, len(self._inspection.subjects(fact, host)), self._inspection.width(fact))
            for fact, rows in zip(SHOWN, statement.running_sums, strict=True)
        ]
        self._inspection.enter(host, view(statement.alive, np.bool_, len(sums[0])), sums)

    def blame(self, canary_seals: bytes) -> Blame:
        """The auditor's, by agent. Its directory may be newer, and list more agents."""
        return self._inspection.blame(
            self.announce.pass_id, view(canary_seals, np.int64)[: self._fleet.agents]
        )

    def _silence_the_gone(self, agents: Flags) -> None:
        for host in self.exchange.gone:
            agents[self._fleet.agents_of(host)] = False

    def _positions(self, fact: Fact) -> Index:
        if fact is Fact.MASS:
            return self.graph.local_index
        return self.graph.out_position if fact.at_sender else self.graph.in_position

    def _hosts_of(self, agents: Flags) -> list[int]:
        hosts: list[int] = np.flatnonzero(
            np.bincount(self._fleet.host[agents], minlength=self._fleet.hosts)
        ).tolist()
        return hosts
