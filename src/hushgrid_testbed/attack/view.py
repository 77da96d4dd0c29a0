"""What one coalition saw of one pass. Every coalition includes the operator, and knows the generators' bids.

Everything that a device does to its mass is the same for each column, so a row is cut down at once to six
numbers in kW: the three targets, two canaries and the weight. An attacker knows the canaries' true values, so
by doing to them what it does to the targets it learns its own error.
"""

from dataclasses import dataclass, fields, replace
from typing import Any, TypeVar

import numpy as np

from hushgrid.consensus.certificate import canaries
from hushgrid.consensus.masks import scouting_spread_kw
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Ints
from hushgrid_testbed.transcripts.tables import Agents, Edges, Inputs, RecoveryReplies, Shares, Transcript

TARGETS = ("consumption", "sensitivity", "sensitivity, all passes")
"""Net power at the price, and its drop over the last ladder, and over all the interval's ladders."""
TARGET, CANARY, WEIGHT, WIDTH = slice(0, 3), slice(3, 5), 5, 6
TO_TARGETS = np.array([[1, 0, 0], [0, 1, 0], [0, -1, 0], [0, 0, 1], [0, 0, -1]], np.float64)
"""From power at the five `target_prices` to the targets."""
EXACT_KW = 0.01

Table = TypeVar("Table", Shares, RecoveryReplies, Inputs)


@dataclass(frozen=True, eq=False)
class View:
    member: Flags
    home: Flags
    gossip: bool
    agents: Agents
    edges: Edges
    secret_shares: Shares
    masked_inputs: Shares
    open_shares: Shares
    """Only the last that was sent on each edge, and the last that arrived."""
    replies: RecoveryReplies
    inputs: Inputs
    """Of members and generators."""
    canaries_kw: Floats
    noise_kw: Floats
    """By target: how far one home's input is from it, through scouting noise."""
    reached: Flags
    """By target: whether this ladder reaches its prices."""

    def narrowed_to(self, member: Flags) -> "View":
        """What is left of this view for a smaller coalition."""

        def seen(shares: Shares) -> Shares:
            return _rows(shares, member[shares.src] | (member[shares.dst] & ~np.isnan(shares.received_at)))

        return replace(
            self,
            member=member,
            secret_shares=seen(self.secret_shares),
            masked_inputs=seen(self.masked_inputs),
            open_shares=seen(self.open_shares),
            replies=_rows(self.replies, self.replies.received | member[self.replies.holder]),
            inputs=_rows(self.inputs, (member | ~self.home)[self.inputs.agent]),
        )

    def told(self, fact: int) -> tuple[Any, Floats]:
        """The agents or edges for which the recovery gave this fact, and its rows."""
        chosen = self.replies.fact == fact
        return self.replies.about[chosen], self.replies.values[chosen].astype(np.float64)


def target_prices(price: float, transcripts: list[Transcript]) -> Floats:
    ladders = [transcript.announce.probes for transcript in transcripts]
    widest = min(probes[0] for probes in ladders), max(probes[-1] for probes in ladders)
    return np.array([price, ladders[-1][0], ladders[-1][-1], *widest])


def everyones_view(transcript: Transcript, home: Flags, prices: Floats) -> View:
    announce, columns, probes = transcript.announce, transcript.columns, np.array(transcript.announce.probes)
    projection = np.zeros((columns.open, WIDTH))
    projection[: len(probes), TARGET] = _interpolation(probes, prices) @ TO_TARGETS / UNITS_PER_KW
    projection[len(probes) + 1 : len(probes) + 3, CANARY] = np.eye(2) / UNITS_PER_KW
    projection[-1, WEIGHT] = 1 / columns.weight_unit
    covered = (prices > probes[0] - 1e-6) & (prices < probes[-1] + 1e-6)
    truth = canaries(announce.pass_id, transcript.agents.agent, columns.canaries)[:, :2] / UNITS_PER_KW
    return View(
        member=np.ones_like(home),
        home=home,
        gossip=announce.fanout > 0,
        agents=transcript.agents,
        edges=transcript.edges,
        secret_shares=_projected(transcript.secret_shares, projection),
        masked_inputs=_projected(transcript.masked_inputs, projection),
        open_shares=_projected(_last_on_each_edge(transcript.open_shares), projection),
        replies=_projected(transcript.replies, projection),
        inputs=_projected(transcript.inputs, projection),
        canaries_kw=truth,
        noise_kw=np.zeros(3) if announce.exact else scouting_spread_kw(1) * np.array([1, 0.5, 0.5]),
        reached=~covered @ np.abs(TO_TARGETS) == 0,
    )


def _interpolation(probes: Floats, prices: Floats) -> Floats:
    place = np.interp(prices, probes, np.arange(len(probes)))
    weights: Floats = np.maximum(0, 1 - np.abs(np.arange(len(probes))[:, None] - place))
    return weights


def _projected(table: Table, projection: Floats) -> Table:
    used = np.flatnonzero(projection[: table.values.shape[1]].any(axis=1))
    values: Any = table.values[:, used] @ projection[used]
    return replace(table, values=values)


def _last_on_each_edge(shares: Shares) -> Shares:
    keep = np.zeros(len(shares.edge), np.bool_)
    for among in (np.ones_like(keep), ~np.isnan(shares.received_at)):
        last = np.full(int(shares.edge.max(initial=0)) + 1, -1, np.int16)
        np.maximum.at(last, shares.edge[among], shares.round[among])
        keep |= among & (shares.round == last[shares.edge])
    return _rows(shares, keep)


def _rows(table: Table, chosen: Flags) -> Table:
    rows: Ints = np.flatnonzero(chosen)
    return type(table)(*(getattr(table, field.name).take(rows, axis=0) for field in fields(table)))
