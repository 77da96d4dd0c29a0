"""Differences between the fleet's totals: across passes and retries, and across intervals.

The operator learns each settled pass's total at every probe. Two totals differ by the homes that are in one
and not the other. The ladders need not share a probe, since a fleet's curve is smooth enough to interpolate.
The ledger's `homes_kw` allows a blunter form of the same attack, and that one belongs to the baseline.
"""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.certificate import certify
from hushgrid.consensus.masks import scouting_spread_kw
from hushgrid.consensus.recovery import Fact
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Ints
from hushgrid_testbed.attack.statistics import Reading, Statistics
from hushgrid_testbed.attack.view import TO_TARGETS
from hushgrid_testbed.transcripts.tables import Transcript

_NEAREST_PROBES = 5
_FEWEST_TO_FIT = 8
_CERTIFIED_KW = 1e4


@dataclass(frozen=True, eq=False)
class Total:
    """Over the homes whose inputs the coalition does not know."""

    homes: Flags
    prices: Floats
    power_kw: Floats
    noise_kw: float


@dataclass(frozen=True, eq=False)
class Day:
    """What is kept of one interval for the comparison with its neighbours."""

    total: Total | None
    prices: Floats
    statistics: Statistics


def recovered_total(transcript: Transcript, known: Flags) -> Total | None:
    """The total as the operator works it out, less the inputs of the agents `known` to the coalition."""
    agents, announce, inputs = transcript.agents, transcript.announce, transcript.inputs
    if (sums := _settle(transcript)) is None:
        return None
    participants, read, correction = sums
    totals = certify(transcript.columns, announce.pass_id, agents.agent[participants], read, correction)
    if totals.bound_kw > _CERTIFIED_KW:
        return None
    own = (known & participants)[inputs.agent]
    participants[inputs.agent[own]] = False
    own_kw = inputs.values[own, : len(announce.probes)].sum(axis=0) / UNITS_PER_KW
    noise_kw = 0.0 if announce.exact else scouting_spread_kw(int(participants.sum()))
    return Total(participants, np.array(announce.probes), totals.at_probes_kw - own_kw, noise_kw)


def between_passes(totals: Sequence[Total], prices: Floats, statistics: Statistics, agents: int) -> Reading:
    best = Reading.blank(agents)
    for one, other in itertools.permutations(totals, 2):
        gone, come = one.homes & ~other.homes, other.homes & ~one.homes
        if gone.any():
            value_kw, error_kw = _difference(one, other, prices, statistics)
            value_kw -= (gone.sum() - come.sum() - 1) * statistics.mean_kw
            variance = error_kw**2 + statistics.variance(np.array(gone.sum() + come.sum() - 1.0))
            error_kw = np.where(gone[:, None], np.sqrt(variance), np.inf)
            best = best.or_better(Reading(np.tile(value_kw, (agents, 1)), error_kw))
    return best


def between_intervals(days: Sequence[Day], at: int, agents: int) -> Reading:
    """A home that is left out of one interval is the difference from the intervals on either side."""
    today, statistics = days[at].total, days[at].statistics
    beside = [total for day in (*days[max(0, at - 1) : at], *days[at + 1 : at + 2]) if (total := day.total)]
    if today is None or not beside:
        return Reading.blank(agents)
    values_kw, errors_kw, strangers = [], [], 0
    for other in beside:
        gone, come = (other.homes & ~today.homes).sum(), (today.homes & ~other.homes).sum()
        value_kw, error_kw = _difference(other, today, days[at].prices, statistics)
        values_kw.append(value_kw - (gone - come - 1) * statistics.mean_kw)
        errors_kw.append(error_kw)
        strangers += max(0, gone + come - 1)
    variance = (
        np.mean(errors_kw, axis=0) ** 2 + statistics.variance(np.array(1.0 * strangers)) / len(beside) ** 2
    )
    variance += today.homes.sum() * statistics.change_kw**2 / len(beside)
    variance += (today.homes.sum() * statistics.trend_kw / len(beside) ** 2) ** 2  # most cancels, if two
    missing = ~today.homes & np.all([other.homes for other in beside], axis=0)
    value_kw = np.tile(np.mean(values_kw, axis=0), (agents, 1))
    return Reading(value_kw, np.where(missing[:, None], np.sqrt(variance), np.inf))


def from_the_ledger(days: Sequence[Day]) -> list[Day]:
    """`days` have one price each, the committed one. Draw a line through each, with the slope that fits.

    The fleet's statistics are used only to say how far off that line may be.
    """
    points = np.array([(day.total.prices[0], day.total.power_kw[0]) for day in days if day.total])
    moves, changes = np.diff(points.reshape(-1, 2), axis=0).T
    slope = 0.0
    if np.count_nonzero(moves) >= _FEWEST_TO_FIT:
        slope = min(0.0, float(np.median(changes[moves != 0] / moves[moves != 0])))
    lines = []
    for at, day in enumerate(days):
        if total := day.total:
            typical = (
                -total.homes.sum() * day.statistics.mean_kw[1] / max(day.prices[2] - day.prices[1], 0.01)
            )
            moved = max(abs(other.prices[0] - day.prices[0]) for other in days[max(0, at - 1) : at + 2])
            misfit_kw = moved * max(abs(typical - slope), abs(typical) / 2)
            prices = total.prices[0] + np.linspace(-1, 1, 41) * (abs(total.prices[0]) + 10)
            total = Total(total.homes, prices, total.power_kw + slope * (prices - total.prices), misfit_kw)
        lines.append(Day(total, day.prices, day.statistics))
    return lines


def _difference(one: Total, other: Total, prices: Floats, statistics: Statistics) -> tuple[Floats, Floats]:
    """One less the other, by target, and its error. It is taken at the probes of the coarser ladder."""
    coarse, fine = sorted((one, other), key=lambda total: -float(np.ptp(total.prices)) / len(total.prices))
    at = coarse.prices[(coarse.prices > fine.prices[0] - 1e-6) & (coarse.prices < fine.prices[-1] + 1e-6)]
    if not len(at):
        return np.zeros(3), np.full(3, np.inf)
    gap_kw = np.interp(at, one.prices, one.power_kw) - np.interp(at, other.prices, other.power_kw)
    # The median passes over the probes next to a step, where interpolation fails.
    near_kw = gap_kw[np.argsort(np.abs(at - prices[:, None]), axis=1)[:, :_NEAREST_PROBES]]
    middle_kw = np.median(near_kw, axis=1)
    scatter_kw = np.median(np.abs(near_kw - middle_kw[:, None]), axis=1)
    beyond = (prices < at[0] - 0.02 * abs(at[0])) | (prices > at[-1] + 0.02 * abs(at[-1]))
    noise_kw = np.hypot(one.noise_kw, other.noise_kw) * np.array([1, 0.5, 0.5])
    variance = scatter_kw**2 @ TO_TARGETS**2 + (beyond @ TO_TARGETS**2 > 0) * statistics.spread_kw**2
    return middle_kw @ TO_TARGETS, np.sqrt(variance + noise_kw**2)


def _settle(transcript: Transcript) -> tuple[Flags, Ints, Ints] | None:
    """The participants, the readers' mass and the correction, from what reached the coordinator."""
    agents, edges, told = transcript.agents, transcript.edges, transcript.replies
    fact = np.where(told.received, told.fact, -1)
    if not (fact == Fact.MASS).any():
        return None
    edge = np.where(told.fact == Fact.MASS, 0, told.about)
    src, dst = (end[edge] if len(end) else edge for end in (edges.src, edges.dst))
    has_input = np.zeros_like(agents.present)
    has_input[src[fact == Fact.MASKED_INPUT]] = True
    evicted = agents.evicted | (agents.present & ~agents.reported & ~has_input)
    live = agents.reported & ~has_input & ~evicted
    masked_inputs = np.flatnonzero((fact == Fact.MASKED_INPUT) & ~evicted[src])
    masked_inputs = masked_inputs[np.unique(src[masked_inputs], return_index=True)[1]]
    sign = np.zeros(len(fact), np.int64)
    sign[masked_inputs] = 1
    sign[((fact == Fact.OPEN_SENT) & live[src]) | ((fact == Fact.SECRET_SENT) & ~evicted[src])] = 1
    sign[((fact == Fact.OPEN_HEARD) & live[dst]) | ((fact == Fact.SECRET_HEARD) & ~evicted[dst])] = -1
    correction = sign @ told.values
    correction[-1] += len(masked_inputs) * transcript.columns.weight_unit
    return (
        agents.present & ~evicted,
        told.values[(fact == Fact.MASS) & live[told.holder]].sum(axis=0),
        correction,
    )
