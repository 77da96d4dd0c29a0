"""Exact linear algebra on masked inputs, secret running sums, open running sums and masses.

Each device keeps two balances. In the secret rounds, input = will - flows in + flows out. In the open rounds,
will + flows in - flows out = the mass it ends with. Every unknown is in two balances with opposite signs, so
it is an edge between them, and the sums that can be worked out are exactly those over connected components.

One unknown has no partner: the mass that a silent device died with. The weights show how much that was, and
the attacker takes it to be at the fleet's ratio. The canaries then say whether that was right.
"""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from hushgrid.consensus.recovery import Fact
from hushgrid.market.units import Flags, Floats, Index, Ints
from hushgrid_testbed.attack.statistics import Reading, Statistics
from hushgrid_testbed.attack.view import CANARY, TARGET, WEIGHT, WIDTH, View


@dataclass(frozen=True, eq=False)
class Groups:
    """By agent: the smallest group around it whose inputs the coalition can add up."""

    homes: Floats
    sum_kw: Floats
    error_kw: Floats


def group_sums(view: View) -> Groups:
    agents, edges = len(view.home), view.edges
    has_masked_input, masked_input = known_masked_inputs(view)
    secret_known, secret = known_secret_running_sums(view)
    open_known, sent, heard = _known_open_running_sums(view)
    first = masked_input + sum_by(edges.src, secret, agents) - sum_by(edges.dst, secret, agents)
    second = sum_by(edges.src, sent, agents) - sum_by(edges.dst, heard, agents) - masked_input
    holders, masses = view.told(Fact.MASS)
    second[holders] += masses
    second[:, WEIGHT] -= view.agents.present
    first -= view.seals_kw
    first[:, CANARY] -= view.canaries_kw
    first[view.inputs.agent, TARGET] -= view.inputs.values[:, TARGET]
    group = _components(view, ~has_masked_input, ~secret_known, ~open_known)
    sums = sum_by(group, np.concatenate([first, second]), 2 * agents)
    if view.gossip and masses[:, WEIGHT].sum() > 0:
        sums -= sums[:, WEIGHT, None] * masses.sum(axis=0) / masses[:, WEIGHT].sum()
    own = group[:agents]
    homes = np.bincount(own, view.home & ~view.member)[own].astype(np.float64)
    error_kw = np.where(view.agents.present & ~view.member, np.abs(sums[own, CANARY]).max(axis=1), np.inf)
    return Groups(homes, sums[own, TARGET], error_kw)


def from_groups(view: View, groups: Groups, statistics: Statistics) -> Reading:
    others = np.maximum(groups.homes - 1, 0)
    blur_kw = statistics.spread_kw * ~view.reached
    variance = (
        groups.error_kw[:, None] ** 2 + statistics.variance(others) + groups.homes[:, None] * blur_kw**2
    )
    return Reading(groups.sum_kw - others[:, None] * statistics.mean_kw, np.sqrt(variance))


def known_masked_inputs(view: View) -> tuple[Flags, Floats]:
    known, masked_input = np.zeros(len(view.home), np.bool_), np.zeros((len(view.home), WIDTH))
    edges, rows = view.told(Fact.MASKED_INPUT)
    for agents, values in (
        (view.edges.src[edges], rows),
        view.told(Fact.OWN_INPUT),
        (view.masked_inputs.src, view.masked_inputs.values),
    ):
        known[agents], masked_input[agents] = True, values
    return known, masked_input


def known_secret_running_sums(view: View) -> tuple[Flags, Floats]:
    """A void edge is known, to be zero."""
    shares, counted = view.secret_shares, view.edges.counted
    known, running_sum = ~counted, np.zeros((len(counted), WIDTH))
    rows = np.flatnonzero(counted[shares.edge])
    seen = shares.edge[rows], shares.values[rows]
    for edges, values in (seen, view.told(Fact.SECRET_SENT), view.told(Fact.SECRET_HEARD)):
        known[edges], running_sum[edges] = True, values
    return known, running_sum


def sum_by(key: Index | Ints, rows: np.ndarray, keys: int) -> Floats:
    ones = coo_array((np.ones(len(key)), (key, np.arange(len(key)))), shape=(keys, len(key)))
    sums: Floats = ones @ rows
    return sums


def _known_open_running_sums(view: View) -> tuple[Flags, Floats, Floats]:
    """What each edge's sender had sent and its receiver heard. One stands in for the other if need be."""
    edges, agents, shares = view.edges, view.agents, view.open_shares
    has_sent = agents.reported[edges.src] & (edges.open_sent < 0)
    has_heard = agents.reported[edges.dst] & (edges.open_heard < 0)
    sent, heard = np.zeros((2, len(edges.src), WIDTH))
    order = np.argsort(shares.round, kind="stable")
    arrived = order[~np.isnan(shares.received_at[order])]
    has_sent |= view.member[edges.src]
    has_heard |= view.member[edges.dst]
    sent[shares.edge[order]] = shares.values[order]
    heard[shares.edge[arrived]] = shares.values[arrived]
    heard[agents.reported[edges.dst] & (edges.open_heard < 0)] = 0
    for fact, known, running_sum in ((Fact.OPEN_SENT, has_sent, sent), (Fact.OPEN_HEARD, has_heard, heard)):
        about, rows = view.told(fact)
        known[about], running_sum[about] = True, rows
    unused = ~edges.counted if view.gossip else agents.route[edges.src] != edges.edge
    sent, heard = np.where(has_sent[:, None], sent, heard), np.where(has_heard[:, None], heard, sent)
    return has_sent | has_heard | unused, sent, heard


def _components(view: View, no_masked_input: Flags, secret: Flags, opened: Flags) -> Ints:
    """A label for each agent's secret balance, then for each one's open balance."""
    agents, edges, no_input = len(view.home), view.edges, np.flatnonzero(no_masked_input)
    one = np.concatenate([no_input, edges.src[secret], agents + edges.src[opened]])
    other = np.concatenate([agents + no_input, edges.dst[secret], agents + edges.dst[opened]])
    joins = coo_array((np.ones(len(one), np.bool_), (one, other)), shape=(2 * agents, 2 * agents))
    labels: Ints = connected_components(joins, directed=False)[1]
    return labels
