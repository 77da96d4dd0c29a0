"""Exchange two homes' bids, or don't, and let a classifier say which from the attacker's transcript.

Each trial pairs a home from the hungrier half of the fleet with one from the other half. The attacker has all
the neighbours of both but one each. The classifier is naive Bayes on binned features, so it finds any change
in a feature's distribution, and not only in its mean.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.stats import rankdata

from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, TARGETED, Circle, Neighbourhoods
from hushgrid_testbed.attack.exposures import Exposure
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.trial import Interval
from hushgrid_testbed.attack.victims import Played

ALLOWED_AUC = 0.52

_BINS = 16


@dataclass(frozen=True, eq=False)
class Trials:
    features: Floats
    swapped: Flags

    @classmethod
    def join(cls, parts: "list[Trials]") -> "Trials":
        return cls(np.concatenate([p.features for p in parts]), np.concatenate([p.swapped for p in parts]))


def swap_trials(rehearsal: Rehearsal, seed: int) -> Trials:
    """Pairs with a home in one of the known exposures are left out."""
    agents, bids, draw = len(rehearsal.home), rehearsal.bids(seed), np.random.default_rng([seed, 10])
    hunger_kw = np.bincount(bids[0].agent, bids[0].p_max_kw + bids[0].p_min_kw, agents)
    order, pairs = np.argsort(hunger_kw[: rehearsal.homes]), rehearsal.homes // 2
    partner, hungry = np.arange(agents), draw.permutation(order[-pairs:])
    partner[hungry], partner[order[:pairs]] = order[:pairs], hungry
    swapped = np.zeros((len(bids), agents), np.bool_)
    swapped[:, hungry] = swapped[:, partner[hungry]] = draw.random((len(bids), pairs)) < 0.5
    bids = [
        replace(each, agent=np.where(swaps[each.agent], partner[each.agent], each.agent).astype(np.int32))
        for each, swaps in zip(bids, swapped, strict=True)
    ]
    return Trials.join(
        [
            _trials(played, rehearsal.home, draw.permutation(hungry), partner, swaps, rehearsal.effort.unions)
            for played, swaps in zip(rehearsal.play(bids, seed), swapped, strict=True)
        ]
    )


def held_out_auc(training: Trials, held_out: Trials) -> float:
    score = np.zeros(len(held_out.swapped))
    for seen, unseen in zip(training.features.T, held_out.features.T, strict=True):
        limits = np.quantile(seen, np.linspace(0, 1, _BINS + 1)[1:-1])
        bins = np.searchsorted(limits, seen)
        yes, no = (np.bincount(bins[training.swapped == side], minlength=_BINS) + 1 for side in (True, False))
        score += np.log(yes / no)[np.searchsorted(limits, unseen)]
    swaps, others = held_out.swapped.sum(), (~held_out.swapped).sum()
    return float((rankdata(score)[held_out.swapped].sum() - swaps * (swaps + 1) / 2) / (swaps * others))


def _trials(played: Played, home: Flags, hungry: Ints, partner: Ints, swapped: Flags, unions: int) -> Trials:
    single = TARGETED[ALL_BUT_ONE]

    def around_both(graph: Neighbourhoods, victim: int) -> Circle:
        (one, spared), (other, also_spared) = (single.circle(graph, v) for v in (victim, partner[victim]))
        return (one | other) - spared - also_spared, spared | also_spared

    interval, parts = Interval(played, home), []
    graph = Neighbourhoods(played.decisive, 0)
    for coalition, homes in replace(single, circle=around_both).unions(graph, hungry, unions):
        readings, exposure = interval.read_by(coalition)
        rows = np.hstack([reading.value_kw for reading in readings.values()])
        homes = homes[np.maximum(exposure[homes], exposure[partner[homes]]) == Exposure.NONE]
        parts.append(Trials(np.hstack([rows[homes], rows[homes] - rows[partner[homes]]]), swapped[homes]))
    return Trials.join(parts)
