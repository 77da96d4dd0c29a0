"""Sets a game up from a seed, plays it and scores it."""

from contextlib import ExitStack
from dataclasses import dataclass
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.record import parse_record, unpack_flags
from hushgrid_testbed.attack.active.game import Game
from hushgrid_testbed.attack.active.judge import answered
from hushgrid_testbed.attack.active.operator import Operator
from hushgrid_testbed.attack.active.strategies import Strategy
from hushgrid_testbed.attack.active.weakenings import without
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import make_fleet

_HOMES_FOR_TWO_BENCHES = 10_000


class Score(NamedTuple):
    honest: int
    """Homes. In each of the other fields, more is better for the operator."""
    read: int
    read_exactly: int
    """Those of them for which the number that was worked out is the true one, to the last unit."""
    read_with_keys: int
    """Homes that would have been read exactly, had the operator held the auditor's keys."""
    narrowed_by: int
    """The honest homes, less the smallest group of them whose sum was learnt."""
    openings: int
    unrecorded: int
    """Homes that were missing from an opened set, although the countersigned record counts them in."""


@dataclass(frozen=True)
class Match:
    """The rules are the real ones, except that a small fleet may bench as many homes as 10,000 do."""

    strategy: Strategy
    colluding: float = 0.0
    """The share of the hosts."""
    switched_off: tuple[str, ...] = ()
    homes: int = 100
    generators: int = 4
    hosts: int | None = None
    """By default each agent is a host."""
    period_s: float | None = 300.0

    def play(self, seed: int) -> Score:
        with ExitStack() as patches:
            share = rules.ALL_BENCHES_SHARE * max(1, _HOMES_FOR_TWO_BENCHES / self.homes)
            patches.enter_context(patch.object(rules, "ALL_BENCHES_SHARE", share))
            for defence in self.switched_off:
                patches.enter_context(without(defence))
            game = self._game(seed)
            victim = game.draw.choice(np.flatnonzero(game.fleet.homes & ~game.colluding).tolist())
            self.strategy(Operator(game), victim)
            return _score(game)

    def _game(self, seed: int) -> Game:
        agents = np.arange(self.homes + self.generators, dtype=np.int32)
        generator = agents >= self.homes
        host = spread(generator, self.hosts) if self.hosts else agents
        fleet = make_fleet(generator, host, PRICE_FLOOR, PRICE_CAP, seed, min_share=0.5)
        bids = next(sample_bids(Recipe(self.homes, self.generators, 1, 7 * seed % 24, seed)))
        hosts = np.random.default_rng(seed).permutation(np.unique(host[~generator]))
        colluding = np.isin(host, hosts[: round(self.colluding * len(hosts))])
        return Game(fleet, bids, colluding, seed, self.period_s)


def _score(game: Game) -> Score:
    fleet, verdict = game.fleet, game.verdict()
    opened, recorded = set(), np.zeros(fleet.agents, np.bool_)
    for request, reply in answered(game.log):
        if isinstance(request, m.AskOpening):
            opened.add((request.announce.digest, request.participants, request.column))
        elif isinstance(reply, m.Countersignature):
            recorded = fleet.homes & ~unpack_flags(parse_record(reply.record).packed_left_out, fleet.agents)
    missing = [recorded & ~unpack_flags(participants, fleet.agents) for _, participants, _ in opened]
    honest = int((fleet.homes & ~game.colluding).sum())
    return Score(
        honest=honest,
        read=len(verdict.read),
        read_exactly=len(verdict.read_exactly),
        read_with_keys=len(game.verdict(auditors_keys=True).read_exactly),
        narrowed_by=honest - (verdict.smallest_group or honest),
        openings=len(opened),
        unrecorded=int(np.any(missing, axis=0).sum()),
    )
