"""Masks: steps 2 and 4 of a pass in docs/protocol.md."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.graph import LAYERS
from hushgrid.market.units import MAX_AGENT_KW, UNITS_PER_KW
from tests.consensus.support import (
    PROBES,
    Pass,
    after_the_roll_call,
    examples,
    losses,
    masks_for,
    seeds,
    some_agents,
)

UNITS_PER_GW = UNITS_PER_KW * 10**6
MANY = 20_000  # more rows than the cipher fills at once


def masks_gw(round_number, seed=0):
    return masks_for(seed).for_round(round_number, slice(0, MANY), 2) / UNITS_PER_GW


def net_inflow(run, by_edge):
    by_agent = np.zeros_like(run.inputs)
    np.add.at(by_agent, run.graph.dst, by_edge)
    np.subtract.at(by_agent, run.graph.src, by_edge)
    return by_agent


@pytest.mark.parametrize("round_number", range(SECRET_ROUNDS))
def test_masks_are_uniform_within_450_gw_at_first_and_a_quarter_as_large_each_round(round_number):
    quantiles = np.linspace(0, 1, 11)
    scaled = masks_gw(round_number) / (450 / 4**round_number)
    assert np.quantile(scaled, quantiles) == pytest.approx(2 * quantiles - 1, abs=0.02)


def test_the_smallest_masks_still_exceed_the_largest_bid():
    assert np.median(np.abs(masks_gw(SECRET_ROUNDS - 1))) * 10**6 > MAX_AGENT_KW


def test_masks_are_independent_across_edges_columns_rounds_and_keys():
    masks = masks_for(0)
    rounds = [masks.for_round(number, slice(0, MANY), 2) for number in range(SECRET_ROUNDS)]
    next_edges = np.roll(rounds[0], 1, axis=0)
    samples = np.hstack([*rounds, next_edges, masks_gw(0, seed=1)]).astype(float)
    assert np.corrcoef(samples.T) == pytest.approx(np.eye(samples.shape[1]), abs=0.04)
    assert len(np.unique(rounds[0])) == rounds[0].size


def test_each_round_adds_a_fresh_mask_to_every_edge():
    """An agent's shares are equal on all its edges, so only masks can make its messages differ."""
    run = after_the_roll_call(agents=200)
    growth_gw = np.diff([0 * run.secret_sent, *run.secret_messages], axis=0) / UNITS_PER_GW
    by_agent = growth_gw[:, run.graph.out_of.of_all(run.wiring.agents)].reshape(
        SECRET_ROUNDS, 200, LAYERS, -1
    )
    spread_gw = np.sqrt(by_agent.var(axis=2, ddof=1).mean(axis=(1, 2)))
    assert spread_gw == pytest.approx(450 / np.sqrt(3) / 4 ** np.arange(SECRET_ROUNDS), rel=0.05)


def test_an_agent_takes_its_masks_back_but_each_edge_keeps_a_lasting_secret():
    run = Pass(agents=200)
    run.secret = SecretRounds(run.wiring, 0 * run.inputs, masks_for(0))  # a seal is as large as a mask
    run.secret_rounds(lost=dict.fromkeys(range(SECRET_ROUNDS), range(len(run.graph))))  # so none is mixed in
    first, *_, last = (sums / UNITS_PER_GW for sums in run.secret_messages)
    by_agent = last[run.graph.out_of.of_all(run.wiring.agents)].reshape(200, LAYERS, -1).sum(axis=1)
    newest_masks_gw = LAYERS * 450 / 4 ** (SECRET_ROUNDS - 1)  # the masked input releases these
    assert np.abs(by_agent).max() < newest_masks_gw
    assert np.corrcoef(first.ravel(), last.ravel())[0, 1] > 0.8


@examples
@given(seeds, losses, some_agents)
def test_a_masked_input_is_the_input_plus_the_net_flow_on_counted_edges(seed, loss, absent):
    run = after_the_roll_call(seed, absent, loss=loss)
    counted_sums = np.array(run.secret_messages)[run.roll.counted, np.arange(len(run.graph))]
    counted_sums[~run.counted] = 0
    assert np.array_equal(run.masked_inputs, run.inputs + net_inflow(run, counted_sums))
    assert np.array_equal(run.secret_sent, counted_sums)
    assert np.array_equal(run.secret.heard.total, counted_sums)


@examples
@given(seeds, losses, some_agents)
def test_masked_inputs_add_up_to_the_true_total_whatever_is_lost(seed, loss, absent):
    run = after_the_roll_call(seed, absent, loss=loss)
    present = run.roll.present
    assert np.array_equal(run.masked_inputs[present].sum(axis=0), run.inputs[present].sum(axis=0))


@examples
@given(st.lists(st.integers(0, SECRET_ROUNDS - 1), max_size=6))
def test_duplicated_and_reordered_messages_change_nothing(repeated_rounds):
    run = Pass()
    run.secret_rounds()
    for round_number in repeated_rounds:
        every_edge = np.arange(len(run.graph), dtype=np.int32)
        run.secret.hear(round_number, every_edge, run.secret_messages[round_number])
    run.roll_call()
    assert np.array_equal(run.masked_inputs, after_the_roll_call().masked_inputs)


def test_any_one_masked_input_is_gigawatts_of_noise_even_without_its_seal():
    run = after_the_roll_call()
    masked_gw = (run.masked_inputs[:, :PROBES] - run.seals[:, :PROBES]) / UNITS_PER_GW
    assert np.median(np.abs(masked_gw)) > 100
