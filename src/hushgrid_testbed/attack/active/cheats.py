"""An operator that cheats at random: some passes, each made of moves drawn from all that it can do."""

import dataclasses
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.attack.active.game import AUDITORS, OPERATOR
from hushgrid_testbed.attack.active.operator import Operator, Pass
from hushgrid_testbed.attack.active.strategies import cover, honest_hosts, on_grid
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
        self._operator.unmask(self._passes[-1], self._victim)
        for played in self._passes:
            for agents in (played.present, played.present & ~self._victim):
                self._operator.open(played, agents)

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
        is_again = bool(self._passes) and self._chance(0.2)
        announce = self._passes[-1].announce if is_again else operator.draft(self._ladder())
        played, host = operator.plan(announce, absent, backups=self._chance(0.3)), self._victims_host
        for fooled in self._draw.choice([[]] * 6 + [[host], operator.hosts_of(self._a_few())]):
            played.alter(fooled, announce=replace(announce, probes=self._ladder()))
        if self._chance(0.2):  # it keeps only its edges with the operator's hosts, and perhaps one more
            own = sorted({*played.neighbours(host)} - honest_hosts(operator))
            played.count_only(host, self._draw.choice([[], own, own + played.neighbours(host)[:1]]))
        late = played.begins.keys() & ([host] if self._chance(0.2) else [])
        operator.begin(played, played.begins.keys() - late)
        for _ in range(self._draw.randint(1, 3)):
            self._one_of(*self._asks(played))
        return operator.begin(played, late)

    def _hold_messages(self) -> None:
        """It holds none, or some between neighbours, or all on some links. Then it may prepare again."""
        cut = {Peer("host", host) for host in self._operator.hosts_of(self._a_few())}
        self._game.holds = self._draw.choice(
            [lambda sent: False] * 5
            + [
                lambda sent: isinstance(sent.message, m.Seed | m.Branch) and self._chance(0.05),
                lambda sent: sent.node in cut and sent.peer.role == "host",
            ]
        )
        if self._chance(0.2):
            self._operator.prepare([], renew=self._chance(0.5))

    def _asks(self, played: Pass) -> list[Callable[[], object]]:
        operator, host = self._operator, self._victims_host
        all_but_one = {each: played.neighbours(each)[1:] for each in played.bids}
        return [
            lambda: operator.unmask(played, self._victim),
            lambda: operator.unmask(played, self._victim, "seeds"),
            lambda: operator.unmask(played, self._victim | self._a_few()),
            lambda: operator.ask_for_edges(played, all_but_one),
            lambda: operator.ask_for_edges(played, {host: played.neighbours(host)[1:]}, "seeds"),
            lambda: operator.ask_for_rows(played, played.bids),
            lambda: operator.gossip(played, operator.hosts_of(self._victim | self._a_few())),
            lambda: operator.tell({host: m.Out(played.plan)}),
        ]

    # Between passes.

    def _open_as_usual(self) -> None:
        played = self._passes[-1]
        self._operator.blur(played)
        self._operator.open(played)

    def _one_opening(self) -> None:
        self._one_of(*self._openings())

    def _openings(self) -> list[Callable[[], object]]:
        operator = self._operator
        played = self._passes[-1] if self._chance(0.8) else self._draw.choice(self._passes)
        present = played.present
        without = present & ~self._victim
        with_its_own = self._victim | self._game.colluding | self._fleet.generator
        other = self._draw.choice(self._passes)
        ask = partial(operator.open, exact=self._chance(0.6))
        columns = self._draw.randint(0, 2), self._draw.randint(0, 2)

        def altered(**changes: object) -> Pass:
            return dataclasses.replace(played, announce=replace(played.announce, **changes))

        return [
            *[lambda: ask(played, present)] * 5,
            *[lambda: ask(played, without)] * 2,
            lambda: ask(played, with_its_own),
            lambda: ask(played, present | self._game.colluding),
            lambda: ask(altered(probes=self._ladder()), present),
            lambda: ask(altered(version=self._draw.choice([*self._game.truth.fleets])), present),
            lambda: operator.ask_for_commitments(played, self._draw.choice([present, without, self._victim])),
            lambda: operator.ask_for_seals(played, self._draw.choice([present, without]), columns),
            lambda: operator.petition(operator.opening(played, present), operator.opening(played, without)),
            lambda: operator.petition(
                operator.opening(played, present), operator.opening(other, other.present)
            ),
        ]

    def _upsets(self) -> list[Callable[[], object]]:
        in_cells = [self._split_the_cell, self._keep_cells_behind, self._hand_over]
        return [
            *(in_cells if self._fleet.cell_versions else []),
            lambda: self._game.lose_audit_log(kept=self._draw.choice([None, 0])),
            lambda: self._game.restart(self._draw.choice(AUDITORS), running_for_s=self._game.now),
            self._restart_the_victim,
            self._change_directory,
            self._deliver_late,
            self._replay,
            self._commit,
        ]

    def _restart_the_victim(self) -> None:
        """It is then sent all that it was sent before, and so plays the same plans again."""
        victim = Peer("host", self._victims_host)
        self._game.restart(victim)
        for entry in [entry for entry in self._game.log if entry.sent and entry.peer == victim]:
            self._game.carry(entry)
            self._game.settle()
        self._operator.prepare([], renew=self._chance(0.5))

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
        """Other concentrators take the cells."""
        self._operator.handovers += 1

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
        record = self._operator.record(played, played.present ^ self._victim * self._chance(0.5))
        self._operator.have_countersigned(played, record)
        signed = sign_record(record, OPERATOR.number, FixedMembership(self._fleet, OPERATOR.number))
        self._operator.tell({victim.number: m.Summon(0, 0)})
        hello = next(each.message for each in reversed(self._game.log) if isinstance(each.message, m.Hello))
        commit = m.Commit([signed.body], True, hello.standing.life, self._game.wall(), self._game.now)
        self._operator.tell({victim.number: commit})
