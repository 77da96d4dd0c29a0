"""The coordinator's side of one pass: announce, call the roll, settle and certify.

It sees who answered, and masked books. Its steps are generators that yield while they wait for hosts.
"""

from collections.abc import Callable, Collection, Generator
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.certificate import Columns, Totals, certify
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.roll_call import MAY_SIT_OUT, Roll, call_roll
from hushgrid.consensus.settlement import Fact, Reports, Settlement
from hushgrid.consensus.wiring import Graph, Groups
from hushgrid.coordinator.neighbourhood import by_neighbour
from hushgrid.coordinator.retries import Retries, SinglesOut
from hushgrid.coordinator.watch import Patience, Watch
from hushgrid.market.ladder import Bracket
from hushgrid.market.units import Flags, Index
from hushgrid.wire import messages as m
from hushgrid.wire.messages import pack, view
from hushgrid.wire.world import Peer, Rejected, World

T = TypeVar("T")
Steps = Generator[None, None, T]
Reply = m.Refusal | m.Pulse | m.Recheck | m.Present | m.Report | m.Answer | m.Dispatch

_WATCH_EVERY_S = 0.02
_WATCH_EVERY_S_A_HOST = 1e-5
_OFF_ROSTER_FOR_ALL = 32  # a list this short costs less to send to all than to divide


class CoordinatorPass:
    def __init__(
        self,
        world: World,
        graph: Graph,
        announce: m.Announce,
        roster: set[int],
        patience: Patience,
        retries: Retries,
    ) -> None:
        self.announce, self.roster, self._retries = announce, roster, retries
        self.gone: set[int] = set()
        self.refusals: dict[int, m.Refusal] = {}
        self.rounds = 0
        self.waits_s: list[tuple[str, float, float]] = []
        """For each wait on the hosts: for what, and from when to when in the pass."""
        self._began_at = world.now()
        self._world, self._graph, self._fleet = world, graph, graph.fleet
        self._columns = Columns.of(len(announce.probes), announce.fanout, self._fleet.agents)
        self._watch = Watch(self._fleet.host_sizes, self._columns.open, roster, patience, world.now())
        self._untold: list[int] = []
        self._awaited: set[int] = set()
        self._expected: tuple[type[Reply], Callable[[int, Any], None]] | None = None

    def receive(self, host: int, message: Reply) -> None:
        if host not in self._awaited:
            return
        assert self._expected
        kind, enter = self._expected
        if isinstance(message, m.Refusal):
            self.refusals[host] = message
            self.lose(host)
        elif isinstance(message, m.Pulse | m.Recheck):
            self._watch.heard(host, self._world.now(), done=False)
            if isinstance(message, m.Recheck):
                self._world.send([Peer("host", host)], message)
        elif isinstance(message, kind):
            enter(host, message)
            self._watch.heard(host, self._world.now(), done=True)
            self._awaited.discard(host)
        else:
            raise Rejected("out_of_turn")

    def lose(self, host: int) -> None:
        if host in self.roster and host not in self.gone:
            self._watch.heard(host, self._world.now(), done=True)
            self._awaited.discard(host)
            self.gone.add(host)
            self._untold.append(host)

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

        self._announce()
        yield from self._collect(self.roster, m.Present, enter)
        self.rounds = SECRET_ROUNDS
        for host in self.gone:
            answered[fleet.agents_of(host)] = False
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
        hosts = self._hosts_of(roll.present)
        for host in hosts:
            agents, into, out = fleet.agents_of(host), graph.into_host.of(host), graph.out_of_host.of(host)
            call = m.RollCall(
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
            self._world.send([Peer("host", host)], call)

        def enter(host: int, report: m.Report) -> None:
            agents, into, out = fleet.agents_of(host), graph.into_host.of(host), graph.out_of_host.of(host)
            reports.weight[agents] = np.nan_to_num(view(report.weight, np.float32, len(agents)))
            reports.sent[out] = view(report.sent, np.int16, len(out))
            reports.heard[into] = view(report.heard, np.int16, len(into))
            reports.wills[into] = view(report.wills, np.bool_, len(into))
            reports.alive[agents] = view(report.alive, np.bool_, len(agents))

        yield from self._collect(hosts, m.Report, enter)
        self.rounds += 1 + rounds
        for host in self.gone:
            reports.alive[fleet.agents_of(host)] = False
        return reports

    def settle(self, roll: Roll, reports: Reports) -> Steps[tuple[Flags, Totals] | None]:
        """The participants and their totals. None, and nothing more is asked, if too few would be in them."""
        settlement = Settlement(self._graph, roll, reports, self._columns, gossip=self.announce.fanout > 0)
        step = 0
        while True:
            questions = settlement.questions()
            if (settlement.participants & self._fleet.homes).sum() < self._fleet.min_homes:
                return None
            if self.announce.exact and self._retries.singles_out(settlement.participants):
                raise SinglesOut
            if settlement.stripped() > MAY_SIT_OUT * roll.present.sum():
                return None
            if not any(len(about) for about in questions.values()):
                break
            yield from self._ask(settlement, questions, step)
            for fact, about in questions.items():
                settlement.unanswered(fact, about)
            step += 1
        if self.announce.exact:
            self._retries.totalled(settlement.participants)
        participants = np.flatnonzero(settlement.participants).astype(np.int32)
        return settlement.participants, certify(
            self._columns, self.announce.pass_id, participants, *settlement.sums()
        )

    def schedule_generators(self, participants: Flags, bracket: Bracket) -> Steps[dict[int, float] | None]:
        """Every participating generator's setpoint, or None if one is silent."""
        generators, setpoints_kw = participants & self._fleet.generator, {}

        def enter(host: int, dispatch: m.Dispatch) -> None:
            own = self._fleet.agents_of(host)
            due = set(own[generators[own]].tolist())
            setpoints_kw.update({agent: kw for agent, kw in dispatch.generators.items() if agent in due})

        hosts = self._hosts_of(generators)
        propose = m.Propose(self.announce.pass_id, bracket.price_lo, bracket.price_hi, bracket.fill)
        self._world.send([Peer("host", host) for host in hosts], propose)
        yield from self._collect(hosts, m.Dispatch, enter)
        return dict(sorted(setpoints_kw.items())) if len(setpoints_kw) == generators.sum() else None

    def _announce(self) -> None:
        """Without standbys the graph is the usual one, and a host needs to know only of its neighbours."""
        announce, hosts = self.announce, sorted(self.roster)
        if announce.standbys or len(announce.off_roster) <= _OFF_ROSTER_FOR_ALL:
            self._world.send([Peer("host", host) for host in hosts], announce)
            return
        news = by_neighbour(self._graph, announce.off_roster)
        for host in hosts:
            self._world.send([Peer("host", host)], replace(announce, off_roster=news.get(host, [])))

    def _ask(self, settlement: Settlement, questions: dict[Fact, Index], step: int) -> Steps[None]:
        graph, fleet = self._graph, self._fleet
        holders = {fact: fleet.host[settlement.holders(fact, about)] for fact, about in questions.items()}
        by_host = {fact: Groups(hosts, fleet.hosts) for fact, hosts in holders.items()}
        asked: dict[int, list[Index]] = {}
        for host in sorted(set(np.concatenate(list(holders.values())).tolist()) - self.gone):
            asked[host] = about = [questions[fact][by_host[fact].of(host)] for fact in Fact]
            evicted = np.concatenate(
                [graph.dst[about[Fact.SECRET_SENT]], graph.src[about[Fact.SECRET_HEARD]]]
            )
            wanted = [pack(self._positions(fact)[about[fact]]) for fact in Fact]
            self._world.send([Peer("host", host)], m.Ask(self.announce.pass_id, step, pack(evicted), wanted))

        def enter(host: int, answer: m.Answer) -> None:
            if answer.step != step or not len(answer.given) == len(answer.rows) == len(Fact):
                raise Rejected("out_of_turn")
            facts = []
            for fact in Fact:
                if len(about := asked[host][fact]):
                    about = about[view(answer.given[fact], np.bool_, len(about))]
                    width = self._columns.secret if fact.secret or fact is Fact.WILL else self._columns.open
                    facts.append((fact, about, view(answer.rows[fact], np.int64, len(about), width)))
            for entry in facts:
                settlement.hand_in(*entry)

        yield from self._collect(asked, m.Answer, enter)

    def _positions(self, fact: Fact) -> Index:
        if fact is Fact.MASS:
            return self._graph.seat
        return self._graph.out_position if fact.at_sender else self._graph.in_position

    def _hosts_of(self, agents: Flags) -> list[int]:
        counts = np.bincount(self._fleet.host[agents], minlength=self._fleet.hosts)
        return [host for host in np.flatnonzero(counts).tolist() if host not in self.gone]

    def _collect(
        self, hosts: Collection[int], kind: type[Reply], enter: Callable[[int, Any], None]
    ) -> Steps[None]:
        self._awaited, self._expected = set(hosts) - self.gone, (kind, enter)
        self._watch.expect(self._awaited, watched_at := self._world.now())
        from_s = watched_at - self._began_at
        every_s = max(_WATCH_EVERY_S, _WATCH_EVERY_S_A_HOST * self._fleet.hosts)
        while self._awaited:
            yield
            if self._world.now() - watched_at >= every_s or not self._awaited:
                for host in self._watch.give_up(watched_at := self._world.now()):
                    self.lose(host)
                self._tell_gone()
        self.waits_s.append((kind.__name__, round(from_s, 3), round(self._world.now() - self._began_at, 3)))

    def _tell_gone(self) -> None:
        """Tell each host that it is given up on, and its neighbours."""
        untold, self._untold = self._untold, []
        for host in untold:
            self._world.send([Peer("host", host)], m.Gone(self.announce.pass_id, [host]))
        for host, gone in sorted(by_neighbour(self._graph, untold).items()):
            if host in self.roster and host not in self.gone:
                self._world.send([Peer("host", host)], m.Gone(self.announce.pass_id, gone))
