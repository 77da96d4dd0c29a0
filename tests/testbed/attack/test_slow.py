"""The slow attacks win where they should, and find nothing where there is nothing."""

import numpy as np
import pytest

from hushgrid.market.price_grid import price_grid
from hushgrid_testbed.attack import report
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.slow.regression import regress
from hushgrid_testbed.attack.slow.watch import Watch
from hushgrid_testbed.attack.statistics import Prior
from hushgrid_testbed.scenario.plain_sums import OpenedSet, PlainMarket, plain_fleet
from hushgrid_testbed.scenario.recipe import Recipe, sample_bids


@pytest.mark.slow
def test_the_attacks_gain_on_whole_ladders_and_on_looks_with_no_blur() -> None:
    outcomes = list(report.slow_control_outcomes(seed=1))
    assert [each.estimator for each in outcomes] == [judge.REGRESSION, judge.KINKS, judge.LOOKS]
    assert all(each.passed and each.hit_rate > each.baseline_hit_rate + 0.15 for each in outcomes)


def test_regression_reads_the_one_home_by_which_two_sets_differ() -> None:
    fleet, bids = plain_fleet(1100, 4), next(sample_bids(Recipe(1100, 4)))
    victims, price = np.arange(fleet.agents) < 100, price_grid(fleet.limits)[1300]
    watch = Watch(victims, fleet.homes & ~victims, fleet.limits)
    truth_kw, sample_kw = (
        watch.power_kw(bids, homes, np.array([price])) for homes in (victims, watch.sample)
    )
    largest = truth_kw.argmax()
    sets = victims, victims & (np.arange(fleet.agents) != largest)
    market = PlainMarket(fleet, bids)
    watch.add(0, [OpenedSet(each, {price: market.totals_kw(each)[1300]}) for each in sets], None, bids, False)
    estimate_kw = regress(watch.openings, 1000, sample_kw)[0, 0, largest] + sample_kw.mean()
    assert abs(estimate_kw / truth_kw.max() - 1) < 0.1


@pytest.mark.slow
def test_useless_estimates_neither_gain_nor_spoil_the_baseline() -> None:
    draw = np.random.default_rng(1)
    truth_kw, estimates = draw.lognormal(size=1000) + 0.1, draw.normal(size=(1000, 5))
    cases = [judge.Cases(np.arange(1000), truth_kw, estimates, Prior(truth_kw))] * 20
    assert all(abs(tally.gain) < 0.01 for tally in judge.tally(cases).values())


@pytest.mark.slow
def test_the_whole_ledger_takes_the_credit_only_for_what_it_shows() -> None:
    draw = np.random.default_rng(1)
    truth_kw, estimates = draw.lognormal(size=1000) + 0.1, draw.normal(size=(1000, 7))
    estimates[:, 2] = np.log(truth_kw)  # from the openings

    def gain() -> float:
        cases = [judge.Cases(np.arange(1000), truth_kw, estimates, Prior(truth_kw))]
        return judge.tally(cases, whole_ledger=True)[judge.REGRESSION].gain

    assert gain() > 0.3
    estimates[:, 5] = estimates[:, 2]  # and from the brackets
    assert abs(gain()) < 0.01


def test_a_gain_fails_only_a_fleet_that_is_promised_otherwise() -> None:
    gains = {judge.REGRESSION: Tally.of(np.arange(100), np.ones(100, bool), np.zeros(100, bool))}

    def passed(homes: int) -> list[bool]:
        return [
            each.passed for each in report.slow_outcomes({"consumption": gains, "sensitivity": gains}, homes)
        ]

    assert [passed(homes) for homes in (199, 200, 50_000)] == [[True, True], [False, True], [False, False]]
