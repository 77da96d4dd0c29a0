"""The repair's arithmetic, when secret messages have been spoiled. Lying hosts are in the simulated tests."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.fleet.graph import LAYERS
from tests.consensus.support import AGENTS, Pass, examples, ring, seeds, some_agents

crashes = st.dictionaries(st.integers(0, AGENTS - 1), st.integers(0, 2), max_size=3)


def recovered(run, spoiled, before_masked_inputs=(), in_open_rounds=()):
    run.spoiled[list(spoiled)] = 1 << np.arange(len(spoiled))[:, None]  # so that none cancel
    run.secret_rounds()
    run.roll_call()
    run.crash(before_masked_inputs)
    run.send_masked_inputs()
    run.open_rounds(dict(in_open_rounds))
    run.recover()
    return run


def test_an_edge_whose_ends_differ_comes_off_and_both_ends_stay():
    run = recovered(Pass(), spoiled=[5])
    assert not run.passes_the_certificate(run.recovery)
    repair = run.repair()
    assert np.flatnonzero(~repair.counted).tolist() == [5]
    assert repair.participants.all()
    run.assert_exact(repair)


def test_an_agent_that_would_lose_its_last_edge_is_evicted_and_not_exposed():
    run = recovered(Pass(agents=8, pairs=ring(*range(8))), spoiled=[2, 3])
    repair = run.repair()
    assert np.flatnonzero(~repair.participants).tolist() == [3]
    run.assert_exact(repair)


def test_a_silent_agent_stays_in_unless_its_neighbours_word_does_not_add_up_to_its_masked_input():
    run = recovered(Pass(agents=8, pairs=ring(*range(8))), spoiled=[1], in_open_rounds={2: 0, 5: 0})
    assert run.recovery.participants.all()
    repair = run.repair()
    assert np.flatnonzero(~repair.participants).tolist() == [2]
    run.assert_exact(repair)


def test_an_agent_that_crashes_after_its_report_stays_in_from_its_copy():
    run = recovered(Pass(agents=8, pairs=ring(*range(8))), spoiled=[1])
    repair = run.repair({5: 0})
    assert repair.participants.all()
    run.assert_exact(repair)


def test_two_silent_neighbours_stay_in_if_they_add_up_together():
    run = recovered(Pass(fanout=2), spoiled=[0])
    clear = ~np.isin(run.graph.src, [run.graph.src[0], run.graph.dst[0]])
    clear &= ~np.isin(run.graph.dst, [run.graph.src[0], run.graph.dst[0]])
    edge = np.flatnonzero(clear)[0]
    repair = run.repair({run.graph.src[edge]: 0, run.graph.dst[edge]: 0})
    assert repair.participants.all()
    run.assert_exact(repair)


@examples
@given(
    seeds,
    st.sampled_from([0, 2]),
    st.sampled_from([0.0, 0.05, 0.3]),
    st.sets(st.integers(0, AGENTS * LAYERS - 1), min_size=1, max_size=20),
    st.tuples(some_agents, crashes, crashes),
)
def test_the_total_is_exact_whatever_is_spoiled_and_whoever_crashes(seed, fanout, loss, spoiled, crashing):
    run = recovered(Pass(seed, fanout=fanout, loss=loss), spoiled, *crashing[:2])
    run.assert_exact(run.repair(crashing[2]))
