"""The coordinator's side of one pass: announce, call the roll, settle and certify.

It sees who answered, and masked running sums. Its steps are generators that yield while they wait for hosts.
"""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.certificate import Columns, Totals, certify
from hushgrid.consensus.inspection import SHOWN, Inspection
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.roll_call import MAY_SIT_OUT, Roll, call_roll
from hushgrid.fleet.wiring import Graph, Groups
from hushgrid.market.ladder import Bracket
from hushgrid.market.units import Flags, Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.exchange import Exchange, Steps
from hushgrid.protocol.coordinator.failure_detector import Timeouts
from hushgrid.protocol.coordinator.neighbourhood import by_neighbour
from hushgrid.protocol.coordinator.offenders import Offenders
from hushgrid.protocol.coordinator.retries import Retries, SinglesOut
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.world import World
from hushgrid.system.errors import Rejected

_OFF_ROSTER_FOR_ALL = 32  # a list this short costs less to send to all than to divide
_MOST_STEPS_WITHHELD = (
    12  # a host whose agents fall silent one after another could extend a recovery for ever
)


class CoordinatorPass:
    def __init__(
        self,
        world: World,
        graph: Graph,
        announce: m.Announce,
        roster: set[int],
        timeouts: Timeouts,
        retries: Retries,
        offenders: Offenders,
    ) -> None:
        self.announce, self.roster, self._retries, self._offenders = announce, roster, retries, offenders
        self.rounds = 0
        self._graph, self._fleet = graph, graph.fleet
        self._columns = Columns.of(len(announce.probes), announce.fanout, self._fleet.agents)
        self.exchange = Exchange(world, graph, announce, self._columns.open, roster, timeouts)
        self._withheld: Counter[int] = Counter()

    @property
    def gone(self) -> set[int]:
        return set(self.exchange.gone)

    def call_roll(self) -> Steps[Roll]:
        """Nothing has been revealed yet, so the pass may be dropped here."""
        graph, fleet = self._graph, self._fleet
        answered, heard = np.zeros(fleet.agents, np.bool_), np.full(len(graph), -1, np.int8)

        def enter(host: int, present: m.Present) -> None:
            agents, edges = fleet.agents_of(host), graph.into_host.of(host)
            rounds = view(present.heard, np.int8, len(edges))
            if (rounds >= SECRET_ROUNDS).any():
                raise Rejected("impossible_round")
            answered[agents], heard[edges] = view(present.alive, np.bool_, len(agents)), rounds
            self.exchange.accuse(host, present.too_slow)

        yield from self.exchange.collect(self._announcements(), m.Present, enter, SECRET_ROUNDS)
        self.rounds = SECRET_ROUNDS
        for host in self.gone:
            answered[fleet.agents_of(host)] = False
        answered &= ~self._offenders.excluded
        self._offenders.void_disputed(graph, heard)
        if self.announce.exact:
            answered[self._retries.bench(answered, self.announce.pass_id)] = False
        return call_roll(graph, answered, heard, self.announce.pass_id)

    def open_rounds(self, roll: Roll, gossip_rounds: int) -> Steps[Reports]:
        graph, fleet, reports = self._graph, self._fleet, Reports.blank(self._graph)
        deepest = int(roll.depth.max())
        # Each lost message holds its mass back by a round. What is still on its way at the end is settled.
        rounds = gossip_rounds if self.announce.fanout else deepest + 2 + deepest // 8
        start = (deepest - roll.depth).astype(np.int16)
        route = np.append(graph.out_position, np.int32(-1)).take(roll.route)  # -1 stays -1
        homes_present, agents_present = int((roll.present & fleet.homes).sum()), int(roll.present.sum())
        calls = {}
        for host in self._hosts_of(roll.present):
            agents, into, out = fleet.agents_of(host), graph.into_host.of(host), graph.out_of_host.of(host)
            calls[host] = m.RollCall(
                pass_id=self.announce.pass_id,
                homes=homes_present,
                agents=agents_present,
                present=pack(roll.present.take(agents)),
                counted_in=pack(roll.counted.take(into)),
                counted_out=pack(roll.counted.take(out)),
                rounds=rounds,
                route=pack(route.take(agents)),
                start=pack(start.take(agents)),
            )

        def enter(host: int, report: m.Report) -> None:
            agents, into, out = fleet.agents_of(host), graph.into_host.of(host), graph.out_of_host.of(host)
            reports.weight[agents] = np.nan_to_num(view(report.weight, np.float32, len(agents)))
            reports.sent[out] = view(report.sent, np.int16, len(out))
            reports.heard[into] = view(report.heard, np.int16, len(into))
            reports.masked_inputs[into] = view(report.masked_inputs, np.bool_, len(into))
            reports.alive[agents] = view(report.alive, np.bool_, len(agents))

        yield from self.exchange.collect(calls, m.Report, enter, rounds)
        self.rounds += 1 + rounds
        for host in self.gone:
            reports.alive[fleet.agents_of(host)] = False
        return reports

    def recover(self, roll: Roll, reports: Reports) -> Steps[tuple[Flags, Totals] | None]:
        """The participants and their totals. None, and nothing more is asked, if too few would be in them."""
        recovery = Recovery(self._graph, roll, reports, self._columns, gossip=self.announce.fanout > 0)
        self._recovery, step = recovery, 0
        while True:
            questions = recovery.questions()
            if (recovery.participants & self._fleet.homes).sum() < self._fleet.fewest_homes:
                return None
            if self.announce.exact and self._retries.singles_out(recovery.participants):
                raise SinglesOut
            if recovery.stripped() > MAY_SIT_OUT * roll.present.sum():
                return None
            if not any(len(about) for about in questions.values()):
                break
            yield from self._ask(recovery, questions, step)
            for fact, about in questions.items():
                recovery.unanswered(fact, about)
            step += 1
        if self.announce.exact:
            self._retries.totalled(recovery.participants)
        participants = np.flatnonzero(recovery.participants).astype(np.int32)
        return recovery.participants, certify(
            self._columns, self.announce.pass_id, participants, *recovery.sums()
        )

    def inspect(self, roll: Roll, reports: Reports) -> Steps[None]:
        """Find who spoiled the certificate of the recovery just made, and tell `Offenders`."""
        inspection = Inspection(self._graph, roll, reports, self._recovery, self._columns)

        def enter(host: int, statement: m.Statement) -> None:
            if len(statement.running_sums) != len(SHOWN):
                raise Rejected("impossible_statement")
            running_sums = [
                view(running_sum, np.int64, len(inspection.subjects(fact, host)), inspection.width(fact))
                for fact, running_sum in zip(SHOWN, statement.running_sums, strict=True)
            ]
            inspection.enter(host, view(statement.alive, np.bool_, len(running_sums[0])), running_sums)

        requests = dict.fromkeys(self._hosts_of(roll.present), m.Inspect(self.announce.pass_id))
        yield from self.exchange.collect(requests, m.Statement, enter)
        self._offenders.note(self._graph, inspection.blame(self.announce.pass_id))
        self._retries.disregard(self._offenders.guilty | self._offenders.disputants)

    def schedule_generators(self, participants: Flags, bracket: Bracket) -> Steps[dict[int, float] | None]:
        """Every participating generator's setpoint, or None if one is silent."""
        generators, setpoints_kw = participants & self._fleet.generator, {}

        def enter(host: int, dispatch: m.Dispatch) -> None:
            own = self._fleet.agents_of(host)
            due = set(own[generators[own]].tolist())
            setpoints_kw.update({agent: kw for agent, kw in dispatch.generators.items() if agent in due})

        propose = m.Propose(self.announce.pass_id, bracket.price_lo, bracket.price_hi, bracket.fill)
        yield from self.exchange.collect(
            dict.fromkeys(self._hosts_of(generators), propose), m.Dispatch, enter
        )
        return dict(sorted(setpoints_kw.items())) if len(setpoints_kw) == generators.sum() else None

    def _announcements(self) -> dict[int, m.Announce]:
        """Without backups the graph is the usual one, and a host needs to know only of its neighbours."""
        announce, hosts = self.announce, sorted(self.roster)
        if announce.backups or len(announce.off_roster) <= _OFF_ROSTER_FOR_ALL:
            return dict.fromkeys(hosts, announce)
        news = by_neighbour(self._graph, announce.off_roster)
        return {host: replace(announce, off_roster=news.get(host, [])) for host in hosts}

    def _ask(self, recovery: Recovery, questions: dict[Fact, Index], step: int) -> Steps[None]:
        graph, fleet = self._graph, self._fleet
        holders = {fact: fleet.host[recovery.holders(fact, about)] for fact, about in questions.items()}
        by_host = {fact: Groups(hosts, fleet.hosts) for fact, hosts in holders.items()}
        asked: dict[int, list[Index]] = {}
        asks = {}
        for host in sorted(set(np.concatenate(list(holders.values())).tolist()) - self.gone):
            asked[host] = about = [questions[fact][by_host[fact].of(host)] for fact in Fact]
            evicted = np.concatenate(
                [graph.dst[about[Fact.SECRET_SENT]], graph.src[about[Fact.SECRET_HEARD]]]
            )
            wanted = [pack(self._positions(fact)[about[fact]]) for fact in Fact]
            asks[host] = m.RecoveryRequest(self.announce.pass_id, step, pack(evicted), wanted)

        def enter(host: int, answer: m.RecoveryReply) -> None:
            if not len(answer.given) == len(answer.rows) == len(Fact):
                raise Rejected("impossible_answer")
            facts = []
            for fact in Fact:
                if len(about := asked[host][fact]):
                    about = about[view(answer.given[fact], np.bool_, len(about))]
                    width = fact.width(self._columns)
                    facts.append((fact, about, view(answer.rows[fact], np.int64, len(about), width)))
            self._withheld[host] += sum(len(about) for _, about, _ in facts) < sum(map(len, asked[host]))
            if self._withheld[host] > _MOST_STEPS_WITHHELD:
                raise Rejected("endless_recovery")
            for entry in facts:
                recovery.hand_in(*entry)

        yield from self.exchange.collect(asks, m.RecoveryReply, enter)

    def _positions(self, fact: Fact) -> Index:
        if fact is Fact.MASS:
            return self._graph.local_index
        return self._graph.out_position if fact.at_sender else self._graph.in_position

    def _hosts_of(self, agents: Flags) -> list[int]:
        counts = np.bincount(self._fleet.host[agents], minlength=self._fleet.hosts)
        return [host for host in np.flatnonzero(counts).tolist() if host not in self.exchange.gone]
