"""Masks: steps 2 and 4 of a pass in docs/protocol.md."""

from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus import secret_rounds
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.secret_rounds import secret_round_of
from hushgrid.fleet.graph import LAYERS, Edges
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import MAX_AGENT_KW, UNITS_PER_KW
from tests.consensus.support import (
    AGENTS,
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
FIRST_GW = 7206
MANY = 20_000  # more rows than the cipher fills at once


def masks_gw(round_number, seed=0):
    return masks_for(seed).for_round(round_number, MANY, 2) / UNITS_PER_GW


def net_inflow(run, by_edge):
    by_agent = np.zeros_like(run.inputs)
    np.add.at(by_agent, run.graph.dst, by_edge)
    np.subtract.at(by_agent, run.graph.src, by_edge)
    return by_agent


@pytest.mark.parametrize("round_number", range(SECRET_ROUNDS))
def test_masks_are_uniform_within_7_tw_at_first_and_a_quarter_as_large_each_round(round_number):
    quantiles = np.linspace(0, 1, 11)
    scaled = masks_gw(round_number) / (FIRST_GW / 4**round_number)
    assert np.quantile(scaled, quantiles) == pytest.approx(2 * quantiles - 1, abs=0.02)


def test_the_smallest_masks_still_exceed_the_largest_bid():
    assert np.median(np.abs(masks_gw(SECRET_ROUNDS - 1))) * 10**6 > MAX_AGENT_KW


def test_masks_are_independent_across_edges_columns_rounds_and_keys():
    masks = masks_for(0)
    rounds = [masks.for_round(number, MANY, 2) for number in range(SECRET_ROUNDS)]
    next_edges = np.roll(rounds[0], 1, axis=0)
    samples = np.hstack([*rounds, next_edges, masks_gw(0, seed=1)]).astype(float)
    assert np.corrcoef(samples.T) == pytest.approx(np.eye(samples.shape[1]), abs=0.04)
    assert len(np.unique(rounds[0])) == rounds[0].size


def by_round_and_agent_gw(run):
    """Each agent's two secret messages of each round."""
    out = run.wiring.out
    order = np.lexsort((out.local_index, secret_round_of(out)))
    shape = SECRET_ROUNDS, len(run.alive), LAYERS // SECRET_ROUNDS, -1
    return run.secret_messages[order].reshape(shape) / UNITS_PER_GW


def test_each_edge_gets_a_fresh_mask_of_its_rounds_size():
    """An agent's shares are equal on a round's two edges, so only masks can make its messages differ."""
    messages_gw = by_round_and_agent_gw(after_the_roll_call(agents=600))
    spread_gw = np.sqrt(messages_gw.var(axis=2, ddof=1).mean(axis=(1, 2)))
    assert spread_gw == pytest.approx(FIRST_GW / np.sqrt(3) / 4 ** np.arange(SECRET_ROUNDS), rel=0.05)


def test_an_agent_takes_its_masks_back_but_each_edge_keeps_a_lasting_secret():
    run = Pass(agents=200)
    run.inputs[:] = 0  # a seal is as large as a mask
    run.secret_rounds(lost=range(len(run.graph)))  # so none is mixed in
    messages_gw = by_round_and_agent_gw(run)
    newest_masks_gw = 2 * FIRST_GW / 4 ** (SECRET_ROUNDS - 1)  # the masked input releases these
    assert np.abs(messages_gw.sum(axis=(0, 2))).max() < newest_masks_gw
    assert messages_gw.std(axis=(1, 2, 3)).min() > newest_masks_gw / 2 / np.sqrt(3)


@examples
@given(seeds, losses, some_agents)
def test_a_masked_input_is_the_input_plus_the_net_flow_on_counted_edges(seed, loss, absent):
    run = after_the_roll_call(seed, absent, loss=loss)
    counted_sums = run.secret_messages * run.counted[:, None]
    assert np.array_equal(run.masked_inputs, run.inputs + net_inflow(run, counted_sums))
    assert np.array_equal(run.secret.sent, counted_sums)
    assert np.array_equal(run.secret.heard.total[:], counted_sums)


@examples
@given(seeds, losses, some_agents)
def test_masked_inputs_add_up_to_the_true_total_whatever_is_lost(seed, loss, absent):
    run = after_the_roll_call(seed, absent, loss=loss)
    present = run.roll.present
    assert np.array_equal(run.masked_inputs[present].sum(axis=0), run.inputs[present].sum(axis=0))


@pytest.mark.parametrize("altered_by", [0, 1])
def test_a_second_message_on_an_edge_changes_nothing(altered_by):
    run = Pass()
    run.secret_rounds()
    run.secret.hear(np.arange(len(run.graph), dtype=np.int32), run.secret_messages + altered_by)
    run.roll_call()
    assert np.array_equal(run.masked_inputs, after_the_roll_call().masked_inputs)


def test_any_one_masked_input_is_gigawatts_of_noise_even_without_its_seal():
    run = after_the_roll_call()
    masked_gw = (run.masked_inputs[:, :PROBES] - run.seals[:, :PROBES]) / UNITS_PER_GW
    assert np.median(np.abs(masked_gw)) > 100


@examples
@given(seeds, losses, some_agents, st.integers(3, 6))
def test_secret_messages_that_are_drawn_again_are_those_that_were_sent(seed, loss, absent, columns):
    draw = np.random.default_rng(seed)
    pairs = draw.integers(AGENTS, size=(2, 4 * AGENTS), dtype=np.int32)  # so that degrees differ
    edges = Edges(*pairs, draw.integers(LAYERS, size=4 * AGENTS, dtype=np.int32))
    wiring = Wiring(Pass().graph.fleet, edges, 0)
    inputs = draw.integers(-(2**53), 2**53, (AGENTS, columns))
    counted = (draw.random(len(wiring.out)) >= loss) & ~np.isin(wiring.out.local_index, list(absent))
    sent = np.zeros((len(wiring.out), columns), np.int64)
    with patch.multiple(secret_rounds, _MOST_CELLS_KEPT=0, _CELLS_AT_ONCE=100):
        secret = secret_rounds.SecretRounds(wiring, columns, masks_for(seed), canaries=2)
        secret.start(inputs)
        for round_number in range(SECRET_ROUNDS):
            for piece in np.array_split(secret.begin(round_number), 3)[::-1]:
                sent[piece] = secret.push(piece)
                secret.hear(piece, sent[piece])
        secret.close(counted, counted)
        sent[~counted] = 0
        assert isinstance(secret.sent, secret_rounds.Redrawn)
        for key in (slice(None), counted, draw.integers(len(sent), size=9), np.s_[:, columns - 2 :]):
            assert np.array_equal(secret.sent[key], sent[key])
