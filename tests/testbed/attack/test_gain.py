import numpy as np

from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.statistics import Prior, hits


def tally(homes: int, each: int, won: float, lost: float, seed: int = 0) -> Tally:
    """A home's luck is the same in all its cases."""
    luck = np.repeat(np.random.default_rng(seed).random(homes), each)
    return Tally.of(np.repeat(np.arange(homes), each), luck < won, luck > 1 - lost)


def test_the_bound_covers_the_true_gain_95_times_in_100_however_cases_cluster() -> None:
    for each in (1, 20):
        covered = np.mean([tally(2000, each, 0.12, 0.10, seed).upper_bound >= 0.02 for seed in range(400)])
        assert 0.92 <= covered <= 0.98


def test_few_victims_decide_nothing_unless_they_are_all_read() -> None:
    assert tally(100, 288, 0, 0).verdict == "undecided"
    assert tally(400, 1, 0, 0).verdict == "holds"
    assert tally(30, 1, 1, 0).verdict == "gains"
    assert tally(10_000, 1, 0.015, 0).verdict == "gains"


def test_fleets_add_up() -> None:
    assert tally(50, 3, 1, 0) + tally(70, 3, 1, 0) == tally(120, 3, 1, 0)


def test_no_constant_beats_the_baseline_and_a_rough_reading_does() -> None:
    draw = np.random.default_rng(1)
    truth_kw = draw.lognormal(0, 0.9, 4000) + 0.1
    prior, reading_kw = Prior(truth_kw), truth_kw + draw.normal(0, 1, len(truth_kw))
    baseline = hits(prior.guess(reading_kw, np.full(len(truth_kw), np.inf)), truth_kw).mean()
    assert baseline > hits(np.linspace(0.1, 5, 200)[:, None], truth_kw).mean(axis=1).max() - 0.005
    assert hits(prior.guess(reading_kw, np.ones(len(truth_kw))), truth_kw).mean() > baseline + 0.1
