import numpy as np
import pytest

from hushgrid.consensus.open_rounds import Gossip, OpenRounds
from hushgrid.fleet.graph import LAYERS
from tests.consensus.support import AGENTS, Pass, after_the_roll_call


@pytest.mark.parametrize("fanout", range(1, LAYERS + 1))
def test_a_neighbour_stands_in_for_an_absent_one_and_no_mass_is_lost(fanout):
    run = Pass()
    out = run.wiring.out
    counted = np.random.default_rng(1).random(len(out)) < 0.6
    rounds = OpenRounds(run.wiring, run.columns.open)
    rounds.start(run.inputs, 1 << 40, Gossip(run.wiring, fanout, counted, counted))
    whole = rounds.mass.sum(axis=0)
    neighbours = np.bincount(out.local_index[counted], minlength=AGENTS)
    for round_number in range(LAYERS):
        sending = np.isin(np.arange(len(out)), rounds.push(round_number))
        due = counted & ((out.layer - round_number * fanout) % LAYERS < fanout)
        assert sending[due].all()
        assert counted[sending].all()
        used = np.bincount(out.local_index[sending], minlength=AGENTS)
        assert np.array_equal(used, np.minimum(neighbours, fanout))
        assert np.array_equal(rounds.mass.sum(axis=0) + rounds.sent[:].sum(axis=0), whole)


def test_in_a_tree_each_agent_sends_one_copy_and_one_sum_and_both_to_its_parent():
    run = after_the_roll_call()
    run.send_masked_inputs()
    sent = np.concatenate([run.open.push(number) for number in range(run.roll.depth.max())])
    routes = sorted(run.roll.route[run.roll.depth > 0])
    assert sorted(sent) == np.flatnonzero(run.open.has_copy).tolist() == routes


def test_in_gossip_every_neighbour_gets_a_copy():
    run = after_the_roll_call(fanout=2)
    run.send_masked_inputs()
    assert run.open.has_copy.all()
