import numpy as np
import pytest

from hushgrid.consensus.open_rounds import Gossip, OpenRounds
from hushgrid.fleet.graph import LAYERS
from tests.consensus.support import AGENTS, Pass

EVERYONE = np.ones(AGENTS, bool)


@pytest.mark.parametrize("fanout", range(1, LAYERS + 1))
def test_a_neighbour_stands_in_for_an_absent_one_and_no_mass_is_lost(fanout):
    run = Pass()
    out = run.wiring.out
    counted = np.random.default_rng(1).random(len(out)) < 0.6
    rounds = OpenRounds(run.wiring, run.inputs.copy(), Gossip(fanout, counted))
    neighbours = np.bincount(out.local_index[counted], minlength=AGENTS)
    for round_number in range(LAYERS):
        sending = rounds.push(round_number, EVERYONE)
        due = counted & ((out.layer - round_number * fanout) % LAYERS < fanout)
        assert sending[due].all()
        assert counted[sending].all()
        used = np.bincount(out.local_index[sending], minlength=AGENTS)
        assert np.array_equal(used, np.minimum(neighbours, fanout))
        assert np.array_equal(rounds.mass.sum(axis=0) + rounds.sent.sum(axis=0), run.inputs.sum(axis=0))
