"""What a coalition saw of one pass. Each includes the operator, and knows the generators' bids.

    row = input + seal + masks heard - masks sent

Every message of a pass is a sum of such rows, or a mask. So all that a coalition knows is some sums of
inputs, each under the masks and seals that it can't take off. Rows are cut down at once to five prices.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from hushgrid.consensus.gossip import WEIGHT_A_HOST
from hushgrid.consensus.ratio import Mass
from hushgrid.market.units import Flags, Floats, Ints
from hushgrid.proof import UNITS_PER_KW
from hushgrid_testbed.transcripts.decoding import masked_rows
from hushgrid_testbed.transcripts.tables import OPERATOR, Share, Transcript

TARGETS = ("consumption", "sensitivity", "sensitivity, whole ladder")
"""Net power at the price, and its drop from half the price to twice, and over the whole ladder."""
TO_TARGETS = np.array([[1, 0, 0], [0, 1, 0], [0, -1, 0], [0, 0, 1], [0, 0, -1]], np.float64)
"""From power at the five `target_prices` to the targets."""
NO_SUM = -1

_LIMBS_KW = np.array([2.0**32, 2.0**64]) / UNITS_PER_KW
"""A cell is held as its bits 32 to 63, and those above. Then masks cancel exactly in 64-bit sums."""


class Coalition(NamedTuple):
    hosts: Flags
    has_the_auditor: bool = True


@dataclass(frozen=True, eq=False)
class Sums:
    """Sums of honest homes' inputs."""

    of_agent: Ints
    """By plan and agent: the sum that has it, or `NO_SUM`."""
    homes: Ints
    value_kw: Floats
    """By sum and target."""
    noise_kw: Floats
    """The standard deviation of the masks and seals that are still on each."""


@dataclass(frozen=True, eq=False)
class View:
    rows: Sums
    """The smallest sums of rows that follow from the branches that it saw."""
    groups: Sums
    """The smallest sums of those in which all masks cancel."""
    shares: Sums
    """The rows that follow from the first round of gossip."""
    reached: Flags
    """By target: whether this ladder has its prices."""


def target_prices(price: float, transcript: Transcript) -> Floats:
    """Returns the nearest that the transcript has."""
    probes = np.array(transcript.kept_probes)
    wanted = np.array([price, price - abs(price) / 2, price + abs(price), probes[0], probes[-1]])
    return probes[nearest(probes, wanted)]


def nearest(probes: Floats, prices: Floats) -> Ints:
    places: Ints = np.abs(probes[:, None] - prices).argmin(axis=0)
    return places


class Overheard:
    """Every message of one pass. Only the referee holds this. A *node* is a host in one plan."""

    def __init__(self, transcript: Transcript, prices: Floats) -> None:
        probes, edges = np.array(transcript.kept_probes), transcript.edges
        self._columns = nearest(probes, prices)
        self._reached = (probes[self._columns] != prices) @ np.abs(TO_TARGETS) == 0
        rows = masked_rows(transcript.branches)
        ends = [(edge.plan, host) for edge in edges for host in (edge.src, edge.dst)]
        node = {name: number for number, name in enumerate(dict.fromkeys([*rows, *ends]))}
        self._host = _ints([host for _, host in node])
        self._src, self._dst = _ints([node[end] for end in ends]).reshape(-1, 2).T
        self._masks = self._limbs([edge.mask for edge in edges])
        self._rows = _add_up(
            self._limbs([row.data for row in rows.values()]), np.arange(len(rows)), len(node)
        )

        members = [each for each in transcript.inputs if not each.generator]
        nodes = _ints([node[each.plan, each.host] for each in members])
        seals = self._limbs([each.seal for each in members])
        self._seals = _add_up(seals, nodes, len(node))
        self._homes = _add_up(_ints([len(each.agents) for each in members]), nodes, len(node))
        self._mask_variance = _variance(self._masks)
        self._seal_variance = _variance(seals)
        plans_joined = np.zeros(len(transcript.agents), np.int64)
        self._node_of = np.full((np.bincount(self._host[nodes]).max(initial=1), len(plans_joined)), NO_SUM)
        for member, number in zip(members, nodes, strict=True):
            self._node_of[plans_joined[member.agents], member.agents] = number
            plans_joined[member.agents] += 1

        branches = sorted(transcript.branches, key=lambda each: len(each.hosts))
        self._branches = _ints(
            [
                (number, each.src, each.dst, node[each.plan, host])
                for number, each in enumerate(branches)
                for host in each.hosts
            ]
        ).reshape(-1, 4)
        """A line for each node in each branch. The smallest branches come first."""
        self._shares = {
            (node[share.plan, share.src], share.dst): cell
            for share, row in _rows_in_gossip(transcript.shares)
            for price, cell in zip(share.prices, row, strict=False)
            if price == prices[0]
        }

    def seen_by(self, coalition: Coalition, shown: Flags) -> View:
        """`shown` says of each edge whether the coalition has been shown its key or its seed."""
        colludes, nodes = coalition.hosts[self._host], len(self._host)
        known = shown | colludes[self._src] | colludes[self._dst]
        src, dst = self._src[~known], self._dst[~known]
        taken_off = self._seals * coalition.has_the_auditor
        taken_off += _add_up(self._masks[known], self._dst[known], nodes)
        taken_off -= _add_up(self._masks[known], self._src[known], nodes)

        def sums(label: Ints, rows: Ints) -> Sums:
            label = np.where(colludes, NO_SUM, label)
            has, count = label != NO_SUM, int(label.max(initial=0)) + 1
            ends = label[np.concatenate([src, dst])][np.tile(label[src] != label[dst], 2)]
            variance = self._mask_variance * np.bincount(ends[ends != NO_SUM], minlength=count)
            if not coalition.has_the_auditor:
                variance += self._seal_variance * np.bincount(label[has], self._homes[has] > 0, count)
            value_kw = _add_up((rows - taken_off)[has], label[has], count) @ _LIMBS_KW @ TO_TARGETS
            homes = _add_up(self._homes[has], label[has], count)
            return Sums(np.append(label, NO_SUM)[self._node_of], homes, value_kw, np.sqrt(variance))

        branch = self._smallest_branches(coalition.hosts)
        gossiped, heard = np.zeros_like(self._rows), np.full(nodes, NO_SUM)
        for (sender, receiver), cell in self._shares.items():
            if coalition.hosts[receiver]:
                heard[sender] = sender
                gossiped[sender, 0] = cell >> 32 & 0xFFFFFFFF, cell >> 64
        groups = _groups(np.where(colludes, NO_SUM, branch), src, dst)
        return View(sums(branch, self._rows), sums(groups, self._rows), sums(heard, gossiped), self._reached)

    def _smallest_branches(self, colluding: Flags) -> Ints:
        """Branches nest. So the nodes that have the same smallest one add up to it, less those within it."""
        number, src, dst, node = self._branches.T
        is_seen = (dst == OPERATOR) | colluding[src] | colluding[dst]
        nodes, first = np.unique(node[is_seen], return_index=True)
        branch = np.full(len(self._host), NO_SUM)
        branch[nodes] = number[is_seen][first]
        return branch

    def _limbs(self, rows: Sequence[bytes]) -> Ints:
        """Returns them by row, price and limb."""
        cells = b"".join([row[16 * at : 16 * at + 16] for row in rows for at in self._columns.tolist()])
        low, high = np.frombuffer(cells, "<i8").reshape(len(rows), len(self._columns), 2).transpose(2, 0, 1)
        return np.stack([low >> 32 & 0xFFFFFFFF, high], axis=-1)


def _rows_in_gossip(shares: list[Share]) -> Iterator[tuple[Share, Mass]]:
    """A host's first shares are parts of its own row, unless their weight shows that it had heard others."""
    first = [share for share in shares if share.round == 0]
    listeners = Counter(
        (gossip, src) for gossip, src, _ in {(each.gossip, each.src, each.dst) for each in first}
    )
    for share in first:
        mass = Mass.read(share.running_sum)
        if mass.weight == WEIGHT_A_HOST // (listeners[share.gossip, share.src] + 1):
            yield share, mass.scaled_to(WEIGHT_A_HOST)


def _groups(branch: Ints, src: Ints, dst: Ints) -> Ints:
    """Joins the branches at the ends of each secret edge. A group that reaches an unseen row has no sum."""
    unseen = int(branch.max(initial=0)) + 1
    branch = np.where(branch == NO_SUM, unseen, branch)
    joins = coo_array((np.ones(len(src)), (branch[src], branch[dst])), shape=(unseen + 1, unseen + 1))
    _, group = connected_components(joins, directed=False)
    return np.where(group == group[unseen], NO_SUM, group)[branch]


def _add_up(values: Ints, into: Ints, count: int) -> Ints:
    sums = np.zeros((count, *values.shape[1:]), np.int64)
    np.add.at(sums, into, values)
    return sums


def _variance(limbs: Ints) -> float:
    """An attacker knows how large masks and seals are."""
    return float(np.mean((limbs @ _LIMBS_KW) ** 2)) if len(limbs) else 0.0


def _ints(numbers: Sequence[object]) -> Ints:
    return np.array(numbers, np.int64)
