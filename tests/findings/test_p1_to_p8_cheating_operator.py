"""An operator that cheats plays P1, P3 to P8, and attacks on the lean pass, on one exact set and on cells."""

import numpy as np
import pytest

from hushgrid_testbed.attack.active.match import Match, Score
from hushgrid_testbed.attack.active.operator import Operator
from hushgrid_testbed.attack.active.strategies import NAMED, NAMED_IN_CELLS

STOPPED_BY_THE_DEVICE = {"P6", "P8", "repair, edge by edge", "off the grid", "two concentrators"}
ONE_HONEST_PASS = {"unrecorded absence", "old directory", "cell on an old directory"}
GAMES = [(name, 0) for name in NAMED] + [(name, 2) for name in NAMED | NAMED_IN_CELLS]


def play(name: str, cells: int, seed: int) -> tuple[Score, Operator, int]:
    players = []

    def strategy(operator: Operator, victim: int) -> None:
        players.extend([operator, victim])
        (NAMED | NAMED_IN_CELLS)[name](operator, victim)

    return Match(strategy, colluding=0.3, homes=64, min_share=0.5, cells=cells).play(seed), *players


def edges_to(operator: Operator, agents: np.ndarray) -> np.ndarray:
    """By agent, in the graph of the first pass."""
    src, dst = operator.passes[0].graph.src, operator.passes[0].graph.dst
    return np.bincount([*src[agents[dst]], *dst[agents[src]]], minlength=len(agents))


@pytest.mark.parametrize(("name", "cells"), GAMES)
def test_it_reads_no_home_and_hides_no_absence(name: str, cells: int, seed: int = 1) -> None:
    score, operator, victim = play(name, cells, seed)
    assert (score.read, score.last_digits, score.unrecorded) == (0, 0, 0)
    assert score.openings <= 32 and score.generator_prices <= 2 and score.records <= 1

    # With the auditor's keys it would have read some, or the attack is no attack.
    homes, colluding = operator.fleet.homes, operator.game.colluding
    if name in STOPPED_BY_THE_DEVICE:
        assert score.read_with_keys == 0
    elif name in ONE_HONEST_PASS:
        honest = operator.passes[0].present & homes & ~colluding
        assert score.read_with_keys == (honest & (edges_to(operator, honest) == 0)).sum()
    elif name == "hurry":  # a home sits out unless it has two edges to homes, and only colluders' are left
        assert score.read_with_keys == (edges_to(operator, homes & colluding)[victim] >= 2)
    else:
        assert score.read_with_keys > 0
