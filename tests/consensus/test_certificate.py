"""The certificate: step 7 of a pass in docs/protocol.md."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy import stats

from hushgrid.consensus.certificate import Columns, canaries, certify, is_exact
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import Seals
from hushgrid.market.units import MAX_AGENT_KW, MAX_FLEET_KW, UNITS_PER_KW, balance_tolerance_kw
from tests.consensus.support import (
    AGENTS,
    PASS_ID,
    PROBES,
    after_the_roll_call,
    at_probes_kw,
    examples,
    losses,
    seeds,
    some_agents,
)

TREE, GOSSIP = 0, 4
EVERYONE = np.arange(AGENTS, dtype=np.int32)
USELESS_KW = 1000  # a bound this wide certifies nothing in a fleet of this size


def finished(seed=0, rounds=None, crashes=(), **options):
    run = after_the_roll_call(seed, **options)
    run.send_masked_inputs()
    run.open_rounds(dict.fromkeys(crashes, 1), rounds)
    run.recover()
    return run


def error_kw(run, totals):
    return np.abs(at_probes_kw(totals) - run.true_totals_kw(run.recovery.participants)).max()


def whole_mass(columns, power):
    """The mass of the whole fleet, if its total is `power` in every real column."""
    canary_totals = canaries(PASS_ID, EVERYONE, columns.canaries).sum(axis=0)
    row = np.array([*[power] * PROBES, 0, *canary_totals])
    return np.array([*row, checksums(row), AGENTS * columns.weight_unit])


def test_canaries_are_public_so_anyone_can_work_out_any_agents():
    assert np.array_equal(canaries(PASS_ID, EVERYONE[5:6], 2), canaries(PASS_ID, EVERYONE, 2)[5:6])


def test_canaries_differ_by_pass_agent_and_column():
    values = np.array([canaries(pass_id, EVERYONE, 16) for pass_id in range(50)])
    assert len(np.unique(values)) == values.size


def test_canaries_reach_beyond_the_largest_bid_either_way():
    values_kw = canaries(PASS_ID, EVERYONE, 16) / UNITS_PER_KW
    assert values_kw.min() < -MAX_AGENT_KW
    assert values_kw.max() > MAX_AGENT_KW


def test_canaries_are_as_large_as_seals():
    seals = Seals(b"key", b"").of(EVERYONE, range(16))
    assert canaries(PASS_ID, EVERYONE, 16).std() > seals.std()


@pytest.mark.parametrize("agents", [1, 24, 400_000, 2**25])
def test_the_whole_fleets_weight_fits_a_column(agents):
    assert 2**59 < agents * Columns.of(PROBES, 4, agents).weight_unit < 2**62  # gossip needs them fine
    assert Columns.of(PROBES, TREE, agents) == Columns.of(PROBES, TREE, 1)  # so that cells' weights add
    assert agents * Columns.of(PROBES, TREE, agents).weight_unit < 2**62


@examples
@given(st.integers(-int(MAX_FLEET_KW), int(MAX_FLEET_KW)), seeds)
def test_a_total_is_exact_however_the_mass_is_split_between_reader_and_correction(total_kw, seed):
    columns = Columns.of(PROBES, TREE, AGENTS)
    correction = np.random.default_rng(seed).integers(-(2**63), 2**63, columns.open)  # so sums wrap round
    correction[-1] = seed % AGENTS * columns.weight_unit
    read = whole_mass(columns, total_kw * UNITS_PER_KW) - correction
    totals = certify(columns, PASS_ID, EVERYONE, read, correction)
    assert totals.at_probes == [total_kw * UNITS_PER_KW] * PROBES
    assert totals.bound_kw == 0


def test_a_share_of_the_mass_gives_the_total_by_its_ratio():
    columns = Columns.of(PROBES, GOSSIP, AGENTS)
    a_quarter = whole_mass(columns, 100 * UNITS_PER_KW) // 4
    totals = certify(columns, PASS_ID, EVERYONE, a_quarter, np.zeros_like(a_quarter))
    assert at_probes_kw(totals).tolist() == [100] * PROBES
    assert totals.bound_kw < 1e-5


@pytest.mark.parametrize("fanout", [TREE, GOSSIP])
def test_a_false_pass_has_a_chance_below_one_in_a_billion(fanout):
    """A real column's error over the canaries' is Student's t. A bracket rests on three real columns."""
    columns = Columns.of(PROBES, fanout, AGENTS)
    read = whole_mass(columns, 0)
    read[columns.first_canary : columns.checksum] += UNITS_PER_KW * np.resize([1, -1], columns.canaries)
    bound_for_1_kw = certify(columns, PASS_ID, EVERYONE, read, np.zeros_like(read)).bound_kw
    assert 3 * 2 * stats.t.sf(bound_for_1_kw, df=columns.canaries) < 1e-9


@examples
@given(seeds, st.integers(1, 40), st.sampled_from([0.0, 0.05]))
def test_the_bound_covers_the_error_however_early_gossip_is_stopped(seed, rounds, loss):
    run = finished(seed, rounds, fanout=GOSSIP, loss=loss)
    totals = run.certify()
    assert error_kw(run, totals) <= totals.bound_kw


@pytest.mark.parametrize("crashes", [[], [3, 11]])
def test_gossip_that_runs_to_its_end_is_certified(crashes):
    run = finished(fanout=GOSSIP, crashes=crashes)
    totals = run.certify()
    assert error_kw(run, totals) <= totals.bound_kw < balance_tolerance_kw(demand_kw=2.5 * AGENTS) / 2


@examples
@given(seeds, st.integers(1, 40), losses, some_agents)
def test_gossip_is_exact_however_early_it_is_stopped_if_every_device_is_read(seed, rounds, loss, crashes):
    run = finished(seed, rounds, crashes, fanout=GOSSIP, loss=loss)
    run.assert_exact(run.recovery)


@pytest.mark.parametrize("fanout", [TREE, GOSSIP])
def test_one_agent_with_a_wrong_seal_key_fails_the_certificate(fanout):
    run = finished(fanout=fanout)
    run.seals[3] = Seals(b"another key", b"").of(EVERYONE[3:4], range(run.columns.sealed))
    totals = run.certify()
    assert USELESS_KW < error_kw(run, totals) <= totals.bound_kw
    assert not run.passes_the_certificate(run.recovery)


@pytest.mark.parametrize("fact", [Fact.OPEN_SENT, Fact.OPEN_HEARD, Fact.MASKED_INPUT])
def test_a_running_sum_that_is_counted_twice_fails_the_certificate(fact):
    run = finished(fanout=GOSSIP, crashes=[3])
    edge = np.array([min(run.handed_in[fact])], np.int32)
    _, (rows,) = run.devices().answer(np.empty(0, np.int32), {fact: edge}, run.alive)
    run.recovery.hand_in(fact, edge, rows)
    totals = run.certify()
    assert USELESS_KW < error_kw(run, totals) <= totals.bound_kw
    assert not run.passes_the_certificate(run.recovery)


def test_the_certificate_proves_who_is_in_the_total():
    run = after_the_roll_call()
    run.crash([3])
    run.send_masked_inputs()
    run.open_rounds()
    run.recover()
    sums = run.unsealed_sums()
    assert certify(run.columns, PASS_ID, np.delete(EVERYONE, 3), *sums).bound_kw == 0
    assert is_exact(run.columns, PASS_ID, np.delete(EVERYONE, 3), sum(sums))
    for claimed in (EVERYONE, np.delete(EVERYONE, 4), np.delete(EVERYONE, [3, 4])):
        assert certify(run.columns, PASS_ID, claimed, *sums).bound_kw > USELESS_KW
        assert not is_exact(run.columns, PASS_ID, claimed, sum(sums))


def test_the_mass_of_another_pass_fails_the_certificate():
    run = finished()
    assert certify(run.columns, PASS_ID + 1, EVERYONE, *run.unsealed_sums()).bound_kw > USELESS_KW
    assert not is_exact(run.columns, PASS_ID + 1, EVERYONE, sum(run.unsealed_sums()))


def test_a_pass_in_which_nothing_was_read_fails_the_certificate():
    columns = Columns.of(PROBES, TREE, AGENTS)
    nothing = np.zeros(columns.open, np.int64)
    assert certify(columns, PASS_ID, EVERYONE, nothing, nothing).bound_kw > USELESS_KW
    assert not is_exact(columns, PASS_ID, EVERYONE, nothing)


@pytest.mark.parametrize("fanout", [TREE, GOSSIP])
def test_one_unit_too_many_in_any_column_fails_the_certificate(fanout):
    columns = Columns.of(PROBES, fanout, AGENTS)
    total = whole_mass(columns, 0)
    assert is_exact(columns, PASS_ID, EVERYONE, total)
    for one_unit in np.eye(columns.open, dtype=np.int64):
        assert not is_exact(columns, PASS_ID, EVERYONE, total + one_unit)
