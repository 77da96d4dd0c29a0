"""From the slow attacks' estimates to guesses, and from those to gains.

How far to trust an estimate is learnt on four fifths of the victims, whose truth the attacker is shown, and
applied to the other fifth, each in turn. The baseline learns likewise, from the ledger's estimate alone.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from scipy.ndimage import gaussian_filter
from scipy.special import ndtr

from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow import kinks
from hushgrid_testbed.attack.slow.regression import regress
from hushgrid_testbed.attack.slow.watch import Question, Sighting, Watch
from hushgrid_testbed.attack.statistics import SMALLEST_TARGET_KW, Prior, hits

TARGETS = ("consumption", "sensitivity", "sensitivity, whole run")
"""Net power at the price; its drop over the interval's opened prices, and over the run's committed ones."""
LEDGER, REGRESSION, KINKS, BOTH = "ledger alone", "regression", "kinks", "regression and kinks"
RESIDUAL, LOOKS = "regression with the residual", "regression with the looks"

_USES = {LEDGER: [0, 1], REGRESSION: [0, 1, 2, 3], KINKS: [0, 1, 4], BOTH: [0, 1, 2, 3, 4]}
"""Columns of `Cases.estimates`."""
_BRACKETS = [5, 6]
_IF_SEEN = {RESIDUAL: [7, 8], LOOKS: [9, 10]}
_SCORE_QUANTILES = ndtr(np.linspace(-2.4, 2.4, 13))
_BANDS = 25
_SMOOTHING = 0.5, 1.0  # scores, bands
_IMAGINED_CASES = 0.2  # in each band of each score, so that one real case does not count for too much
_FOLDS = 5
_QUESTIONS = 48


@dataclass(frozen=True, eq=False)
class Cases:
    """One target in one interval, for each victim whose target is large enough to count."""

    homes: Ints
    truth_kw: Floats
    estimates: Floats
    """By case: two from the ledger, two from the openings, one from kinks and two from the records' brackets.

    Then come two from the residuals and two from the looks, or zeros. All intervals share a scale."""
    prior: Prior
    left_out: Flags | None = None
    """By case: whether the interval's record left the home out."""

    def of_the_left_out(self) -> "Cases":
        own = self.left_out
        return Cases(self.homes[own], self.truth_kw[own], self.estimates[own], self.prior)


def is_judged(interval: int, intervals: int) -> bool:
    """Some dozens in a run of so many. In a week they fall at all times of day."""
    return interval % max(1, intervals // _QUESTIONS - 1) == 0


def cases_of(watch: Watch, fleet_number: int = 0) -> dict[str, list[Cases]]:
    """By target. Victims that were never in a total have nothing to lose, and are passed over."""
    found: dict[str, list[Cases]] = {target: [] for target in TARGETS}
    if not watch.questions:
        return found
    run = min(watch.prices.values()), max(watch.prices.values())
    questions = watch.questions.values()
    sample_kw = np.concatenate([_targets_kw(watch, each, run, watch.sample) for each in questions])
    truth_kw = np.concatenate([_targets_kw(watch, each, run, watch.victims) for each in questions])

    def by_regression(sightings: list[Sighting]) -> Floats:
        if not sightings:
            return np.zeros((2, *truth_kw.shape))
        return regress(sightings, int(watch.lookalikes.sum()), sample_kw)

    estimates_kw = (
        *by_regression(watch.ledger),
        *by_regression(watch.openings),
        np.array(list(_from_kinks(watch, run))),
        *by_regression(watch.brackets),
        *by_regression(watch.residuals),
        *by_regression(watch.looks),
    )
    left_out = [each.left_out for each in questions for _ in TARGETS]
    ever_present = np.any([curve.present for curve in watch.curves], axis=0)
    for row, (truth, sample) in enumerate(zip(truth_kw, sample_kw, strict=True)):
        homes = np.flatnonzero(ever_present & (np.abs(truth) > SMALLEST_TARGET_KW))
        prior = Prior(sample)
        estimates = np.arcsinh(np.column_stack([each[row, homes] for each in estimates_kw]) / prior.scale_kw)
        cases = Cases(homes + fleet_number * len(truth), truth[homes], estimates, prior, left_out[row][homes])
        found[TARGETS[row % len(TARGETS)]] += [cases] if len(homes) else []
    return found


def tally(cases: Sequence[Cases], *, whole_ledger: bool = False) -> dict[str, Tally]:
    """By attack, against the ledger alone; and that against the best constant guess.

    The `whole_ledger` adds each record's two totals, and the generators' bids, for attack and baseline alike.
    """
    shared = _BRACKETS if whole_ledger else []
    homes = np.concatenate([each.homes for each in cases])
    constant = np.concatenate([hits(each.prior.constant_kw, each.truth_kw) for each in cases])
    seen = {name: own for name, own in _IF_SEEN.items() if cases[0].estimates[:, own[0] : own[-1]].any()}
    uses = _USES | {name: _USES[REGRESSION] + own for name, own in seen.items()}
    found = {name: _hits(cases, homes, columns + shared) for name, columns in uses.items()}
    return {
        name: Tally.of(homes, hit, constant if name == LEDGER else found[LEDGER])
        for name, hit in found.items()
    }


def _targets_kw(watch: Watch, question: Question, run: tuple[float, float], homes: Flags) -> Floats:
    """By target and home."""
    prices = np.array([*question.committed[:2], question.lowest_opened, question.highest_opened, *run])
    low, high, *ends = watch.power_kw(question.bids, homes, prices)
    return np.array([question.committed.between(low, high), ends[0] - ends[1], ends[2] - ends[3]])


def _from_kinks(watch: Watch, run: tuple[float, float]) -> Iterator[Floats]:
    """Kinks don't show consumption, but a home that has more to give up draws more."""
    prices, falls = kinks.slopes(watch.curves, watch.grid)
    for question in watch.questions.values():
        yield kinks.drops_kw(prices, falls, question.committed.price_hi, np.inf)
        yield kinks.drops_kw(prices, falls, question.lowest_opened, question.highest_opened)
        yield kinks.drops_kw(prices, falls, *run)


def _hits(cases: Sequence[Cases], homes: Ints, columns: list[int]) -> Flags:
    terms = np.concatenate([each.estimates[:, columns] for each in cases])
    terms = np.column_stack([terms, np.ones(len(terms))])
    ranks = np.concatenate([each.prior.rank(each.truth_kw) for each in cases])
    question = np.repeat(np.arange(len(cases)), [len(each.homes) for each in cases])
    guess_kw = np.zeros(len(homes))
    for fold in range(_FOLDS):
        shown = homes % _FOLDS != fold
        predicted = terms @ np.linalg.lstsq(terms[shown], ranks[shown])[0]
        score = np.searchsorted(np.quantile(predicted, _SCORE_QUANTILES), predicted)
        likelihood = _likelihood(score[shown], ranks[shown], homes[shown] // _FOLDS % 2 == 0)
        guesses_kw = np.array([each.prior.guess_from_ranks(likelihood) for each in cases])
        guess_kw[~shown] = guesses_kw[question, score][~shown]
    return hits(guess_kw, np.concatenate([each.truth_kw for each in cases]))


def _likelihood(score: Ints, ranks: Floats, in_one_half: Flags) -> Floats:
    """Of each score, at each band of rank. It is believed as far as two halves of the homes agree on it."""
    one, other = (_excess(score[half], ranks[half]) for half in (in_one_half, ~in_one_half))
    mean = (one + other) / 2
    agreement = max(0.0, np.sum(one * other)) / (np.sum(mean**2) + 1e-12)
    likelihood: Floats = 1 + agreement * mean
    return likelihood


def _excess(score: Ints, ranks: Floats) -> Floats:
    """How much more often each score and band go together than by chance, as a share."""
    counts = np.zeros((len(_SCORE_QUANTILES) + 1, _BANDS))
    np.add.at(counts, (score, np.minimum(ranks * _BANDS, _BANDS - 1).astype(int)), 1)
    counts = gaussian_filter(counts, _SMOOTHING)
    by_chance = np.outer(counts.sum(axis=1), counts.sum(axis=0)) / max(1, len(score))
    excess: Floats = (counts - by_chance) / (by_chance + _IMAGINED_CASES)
    return excess
