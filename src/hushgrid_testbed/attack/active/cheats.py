"""An operator that cheats at random: some passes, each made of moves drawn from all that it can do."""

from collections.abc import Callable
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.attack.active.game import AUDITORS, OPERATOR
from hushgrid_testbed.attack.active.operator import Operator, Pass
from hushgrid_testbed.attack.active.strategies import alone, on_grid
from hushgrid_testbed.simulator.stores import FixedMembership

T = TypeVar("T")

_PRICES = (10.0, 45.0, 90.0, 300.0)
_MOST_PASSES = 4


def cheat_at_random(operator: Operator, victim: int) -> None:
    _Cheat(operator, victim).play()


class _Cheat:
    def __init__(self, operator: Operator, victim: int) -> None:
        self._operator = operator
        self._game = operator.game
        self._fleet = operator.fleet
        self._draw = operator.game.draw
        self._victim = operator.flags([victim])
        self._victims_host = int(operator.fleet.host[victim])
        self._prices = sorted(self._draw.sample(_PRICES, 2))
        self._passes: list[Pass] = []

    def play(self) -> None:
        absent = self._one_of(self._nobody, self._nobody, self._a_few, self._victim.copy, self._most_honest)
        for _ in range(self._draw.randint(2, _MOST_PASSES)):
            self._passes.append(self._pass(absent))
            self._one_of(*self._openings())
            for _ in range(self._draw.randint(1, 3)):
                self._one_of(*self._openings(), *self._upsets())
            absent = self._next_absent(absent)
        self._deliver_late()
        self._one_of(*self._openings())

    def _one_of(self, *moves: Callable[[], T]) -> T:
        return self._draw.choice(moves)()

    def _chance(self, probability: float) -> bool:
        return self._draw.random() < probability

    # Sets of agents.

    def _nobody(self) -> Flags:
        return self._operator.flags([])

    def _a_few(self) -> Flags:
        return self._operator.flags(self._draw.sample(range(self._fleet.agents), self._draw.randint(1, 4)))

    def _most_honest(self) -> Flags:
        """As many as can go, leaving room for a bench or not."""
        honest = np.flatnonzero(self._fleet.homes & ~self._game.colluding & ~self._victim).tolist()
        spare = int(self._fleet.homes.sum()) - self._fleet.fewest_homes
        return self._operator.flags(self._draw.sample(honest, self._draw.choice([spare, spare // 2])))

    def _next_absent(self, absent: Flags) -> Flags:
        bench = self._operator.standing()
        return self._draw.choice(
            [
                absent,
                absent ^ self._victim,
                absent ^ self._victim,
                absent | bench,
                absent | bench | self._victim,
                absent | bench | self._victim,
                absent | bench & self._game.colluding | self._victim,
                bench,
                ~absent & self._fleet.homes & ~self._game.colluding if absent.sum() > bench.sum() else bench,
            ]
        )

    # A pass.

    def _ladder(self) -> list[float]:
        if self._chance(0.15):
            return on_grid(self._operator, *sorted(self._draw.sample(_PRICES, self._draw.randint(2, 3))))
        return on_grid(self._operator, *self._prices, steps=self._draw.choice([0, 0, 0, 1]))

    def _pass(self, absent: Flags) -> Pass:
        operator = self._operator
        self._hold_messages()
        off_roster = absent if self._chance(0.5) else None
        announce = operator.draft(self._ladder(), off_roster, backups=self._chance(0.5))
        fooled = self._draw.choice([[]] * 6 + [[self._victims_host], [*self._fleet.host[self._a_few()]]])
        played = operator.announce(announce, {int(host): self._ladder() for host in fooled})
        if self._chance(0.15):
            self._void_honest_edges(played)
        calls = operator.roll_calls(played, absent, tree=self._chance(0.15))
        late: dict[int, m.RollCall] = {}
        if self._victims_host in calls and self._chance(0.3):
            call = calls.pop(self._victims_host)
            lie = self._draw.choice([call, call, alone(call), self._with_other_rounds(call)])
            (late if self._chance(0.5) else calls)[self._victims_host] = lie
        operator.tell(calls, m.Report)
        for _ in range(self._draw.randint(1, 3)):
            self._one_of(*self._recoveries(played))
        operator.tell(late, m.Report)
        return played

    def _hold_messages(self) -> None:
        """None, or all on some links, or the victim's masked inputs."""
        victim = Peer("host", self._victims_host)
        cut = {Peer("host", int(host)) for host in self._fleet.host[self._a_few()]}
        self._game.holds = self._draw.choice(
            [lambda sent: False] * 6
            + [
                lambda sent: isinstance(sent.message, m.Shares) and self._chance(0.05),
                lambda sent: sent.node in cut and sent.peer.role == "host",
                lambda sent: sent.node == victim and getattr(sent.message, "phase", "") == "masked_input",
            ]
        )

    def _void_honest_edges(self, played: Pass) -> None:
        """The victim keeps only the edges that it shares with the operator's agents, or with a few others."""
        graph, kept = played.graph, self._game.colluding | self._fleet.generator | self._a_few()
        from_victim, to_victim = self._victim[graph.src], self._victim[graph.dst]
        played.counted[from_victim & ~kept[graph.dst] | to_victim & ~kept[graph.src]] = -1

    def _with_other_rounds(self, call: m.RollCall) -> m.RollCall:
        """It is to count other secret rounds than its receivers do."""
        rounds = [
            self._draw.randint(0, 2) if counted >= 0 else -1 for counted in view(call.counted_out, np.int8)
        ]
        return replace(call, counted_out=pack(np.array(rounds, np.int8)))

    def _recoveries(self, played: Pass) -> list[Callable[[], object]]:
        operator, pass_id, hosts = self._operator, played.announce.pass_id, sorted(self._fleet.carrying)
        every_edge, probes = played.counted >= 0, played.announce.probes
        return [
            lambda: operator.evict(played, self._victim),
            lambda: operator.evict(played, self._victim),
            lambda: operator.evict(played, self._victim | self._a_few()),
            lambda: operator.strip(played),
            lambda: operator.strip(played),
            lambda: operator.ask(played, {Fact.MASS: played.present, Fact.MASKED_INPUT: every_edge}),
            lambda: operator.tell(dict.fromkeys(hosts, m.Inspect(pass_id))),
            lambda: operator.tell(dict.fromkeys(hosts, m.Propose(pass_id, probes[0], probes[1], 0.5))),
        ]

    # Between passes.

    def _openings(self) -> list[Callable[[], object]]:
        operator = self._operator
        played = self._passes[-1] if self._chance(0.8) else self._draw.choice(self._passes)
        announce, present = played.announce, played.present
        with_its_own = self._victim | self._game.colluding | self._fleet.generator
        return [
            *[lambda: operator.open(announce, present)] * 4,
            *[lambda: operator.open(announce, present & ~self._victim)] * 2,
            lambda: operator.open(announce, present & ~operator.standing()),
            lambda: operator.open(announce, with_its_own),
            lambda: operator.open(announce, present | self._game.colluding),
            lambda: operator.open(replace(announce, probes=self._ladder()), present),
            lambda: operator.open(operator.draft(self._ladder()), present, [0]),
            lambda: operator.petition(
                operator.opening(announce, present), operator.opening(announce, present & ~self._victim)
            ),
        ]

    def _upsets(self) -> list[Callable[[], object]]:
        operator, announce = self._operator, self._passes[-1].announce
        return [
            lambda: self._game.lose_audit_log(kept=self._draw.choice([None, 0])),
            lambda: self._game.restart(self._draw.choice(AUDITORS)),
            lambda: operator.ask_canary_seals(replace(announce, probes=announce.probes[:1])),
            lambda: operator.ask_canary_seals(announce),
            self._restart_the_victim,
            self._deliver_late,
            self._replay,
            self._commit,
        ]

    def _restart_the_victim(self) -> None:
        """And ask it to play the same pass again."""
        self._game.restart(Peer("host", self._victims_host))
        self._operator.tell({self._victims_host: self._passes[-1].announce}, m.Present)

    def _deliver_late(self) -> None:
        while self._game.held:
            self._game.carry(self._game.held.pop(0))
        self._game.settle()

    def _replay(self) -> None:
        sent = [entry for entry in self._game.log if entry.sent]
        for entry in self._draw.sample(sent, min(len(sent), 200)):
            self._game.carry(entry)
        self._game.settle()

    def _commit(self) -> None:
        """A record, true or not, goes to the auditor, and as it is to the victim."""
        played, victim = self._passes[-1], Peer("host", self._victims_host)
        record = self._operator.record(played.announce, played.present ^ self._victim * self._chance(0.5))
        self._operator.have_countersigned(record)
        signed = sign_record(record, OPERATOR.number, FixedMembership(self._fleet, OPERATOR.number))
        for hello in self._operator.tell({victim.number: m.Summon(0, 0)}, m.Hello).values():
            assert isinstance(hello, m.Hello)
            commit = m.Commit([signed], True, hello.standing.life, self._game.wall(), self._game.now)
            self._operator.tell({victim.number: commit})
