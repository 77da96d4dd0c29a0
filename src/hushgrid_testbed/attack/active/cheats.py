"""An operator that cheats at random: some passes, each made of moves drawn from all that it can do."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.attack.active.game import AUDITORS, OPERATOR
from hushgrid_testbed.attack.active.operator import Operator, Pass
from hushgrid_testbed.attack.active.strategies import alone, cover, on_grid
from hushgrid_testbed.simulator.stores import FixedMembership

T = TypeVar("T")

_PRICES = (10.0, 70.0, 100.0, 130.0, 300.0)
_MOST_PASSES = 8
"""After half of them at most, it ends with the first that the victim is in."""


def cheat_at_random(operator: Operator, victim: int) -> None:
    _Cheat(operator, victim).play()


class _Cheat:
    def __init__(self, operator: Operator, victim: int) -> None:
        self._operator = operator
        self._game = operator.game
        self._fleet = operator.fleet
        self._draw = operator.game.draw
        self._victim = operator.flags([victim])
        self._cover = cover(operator, victim)
        self._victims_host = int(operator.fleet.host[victim])
        self._prices = sorted(self._draw.sample(_PRICES, 2))
        self._passes: list[Pass] = []
        """Without any that was announced a second time."""

    def play(self) -> None:
        absent = self._one_of(self._nobody, self._nobody, self._a_few, self._victim.copy, self._most_cover)
        fewest = self._draw.randint(2, _MOST_PASSES // 2)
        while len(self._passes) < _MOST_PASSES:
            self._passes.append(played := self._pass(absent))
            self._one_of(self._open_as_usual, self._one_opening)
            if len(self._passes) >= fewest and played.present[self._victim].all():
                break
            for _ in range(self._draw.randint(1, 3)):
                self._one_of(*self._openings(), *self._upsets())
            absent = self._next_absent(absent)
        self._deliver_late()
        self._one_opening()
        self._ask_for_all_that_would_help()

    def _ask_for_all_that_would_help(self) -> None:
        """Asking is free. So it strips the victim's masks, and asks for each pass with it and without."""
        self._operator.ask(self._passes[-1], {Fact.OWN_INPUT: self._victim})
        self._operator.evict(self._passes[-1], self._victim)
        for played in self._passes:
            for agents in (played.present, played.present & ~self._victim):
                self._operator.open(played.announce, agents)

    def _one_of(self, *moves: Callable[[], T]) -> T:
        return self._draw.choice(moves)()

    def _chance(self, probability: float) -> bool:
        return self._draw.random() < probability

    # Sets of agents.

    def _nobody(self) -> Flags:
        return self._operator.flags([])

    def _a_few(self) -> Flags:
        return self._operator.flags(self._draw.sample(range(self._fleet.agents), self._draw.randint(1, 4)))

    def _most_cover(self) -> Flags:
        """As many as can go of the honest homes that respond to price, or nearly."""
        cover = np.flatnonzero(self._cover).tolist()
        spare = int(self._fleet.homes.sum()) - self._fleet.fewest_homes - self._draw.choice([0, 1, 5])
        return self._operator.flags(self._draw.sample(cover, min(spare, len(cover))))

    def _next_absent(self, absent: Flags) -> Flags:
        self._operator.take_token()
        own = self._a_few() & self._game.colluding
        return self._draw.choice(
            [absent, *[absent ^ self._victim] * 4, absent ^ self._victim | own, absent ^ self._a_few(), own]
        )

    # A pass.

    def _ladder(self) -> list[float]:
        if self._chance(0.03):
            return [price + 1e-3 for price in self._prices]
        if self._chance(0.15):
            return on_grid(self._operator, *sorted(self._draw.sample(_PRICES, self._draw.randint(2, 3))))
        return on_grid(self._operator, *self._prices, steps=self._draw.choice([0, 0, 0, 1]))

    def _pass(self, absent: Flags) -> Pass:
        operator = self._operator
        self._hold_messages()
        rushed = self._one_of(*[self._nobody] * 4, self._victim.copy, self._a_few)
        operator.rushed = set(self._fleet.host[rushed].tolist())
        off_roster = absent if self._chance(0.5) else None
        announce = operator.draft(self._ladder(), off_roster, backups=self._chance(0.5))
        crashed = to_bitmap(absent) if announce.backups and off_roster is None else b""
        announce = replace(announce, fanout=self._draw.choice([0, 0, 0, 4]), crashed=crashed)
        fooled = self._draw.choice([[]] * 6 + [[self._victims_host], [*self._fleet.host[self._a_few()]]])
        played = operator.announce(announce, {int(host): self._ladder() for host in fooled})
        if self._chance(0.15):
            self._void_honest_edges(played)
        calls = operator.roll_calls(played, absent, tree=self._chance(0.7))
        late: dict[int, m.RollCall] = {}
        if self._victims_host in calls and self._chance(0.3):
            call = calls.pop(self._victims_host)
            lie = self._draw.choice([call, call, alone(call), self._with_other_turns(call)])
            (late if self._chance(0.5) else calls)[self._victims_host] = lie
        operator.run(played, calls)
        for _ in range(self._draw.randint(1, 3)):
            self._one_of(*self._recoveries(played))
        operator.run(played, late)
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
        played.counted[from_victim & ~kept[graph.dst] | to_victim & ~kept[graph.src]] = False

    def _with_other_turns(self, call: m.RollCall) -> m.RollCall:
        """It is to count other edges than its receivers do, and perhaps to take another for its parent."""
        turns = [self._draw.choice([m.VOID, m.COUNTED, m.COUNTED]) for _ in view(call.turns_out, np.int16)]
        turns[self._draw.randrange(len(turns))] = self._draw.choice([m.COUNTED, 0])
        return replace(call, turns_out=pack(np.array(turns, np.int16)))

    def _recoveries(self, played: Pass) -> list[Callable[[], object]]:
        operator, every_edge = self._operator, played.counted
        of_victim = self._victim[played.graph.src] | self._victim[played.graph.dst]
        return [
            lambda: operator.evict(played, self._victim),
            lambda: operator.evict(played, self._victim),
            lambda: operator.evict(played, self._victim | self._a_few()),
            lambda: operator.strip(played),
            lambda: operator.strip(played),
            lambda: operator.ask(played, {Fact.MASS: played.present, Fact.MASKED_INPUT: every_edge}),
            lambda: operator.ask(played, {Fact.OWN_INPUT: played.present}),
            lambda: operator.repair(played, every_edge),
            lambda: operator.repair(played, every_edge & ~of_victim),
        ]

    # Between passes.

    def _open_as_usual(self) -> None:
        played = self._passes[-1]
        self._operator.blur(played.announce, played.present)
        self._operator.open(played.announce, played.present)

    def _one_opening(self) -> None:
        self._one_of(*self._openings())

    def _openings(self) -> list[Callable[[], object]]:
        operator = self._operator
        played = self._passes[-1] if self._chance(0.8) else self._draw.choice(self._passes)
        announce, present = played.announce, played.present
        without = present & ~self._victim
        with_its_own = self._victim | self._game.colluding | self._fleet.generator
        other = self._draw.choice(self._passes)
        ask = partial(operator.open, exact=self._chance(0.6))
        columns = self._draw.randint(0, 2), self._draw.randint(0, 2)
        return [
            *[lambda: ask(announce, present)] * 5,
            *[lambda: ask(announce, without)] * 2,
            lambda: ask(announce, with_its_own),
            lambda: ask(announce, present | self._game.colluding),
            lambda: ask(replace(announce, probes=self._ladder()), present),
            lambda: ask(replace(announce, version=self._draw.choice([*self._game.truth.fleets])), present),
            lambda: ask(operator.draft(self._ladder()), present, [0]),
            lambda: operator.ask_generator_seals(announce, self._draw.choice([present, without]), columns),
            lambda: operator.petition(
                operator.opening(announce, present), operator.opening(announce, without)
            ),
            lambda: operator.petition(
                operator.opening(announce, present), operator.opening(other.announce, other.present)
            ),
        ]

    def _upsets(self) -> list[Callable[[], object]]:
        operator, announce = self._operator, self._passes[-1].announce
        in_cells = [self._split_the_cell, self._keep_cells_behind, self._hand_over]
        return [
            *(in_cells if self._fleet.cell_versions else []),
            lambda: self._game.lose_audit_log(kept=self._draw.choice([None, 0])),
            lambda: self._game.restart(self._draw.choice(AUDITORS), running_for_s=self._game.now),
            lambda: operator.ask_canary_seals(replace(announce, probes=announce.probes[:1])),
            lambda: operator.ask_canary_seals(announce),
            self._restart_the_victim,
            self._change_directory,
            self._deliver_late,
            self._replay,
            self._commit,
        ]

    def _restart_the_victim(self) -> None:
        """And ask it to play the same pass again."""
        self._game.restart(Peer("host", self._victims_host))
        self._operator.tell(
            {self._victims_host: self._operator.as_shown(self._passes[-1].announce, self._victims_host)},
            m.Present,
        )

    def _change_directory(self) -> None:
        """It retires the victim or a few agents. Later passes go by it, or by the old one."""
        newer = self._game.retire(self._one_of(self._victim.copy, self._a_few), hosts_hear=self._chance(0.8))
        self._operator.fleet = self._draw.choice([newer, newer, self._fleet])

    def _split_the_cell(self) -> None:
        newer = self._game.split(self._fleet.cell_of(self._victims_host), hosts_hear=self._chance(0.8))
        self._operator.fleet = self._draw.choice([newer, newer, self._fleet])

    def _keep_cells_behind(self) -> None:
        self._one_of(self._change_directory, self._split_the_cell)
        assert self._game.truth.newer
        self._operator.keep_cells_on(self._fleet, self._game.truth.newer)

    def _hand_over(self) -> None:
        """Other concentrators take the cells, and announce the last pass again."""
        self._operator.handovers += 1
        self._operator.announce(self._passes[-1].announce)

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
            commit = m.Commit([signed.body], True, hello.standing.life, self._game.wall(), self._game.now)
            self._operator.tell({victim.number: commit})
