"""The studies behind the journal still run, and still find what it says."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.alternatives import two_scalar_leak as leak
from benchmarks.alternatives.two_scalar import Method
from benchmarks.alternatives.two_scalar_study import HOSTS, Market, by_two_scalar
from benchmarks.privacy.masking import certified_after, tolerance_kw
from benchmarks.transport.lock_step import Case, LockStep, optimum_of
from hushgrid.consensus.open_rounds import gossip_rounds
from hushgrid_testbed.faults.injection import Faults

MARKET = Market(homes=240, seed=0)
MASKED = Method(0.7, 1.1 * optimum_of(MARKET.build()[1]).middle, rounds=400, mask_kw=1000.0)


def test_the_two_scalar_method_clears_until_messages_are_lost() -> None:
    assert by_two_scalar(MARKET, MASKED, Faults()).rounds < MASKED.rounds
    assert by_two_scalar(MARKET, MASKED, Faults(loss=0.01), one_host=True).balance_error > 10
    repaired = replace(MASKED, repaired=True)
    assert by_two_scalar(MARKET, repaired, Faults(loss=0.01), one_host=True).rounds < MASKED.rounds


def test_summed_flows_read_the_two_scalar_method_but_not_hushgrid() -> None:
    fleet, bids = MARKET.build()

    def hit_rates(heard: leak.Transcript) -> list[float]:
        estimates = dict(leak.attacks(heard, np.random.default_rng(0)))
        return [leak.hit_rates(estimates[name], leak.victims_kw(fleet, bids))[0] for name in leak.SURROUNDING]

    assert min(hit_rates(leak.overhear_two_scalar(fleet, bids, MASKED))) > 0.95
    all_but_one, every_neighbour = hit_rates(leak.overhear_hushgrid(Case(MARKET.homes, HOSTS), bids))
    assert all_but_one < 0.05
    assert every_neighbour > 0.95


@pytest.mark.parametrize("fanout", range(1, 7))
def test_gossip_is_given_enough_rounds_with_a_stalled_host_and_loss(fanout: int) -> None:
    needed = certified_after(Case(940, 12, fanout, loss=0.01, stalled_hosts=1))
    assert needed <= gossip_rounds(fanout) <= 1.25 * needed


@pytest.mark.parametrize("fanout", [1, 2, 4])
def test_gossip_leaves_nearly_every_device_able_to_certify_its_own_totals(fanout: int) -> None:
    run = LockStep(Case(940, 12, fanout, loss=0.02, stalled_hosts=1))
    for round_number in range(gossip_rounds(fanout)):
        if round_number < 20:
            run.crash([round_number * 41])
        run.step()
    assert np.mean(run.own_bounds_kw() <= tolerance_kw(run)) >= 0.99
