"""Dropout recovery, at the coordinator and at the devices: step 6 of a pass in docs/protocol.md."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus.recovery import Fact
from hushgrid.system.errors import Rejected
from tests.consensus.support import (
    AGENTS,
    after_the_roll_call,
    examples,
    losses,
    ring,
    seeds,
    some_agents,
)

SECRET = Fact.SECRET_SENT, Fact.SECRET_HEARD
crashes = st.dictionaries(st.integers(0, AGENTS - 1), st.integers(0, 3), max_size=AGENTS // 3)
stories = st.tuples(seeds, st.sampled_from([0, 2]), losses, some_agents, crashes, crashes)


def ready_to_recover(*, crash_before=(), crash_after=(), **options):
    """Some agents crash before they send their masked inputs, and some after."""
    run = after_the_roll_call(**options)
    run.crash(crash_before)
    run.send_masked_inputs()
    run.open_rounds(dict.fromkeys(crash_after, 1))
    return run


def in_a_ring(**crashing):
    """Each agent sends only to the next, so its masked input is in one agent's hands. The reader is 7."""
    return ready_to_recover(agents=8, pairs=ring(*range(8)), **crashing)


def told(story):
    seed, fanout, loss, before_masked_inputs, in_open_rounds, in_recovery = story
    run = after_the_roll_call(seed, loss=loss, fanout=fanout)
    run.crash(before_masked_inputs)
    run.send_masked_inputs()
    run.open_rounds(in_open_rounds)
    run.recover(in_recovery)
    return run


def evicted(run):
    return np.flatnonzero(run.recovery.evicted).tolist()


def secrets_shown(run):
    return run.handed_in[Fact.SECRET_SENT] | run.handed_in[Fact.SECRET_HEARD]


def assert_exact(run):
    run.assert_exact(run.recovery)


def test_when_nothing_goes_wrong_only_the_reader_is_asked():
    run = ready_to_recover()
    run.recover()
    assert {fact: len(about) for fact, about in run.handed_in.items() if about} == {
        Fact.MASS: 1,
        Fact.OWN_INPUT: 1,
    }
    assert_exact(run)


def test_mass_that_lost_messages_left_on_edges_is_collected():
    run = after_the_roll_call()
    run.send_masked_inputs()
    run.loss = 0.5
    run.open_rounds()
    assert run.recover().participants.all()
    assert run.handed_in[Fact.OPEN_SENT]
    assert not secrets_shown(run)
    assert_exact(run)


@pytest.mark.parametrize(("fanout", "agent"), [*((0, n) for n in range(7)), *((2, n) for n in range(8))])
def test_a_silent_agent_is_recovered_from_its_masked_input_and_stays_in(fanout, agent):
    run = ready_to_recover(agents=8, fanout=fanout, crash_after=[agent])
    assert run.recover().participants.all()
    assert run.graph.src[list(run.handed_in[Fact.MASKED_INPUT])].tolist() == [agent]
    assert not secrets_shown(run)
    assert_exact(run)


def test_a_silent_agent_that_left_no_masked_input_is_evicted_and_only_its_edges_are_shown():
    run = ready_to_recover(crash_before=[3])
    run.recover()
    assert evicted(run) == [3]
    assert secrets_shown(run) == set(run.edges_of(3))
    assert_exact(run)


def test_a_silent_agent_whose_masked_input_is_only_in_silent_hands_is_evicted():
    run = in_a_ring(crash_after=[3, 4])
    run.recover()
    assert 3 in evicted(run)
    assert_exact(run)


@pytest.mark.parametrize("direction", ["sends to it", "hears from it"])
def test_a_silent_neighbour_is_evicted_with_it_and_the_edge_between_them_stays_secret(direction):
    graph = after_the_roll_call().graph
    senders, receivers = set(graph.src[graph.into.of(3)]), set(graph.dst[graph.out_of.of(3)])
    neighbour = min(senders - receivers if direction == "sends to it" else receivers - senders)
    run = ready_to_recover(crash_before=[3], crash_after=[neighbour])
    run.recover()
    assert evicted(run) == sorted([3, neighbour])
    assert secrets_shown(run) == set(run.edges_of(3)) ^ set(run.edges_of(neighbour))
    assert_exact(run)


def test_a_trees_reader_has_no_parent_to_hold_its_masked_input_so_it_is_evicted_if_it_falls_silent():
    run = ready_to_recover(agents=8, crash_after=[7])
    run.recover()
    assert evicted(run) == [run.roll.reader] == [7]
    assert_exact(run)


def test_an_agent_that_dies_before_it_answers_extends_the_recovery():
    run = ready_to_recover(fanout=2)
    assert run.recover(crashes={3: 0}).participants.all()
    assert len(run.requests) == 2
    assert_exact(run)


def test_an_agent_whose_copy_was_lost_hands_in_its_own_and_stays_in_if_it_then_dies():
    run = after_the_roll_call(agents=8, pairs=ring(*range(8)))
    run.send_masked_inputs(lost=[3])
    run.open_rounds({5: 0})  # so 4 is asked for what it sent, as 3 is
    recovery = run.coordinator()
    assert recovery.questions()[Fact.OWN_INPUT].tolist() == [3, 4, 7]
    recovery.hand_in(Fact.OWN_INPUT, np.array([3], np.int32), run.masked_inputs[[3]])
    recovery.unanswered(Fact.OPEN_SENT, np.array([3], np.int32))
    recovery.questions()
    assert recovery.participants.all()
    assert not recovery.live[3]


def test_a_masked_input_that_was_handed_in_still_counts_when_its_holder_falls_silent():
    run = in_a_ring(crash_after=[3])
    recovery = run.coordinator()
    edge = recovery.questions()[Fact.MASKED_INPUT]
    recovery.hand_in(Fact.MASKED_INPUT, edge, run.masked_inputs[[3]])
    recovery.unanswered(Fact.OPEN_HEARD, edge)
    assert recovery.questions()[Fact.MASKED_INPUT].tolist() == [4]  # the holder's own
    assert recovery.participants.all()


def test_a_live_agent_with_only_evicted_neighbours_is_evicted_too_and_not_exposed():
    run = in_a_ring(crash_before=[2, 4])
    run.recover()
    assert evicted(run) == [2, 3, 4]
    assert not secrets_shown(run) & set(run.edges_of(3))
    assert_exact(run)


@pytest.mark.parametrize(("crashed", "stripped"), [([2], 0), ([2, 5], 0), ([2, 4], 1), ([2, 4, 6], 2)])
def test_the_coordinator_knows_before_it_asks_how_many_would_lose_all_cover(crashed, stripped):
    recovery = in_a_ring(crash_before=crashed).coordinator()
    recovery.questions()
    assert recovery.stripped() == stripped


@examples
@given(
    seeds, st.sampled_from([0, 6, 16]), losses, st.sets(st.integers(0, AGENTS - 1), min_size=6, max_size=18)
)
def test_the_coordinator_counts_exactly_those_that_then_refuse(seed, generators, loss, crashed):
    run = ready_to_recover(seed=seed, generators=generators, loss=loss, crash_before=crashed)
    recovery = run.coordinator()
    wanted = recovery.questions()
    given, _ = run.devices().answer(np.flatnonzero(recovery.evicted), wanted, run.alive)
    refusing = np.union1d(*(recovery.holders(fact, wanted[fact][~given[fact]]) for fact in SECRET))
    assert recovery.stripped() == len(refusing)


def test_an_agent_whose_masked_input_was_handed_in_is_evicted_with_its_neighbour_and_keeps_their_edge():
    run = in_a_ring(crash_after=[3])
    recovery = run.coordinator()
    recovery.hand_in(Fact.MASKED_INPUT, recovery.questions()[Fact.MASKED_INPUT], run.masked_inputs[[3]])
    recovery.unanswered(Fact.OPEN_SENT, np.array([2], np.int32))  # so 2 is evicted, and 3 with it
    questions = recovery.questions()
    assert (questions[Fact.SECRET_SENT].tolist(), questions[Fact.SECRET_HEARD].tolist()) == ([1], [3])
    assert recovery.stripped() == 0


@examples
@given(stories)
def test_the_total_is_exactly_the_participants_whatever_is_lost_and_whoever_crashes(story):
    assert_exact(told(story))


@examples
@given(stories)
def test_nothing_is_asked_for_twice(story):
    requests = told(story).requests
    asked = [(fact, about) for request in requests for fact in Fact for about in request[fact].tolist()]
    assert len(asked) == len(set(asked))


@examples
@given(stories)
def test_no_agent_has_both_its_masked_input_and_all_its_secret_running_sums_shown(story):
    run = told(story)
    masked_input_shown = run.recovery.participants
    masked_input_shown[run.graph.src[list(run.handed_in[Fact.MASKED_INPUT])]] = True
    masked_input_shown[list(run.handed_in[Fact.OWN_INPUT] | run.handed_in[Fact.MASS])] = True
    for agent in np.flatnonzero(masked_input_shown):
        edges = run.edges_of(agent)
        assert set(edges[run.counted[edges]]) - secrets_shown(run)


class TestDevices:
    """In this ring, edge `n` leads from agent `n` to the next."""

    def setup_method(self):
        self.run = in_a_ring()
        self.devices = self.run.devices()

    def gives(self, fact, about, evicted=()):
        wanted = {fact: np.array([about], np.int32)}
        (given,), (rows,) = self.devices.answer(np.array(evicted, np.int32), wanted, self.run.alive)
        assert len(rows) == given.sum()
        return given.all()

    @pytest.mark.parametrize("fact", [fact for fact in Fact if fact not in SECRET])
    def test_what_is_open_is_handed_in_by_the_living(self, fact):
        assert self.gives(fact, 3)
        self.run.crash([3, 4])
        assert not self.gives(fact, 3)

    @pytest.mark.parametrize(("fact", "neighbour"), [(Fact.SECRET_SENT, 4), (Fact.SECRET_HEARD, 3)])
    def test_a_secret_running_sum_is_shown_only_for_an_evicted_neighbour(self, fact, neighbour):
        with pytest.raises(Rejected, match="secret_running_sums_of_a_live_neighbour"):
            self.gives(fact, 3, evicted=[7])
        assert self.gives(fact, 3, evicted=[neighbour])

    def test_the_last_secret_running_sum_is_kept_even_if_the_others_went_in_earlier_steps(self):
        assert self.gives(Fact.SECRET_HEARD, 2, evicted=[2])
        assert not self.gives(Fact.SECRET_SENT, 3, evicted=[4])

    def test_a_void_edge_is_no_cover(self):
        self.run.counted[2] = False
        self.devices = self.run.devices()
        assert not self.gives(Fact.SECRET_SENT, 3, evicted=[4])

    @pytest.mark.parametrize("edge", [-1, 8])
    def test_an_edge_that_does_not_exist_is_refused(self, edge):
        with pytest.raises(Rejected, match="unknown_edge"):
            self.gives(Fact.OPEN_SENT, edge)
