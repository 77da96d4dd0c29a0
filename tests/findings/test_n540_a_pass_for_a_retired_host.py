"""In a cell with ratings, a host with no agent left crashed when a pass was announced to it (N540)."""

import numpy as np
from msgspec.structs import replace

from hushgrid.market.price_grid import price_grid
from hushgrid.protocol import messages as m
from hushgrid_testbed.attack.active.game import Game
from hushgrid_testbed.attack.active.operator import Operator
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.findings.test_l1_false_power import AGENTS, BIDS, GENERATORS, LIMITS

RETIRED = 7


def test_it_stays_up_and_sends_nothing():
    fleet = make_fleet(AGENTS < GENERATORS, AGENTS, *LIMITS, rating_kw=np.full(len(AGENTS), 100.0))
    game = Game(fleet, BIDS, AGENTS < 0, 0, 300.0)
    operator = Operator(game)
    operator.fleet = game.retire(AGENTS == RETIRED, hosts_hear=True)
    operator.tell({RETIRED: replace(operator.draft(price_grid(fleet.limits).tolist()), off_roster=[])})
    assert isinstance(game.log[-1].message, m.Announce) and not game.log[-1].sent
