"""Exchange two homes' bids, or don't, and let a classifier say which from the attacker's transcript.

Each trial pairs a home from the hungrier half of the fleet with one from the other half. The attacker has all
the neighbours of both but one each. The classifier is naive Bayes on binned features, so it finds any change
in a feature's distribution, and not only in its mean.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.stats import rankdata

from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.attack import flows, running_sums
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, TARGETED, Circle, Neighbourhoods
from hushgrid_testbed.attack.exposures import Exposure, exposures
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.statistics import Statistics
from hushgrid_testbed.attack.victims import Played, true_targets
from hushgrid_testbed.attack.view import View, everyones_view, target_prices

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
    fleet, bids, draw = rehearsal.fleet(seed), rehearsal.bids(seed), np.random.default_rng([seed, 10])
    hunger_kw = np.bincount(bids[0].agent, bids[0].p_max_kw + bids[0].p_min_kw, fleet.agents)
    order, pairs = np.argsort(hunger_kw[: rehearsal.homes]), rehearsal.homes // 2
    partner, hungry = np.arange(fleet.agents), draw.permutation(order[-pairs:])
    partner[hungry], partner[order[:pairs]] = order[:pairs], hungry
    swapped = np.zeros((len(bids), fleet.agents), np.bool_)
    swapped[:, hungry] = swapped[:, partner[hungry]] = draw.random((len(bids), pairs)) < 0.5
    bids = [
        replace(each, agent=np.where(swaps[each.agent], partner[each.agent], each.agent).astype(np.int32))
        for each, swaps in zip(bids, swapped, strict=True)
    ]
    return Trials.join(
        [
            _trials(played, fleet.homes, draw.permutation(hungry), partner, swaps, rehearsal.effort.unions)
            for played, swaps in zip(rehearsal.play(fleet, bids, seed), swapped, strict=True)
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

    prices = target_prices(played.record["price"], played.decisive)
    statistics = Statistics(true_targets(played.bids, prices, len(home))[home])
    view = everyones_view(played.decisive, home, prices)
    graph, parts = Neighbourhoods(played.decisive, 0), []
    for member, homes in replace(single, circle=around_both).unions(graph, hungry, unions):
        rows, exposed = _features(view.narrowed_to(member), statistics)
        homes = homes[~exposed[homes] & ~exposed[partner[homes]]]
        parts.append(Trials(np.hstack([rows[homes], rows[homes] - rows[partner[homes]]]), swapped[homes]))
    return Trials.join(parts)


def _features(view: View, statistics: Statistics) -> tuple[Floats, Flags]:
    groups = running_sums.group_sums(view)
    estimators = flows.first_message, flows.summed_flows, flows.best_linear
    values_kw = [groups.sum_kw, *(estimate(view, statistics).value_kw for estimate in estimators)]
    return np.hstack(values_kw), exposures(view, groups) != Exposure.NONE
