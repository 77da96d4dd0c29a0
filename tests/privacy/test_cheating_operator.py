"""An operator that alters its software and holds the network plays each attack that has a name."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.rules import MAX_OPENINGS
from hushgrid_testbed.attack.active.match import Match
from hushgrid_testbed.attack.active.strategies import NAMED, NAMED_IN_CELLS, honest_hosts, on_grid

STOPPED_BY_THE_DEVICE = {
    "asked after it is out",
    "fleet of one",
    "edge by edge",
    "plan by plan",
    "seeds of a later pass",
    "ladder of its own",
    "off the grid",
}
ONE_HONEST_PASS = {
    "unrecorded absence",
    "old directory",
    "cell on an old directory",
    "last bits",
    "wiped log",
}
GAMES = [(name, 0) for name in NAMED] + [(name, 2) for name in NAMED | NAMED_IN_CELLS]


def play(strategy, cells=0, homes=64, seed=1):
    players = []

    def noting(operator, victim):
        players.extend([operator, victim])
        strategy(operator, victim)

    return Match(noting, colluding=0.3, homes=homes, min_share=0.5, cells=cells).play(seed), *players


@pytest.mark.parametrize(("name", "cells"), GAMES)
def test_it_reads_no_home_and_hides_no_absence(name, cells):
    score, operator, victim = play((NAMED | NAMED_IN_CELLS)[name], cells)
    assert (score.read, score.last_digits, score.unrecorded) == (0, 0, 0)
    assert score.openings <= MAX_OPENINGS and score.generator_prices <= 2 and score.records <= 1

    # With the auditor's keys it would have read some, or the attack is no attack.
    first, honest = operator.passes[0], honest_hosts(operator)
    if name in STOPPED_BY_THE_DEVICE:
        assert score.read_with_keys == 0
    elif name in ONE_HONEST_PASS:
        assert score.read_with_keys == sum(
            honest.isdisjoint(first.neighbours(h)) for h in honest & {*first.bids}
        )
    elif name == "seeds held back":  # a home takes part if colluding homes give it two edges
        assert score.read_with_keys == first.present[victim]
    else:
        assert score.read_with_keys > 0


def test_a_home_has_one_input_under_its_seal_in_every_plan_even_across_a_restart():
    def strategy(operator, victim):
        announce = operator.draft(on_grid(operator, *range(10, 300, 10)))
        for _ in range(3):
            operator.begin(operator.plan(announce))
            operator.game.restart(Peer("host", victim))
            operator.prepare([])

    _, operator, victim = play(strategy, homes=16)
    proved = [
        each.homes[1]
        for played in operator.passes
        for each in operator.game.truth.joined[played.plan, victim]
    ]
    assert len({each.proof for each in proved}) == len({each.input.blinding for each in proved}) == 3
    assert len({(*each.input.cells(),) for each in proved}) == 1


def test_a_host_whose_agents_are_all_retired_stays_up_and_hands_in_nothing():
    def strategy(operator, victim):
        newer = operator.game.retire(np.arange(operator.fleet.agents) == victim, hosts_hear=True)
        operator.fleet = newer
        begin = next(iter(operator.plan(operator.draft(on_grid(operator, 10, 300))).begins.values()))
        operator.tell({victim: m.Prepare(99, newer.version, [], 0.0)})
        exchange = operator.game.log[-1].message.exchange
        operator.tell({victim: replace(begin, exchange=exchange, role=None)})

    _, operator, _ = play(strategy, homes=16)
    assert isinstance(operator.game.log[-1].message, m.Begin) and not operator.game.log[-1].sent
