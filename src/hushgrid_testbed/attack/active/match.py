"""Sets a game up from a seed, plays it and scores it."""

from contextlib import ExitStack
from dataclasses import dataclass, replace
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import commit, looks
from hushgrid.protocol.record import Record, parse_record, unpack_flags
from hushgrid_testbed.attack.active.cheats import cheat_at_random
from hushgrid_testbed.attack.active.game import Game
from hushgrid_testbed.attack.active.homes import model_bids, responsive
from hushgrid_testbed.attack.active.judge import Judge, answered
from hushgrid_testbed.attack.active.operator import Operator
from hushgrid_testbed.attack.active.strategies import Strategy
from hushgrid_testbed.attack.active.weakenings import DEFAULT_SHARE, WEAKENINGS, without
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.ratings import fitting_ratings
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR
from hushgrid_testbed.simulator.cluster import make_fleet


class Score(NamedTuple):
    honest: int
    """Homes. In each of the other fields, more is better for the operator."""
    read: int
    read_exactly: int
    """Those of them for which the number that was worked out is the true one, to the last unit."""
    read_with_keys: int
    """Homes that would have been read exactly, had the operator held the auditor's keys."""
    last_digits: int
    """Homes whose power was read from blurred totals, but for a whole number of kW."""
    narrowed_by: int
    """The honest homes, less the smallest group of them whose sum was learnt."""
    openings: int
    generator_prices: int
    """At which each generator's own power was shown."""
    records: int
    """That were countersigned."""
    unrecorded: int
    """Homes that were missing from an opened set, although the countersigned record counts them in."""
    events: int
    """Peak events in countersigned records. No game's board has signed a programme."""


@dataclass(frozen=True)
class Match:
    """The victim is an honest home that responds to price."""

    strategy: Strategy = cheat_at_random
    colluding: float = 0.0
    """The share of the hosts."""
    switched_off: tuple[str, ...] = ()
    homes: int = 100
    generators: int = 4
    hosts: int | None = None
    """By default each agent is a host."""
    period_s: float | None = 300.0
    min_share: float = DEFAULT_SHARE
    cells: int = 0
    """How many there are beside cell 0, which then has only the generators' hosts."""

    def against(self, defence: str) -> "Match":
        """Returns this match with the attack that a defence stops. The defence stays on."""
        weakening = WEAKENINGS[defence]
        return replace(
            self, strategy=weakening.strategy, min_share=weakening.min_share, hosts=weakening.hosts
        )

    def without(self, defence: str) -> "Match":
        return replace(self.against(defence), switched_off=(defence,))

    def play(self, seed: int) -> Score:
        with ExitStack() as patches:
            patches.enter_context(patch.object(commit, "check_witnessed"))  # hosts would vouch for any leader
            patches.enter_context(patch.multiple(looks, FEWEST_HOMES=0, ONE_CELL_IN=1))  # the victim is drawn
            for defence in self.switched_off:
                patches.enter_context(without(defence))
            game = self._game(seed)
            victims = game.fleet.homes & ~game.colluding & responsive(game.truth.bids)
            victim = Random(seed).choice(np.flatnonzero(victims).tolist())
            self.strategy(Operator(game), victim)
            return _score(game)

    def _game(self, seed: int) -> Game:
        agents = np.arange(self.homes + self.generators, dtype=np.int32)
        generator = agents >= self.homes
        host = spread(generator, self.hosts) if self.hosts else agents
        bids = model_bids(self.homes, self.generators, seed)
        rules = {"min_share": self.min_share, "rating_kw": fitting_ratings([bids], len(agents))}
        fleet = make_fleet(generator, host, PRICE_FLOOR, PRICE_CAP, seed, **rules)
        if self.cells:
            host_cell = 1 + np.random.default_rng([seed, 1]).permutation(fleet.hosts) % self.cells
            host_cell[host[generator]] = 0
            fleet = replace(
                fleet, host_cell=host_cell.astype(np.int32), cell_versions=(1,) * (1 + self.cells)
            )
        hosts = np.random.default_rng(seed).permutation(np.unique(host[~generator]))
        colluding = np.isin(host, hosts[: round(self.colluding * len(hosts))])
        return Game(fleet, bids, colluding, seed, self.period_s)


def _score(game: Game) -> Score:
    judged = Judge(game.truth, game.log, game.colluding).verdict
    verdict, answers = judged(), list(answered(game.log))
    openings = [ask for ask, _ in answers if isinstance(ask, m.AskOpening)]
    generators = [ask for ask, _ in answers if isinstance(ask, m.AskSealsShown)]
    records = {reply.record for _, reply in answers if isinstance(reply, m.Countersignature)}
    honest = int((game.fleet.homes & ~game.colluding).sum())
    return Score(
        honest=honest,
        read=len(verdict.read),
        read_exactly=len(verdict.read_exactly),
        read_with_keys=len(judged(auditors_keys=True).read_exactly),
        last_digits=len(judged(ignoring_blurs=True).right_after_the_point),
        narrowed_by=honest - (verdict.smallest_group or honest),
        openings=len(
            {(ask.announce.digest, ask.participants, at, ask.exact) for ask in openings for at in ask.columns}
        ),
        generator_prices=len({ask.announce.probes[column] for ask in generators for column in ask.columns}),
        records=len(records),
        unrecorded=sum(_unrecorded(game, parse_record(each), openings) for each in records),
        events=sum(len(parse_record(each).events) for each in records),
    )


def _unrecorded(game: Game, record: Record, openings: list[m.AskOpening]) -> int:
    missing = np.zeros(game.fleet.agents, np.bool_)
    for ask in openings:
        homes = game.truth.fleets[ask.announce.version].homes
        missing |= homes & ~unpack_flags(ask.participants, len(missing))
    return len(np.setdiff1d(np.flatnonzero(missing), record.left_out))
