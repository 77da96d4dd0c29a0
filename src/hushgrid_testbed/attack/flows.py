"""Estimators that work on the secret rounds' messages. Each gives a reading for every agent at once."""

import numpy as np

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid_testbed.attack.running_sums import known_masked_inputs, known_secret_running_sums, sum_by
from hushgrid_testbed.attack.statistics import Reading, Statistics
from hushgrid_testbed.attack.view import CANARY, EXACT_KW, TARGET, View

_HOPS = 3
_UNKNOWN = 1e20  # kW squared: above any mask's variance


def first_message(view: View, statistics: Statistics) -> Reading:
    """The earliest message that was seen of a device is a known share of its input, plus masks."""
    shares = view.secret_shares
    earliest = np.full(len(view.home), SECRET_ROUNDS)
    np.minimum.at(earliest, shares.src, shares.round)
    return _scaled_up(view, statistics, shares.round == earliest[shares.src])


def summed_flows(view: View, statistics: Statistics) -> Reading:
    """The sum of a device's messages over the rounds, in which noise that is zero-sum over time cancels."""
    return _scaled_up(view, statistics, np.ones(len(view.secret_shares.edge), np.bool_))


def best_linear(view: View, statistics: Statistics) -> Reading:
    """A masked input is the input plus the flows on its edges. Predict the unseen flows as best we can.

    An unseen flow is predicted first from what its sender put on other edges, and then from the masked inputs
    at its far end and beyond, by Gaussian belief propagation. That is the least-squares estimator on a
    neighbourhood without short cycles, and it also gives its variance.
    """
    edges, agents = view.edges, len(view.home)
    has_masked_input, masked_input = known_masked_inputs(view)
    known, running_sum = known_secret_running_sums(view)
    hidden = np.flatnonzero(~known)
    outflow = sum_by(edges.src, running_sum, agents) - sum_by(edges.dst, running_sum, agents)
    net_kw = (masked_input + outflow - view.seals_kw)[:, TARGET]
    prior_kw, prior_variance = _from_siblings(view, hidden)
    # Each hidden edge appears twice: as it leaves its sender, and as it enters its receiver.
    end = np.concatenate([edges.src[hidden], edges.dst[hidden]])
    prior_kw, prior_variance = np.concatenate([prior_kw, -prior_kw]), np.tile(prior_variance, 2)
    flow_kw, variance, own_variance = prior_kw, prior_variance, float(statistics.spread_kw[0]) ** 2 + 1e-6
    for _ in range(_HOPS - 1):
        rest_kw = (net_kw - statistics.mean_kw + sum_by(end, flow_kw, agents))[end] - flow_kw
        rest_variance = np.maximum(np.bincount(end, variance, agents)[end] - variance, 0) + own_variance
        rest_variance[~has_masked_input[end]] = np.inf
        trust = prior_variance / (prior_variance + np.roll(rest_variance, len(hidden)))
        flow_kw = prior_kw + trust[:, None] * (np.roll(rest_kw, len(hidden), axis=0) - prior_kw)
        variance = (1 - trust) * prior_variance
    error_kw = np.where(has_masked_input, np.sqrt(np.bincount(end, variance, agents)), np.inf)
    return blurred(view, statistics, net_kw + sum_by(end, flow_kw, agents), error_kw)


def blurred(view: View, statistics: Statistics, value_kw: Floats, error_kw: Floats) -> Reading:
    """From a reading of a pass's input to one of the targets."""
    return Reading(value_kw, np.hypot(error_kw[:, None], statistics.spread_kw * ~view.reached))


def _scaled_up(view: View, statistics: Statistics, chosen: Flags) -> Reading:
    shares, agents = view.secret_shares, len(view.home)
    rows = np.flatnonzero(chosen)
    rows = rows[np.unique(shares.edge[rows], return_index=True)[1]]
    sender = shares.src[rows]
    seen = np.bincount(sender, minlength=agents)
    share = np.bincount(sender, _shares_sent(view)[sender, shares.round[rows]], agents).astype(np.float64)
    share[seen == 0] = 1
    input_kw = sum_by(sender, shares.values[rows], agents) / share[:, None]
    input_kw -= view.seals_kw
    miss_kw = np.abs(input_kw[:, CANARY] - view.canaries_kw).max(axis=1)
    scale = np.sqrt(np.maximum(seen, 1)) / share  # of the error, for masks of one size
    usual_kw = np.median((miss_kw / scale)[seen > 0]) if seen.any() else np.inf
    error_kw = np.maximum(miss_kw / 3, usual_kw * scale)
    error_kw = np.where(seen > 0, np.where(miss_kw < EXACT_KW, 0.0, error_kw), np.inf)
    return blurred(view, statistics, input_kw[:, TARGET], error_kw)


def _shares_sent(view: View) -> Floats:
    """By agent and round: how much of its own input is in each of the round's messages."""
    degrees = np.zeros((len(view.home), SECRET_ROUNDS))
    np.add.at(degrees, (view.edges.src, view.edges.secret_round), 1)
    shares: Floats = np.cumprod(1 / (degrees + 1), axis=1, dtype=np.float64)
    return shares


def _from_siblings(view: View, hidden: Ints) -> tuple[Floats, Floats]:
    """The mean and variance of unseen running sums, given how alike one round's edges of a sender are."""
    shares, edges, agents = view.secret_shares, view.edges, len(view.home)
    mean_kw, variance = np.zeros((len(hidden), 3)), np.full(len(hidden), _UNKNOWN)
    for round_number in np.unique(edges.secret_round[hidden]).tolist():
        rows = np.flatnonzero(shares.round == round_number)
        rows = rows[np.unique(shares.edge[rows], return_index=True)[1]]
        sender, seals_kw = shares.src[rows], view.seals_kw * _shares_sent(view)[:, round_number, None]
        totals = (shares.values[rows] - seals_kw[sender])[:, TARGET]
        if not (pairs := _pairs(sender)).size:
            continue
        whole = np.mean(totals[:, 0] ** 2) + 1e-12
        own = np.mean((totals[pairs[0], 0] - totals[pairs[1], 0]) ** 2) / 2
        here = np.flatnonzero(edges.secret_round[hidden] == round_number)
        siblings = np.bincount(sender, minlength=agents)[edges.src[hidden[here]]]
        # One sender's edges can't all be more than so unlike each other.
        common = np.maximum(whole - own, -whole / (siblings + 0.1))
        slope = common / np.where(siblings > 0, whole + (siblings - 1) * common, np.inf)
        mean_kw[here] = slope[:, None] * sum_by(sender, totals, agents)[edges.src[hidden[here]]]
        mean_kw[here] += seals_kw[edges.src[hidden[here]], TARGET]
        variance[here] = np.maximum(whole - siblings * slope * common, 0)
    return mean_kw, variance


def _pairs(sender: Index) -> Ints:
    """Pairs of rows with one sender."""
    order = np.argsort(sender, kind="stable")
    same = np.flatnonzero(sender[order[1:]] == sender[order[:-1]])
    return np.stack([order[same], order[same + 1]])
