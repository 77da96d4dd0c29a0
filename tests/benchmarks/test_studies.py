"""The studies behind the journal still run, and still find what it says."""

from dataclasses import replace

import numpy as np

from benchmarks.alternatives import two_scalar_leak as leak
from benchmarks.alternatives.two_scalar import Method, optimum_of
from benchmarks.alternatives.two_scalar_study import Market, by_two_scalar
from hushgrid_testbed.faults.injection import Faults

MARKET = Market(homes=240, seed=0)
MASKED = Method(0.7, 1.1 * optimum_of(MARKET.build()[1]).middle, rounds=400, mask_kw=1000.0)


def test_the_two_scalar_method_clears_until_messages_are_lost() -> None:
    assert by_two_scalar(MARKET, MASKED, Faults()).rounds < MASKED.rounds
    assert by_two_scalar(MARKET, MASKED, Faults(loss=0.01)).balance_error > 10
    repaired = replace(MASKED, repaired=True)
    assert by_two_scalar(MARKET, repaired, Faults(loss=0.01)).rounds < MASKED.rounds


def test_summed_flows_read_the_two_scalar_method_but_not_hushgrid() -> None:
    fleet, bids = MARKET.build()

    def hit_rates(heard: leak.Transcript) -> list[float]:
        estimates = dict(leak.attacks(heard, np.random.default_rng(0)))
        return [leak.hit_rates(estimates[name], leak.victims_kw(fleet, bids))[0] for name in leak.SURROUNDING]

    assert min(hit_rates(leak.overhear_two_scalar(fleet, bids, MASKED))) > 0.95
    all_but_one, every_neighbour = hit_rates(leak.overhear_hushgrid(fleet, bids))
    assert all_but_one < 0.05
    assert every_neighbour > 0.95
