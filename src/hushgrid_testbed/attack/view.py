"""What one coalition saw of one pass. Each includes the operator, and has the auditor's keys
and the generators' bids.

Everything that a device does to its mass is the same for each column, so a row is cut down at once to six
numbers in kW: the three targets, two canaries and the weight. An attacker knows the canaries' true values, so
by doing to them what it does to the targets it learns its own error.
"""

from dataclasses import dataclass, fields, replace
from typing import Any, TypeVar

import numpy as np

from hushgrid.consensus.certificate import canaries
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Ints
from hushgrid_testbed.transcripts.tables import (
    Agents,
    AgentSeals,
    Edges,
    Inputs,
    RecoveryReplies,
    Shares,
    Transcript,
)
from hushgrid_testbed.transcripts.thinning import kept_columns

TARGETS = ("consumption", "sensitivity", "sensitivity, whole ladder")
"""Net power at the price, and its drop from half the price to twice, and over the whole ladder."""
TARGET, CANARY, WEIGHT, WIDTH = slice(0, 3), slice(3, 5), 5, 6
TO_TARGETS = np.array([[1, 0, 0], [0, 1, 0], [0, -1, 0], [0, 0, 1], [0, 0, -1]], np.float64)
"""From power at the five `target_prices` to the targets."""
EXACT_KW = 0.01

Table = TypeVar("Table", Shares, RecoveryReplies, Inputs, AgentSeals)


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
    seals_kw: Floats
    """By agent."""
    reached: Flags
    """By target: whether this ladder has its prices."""

    def narrowed_to(self, member: Flags) -> "View":
        """What is left of this view for a smaller coalition.

        A repair is taken as if each home were its own host. Its row then shows its masked input, and two of
        its rows differ by the secret message of an edge that was taken off.
        """

        def seen(shares: Shares, in_a_repair: Flags | bool = False) -> Shares:
            heard = member[shares.dst] & ~np.isnan(shares.received_at)
            return _rows(shares, member[shares.src] | heard | in_a_repair)

        return replace(
            self,
            member=member,
            secret_shares=seen(self.secret_shares, self.edges.taken_off[self.secret_shares.edge]),
            masked_inputs=seen(self.masked_inputs, self.agents.restated[self.masked_inputs.src] > 0),
            open_shares=seen(self.open_shares),
            replies=_rows(self.replies, self.replies.received | member[self.replies.holder]),
            inputs=_rows(self.inputs, (member | ~self.home)[self.inputs.agent]),
        )

    def told(self, fact: int) -> tuple[Any, Floats]:
        """The agents or edges for which the recovery gave this fact, and its rows."""
        chosen = self.replies.fact == fact
        return self.replies.about[chosen], self.replies.values[chosen].astype(np.float64)


def target_prices(price: float, transcript: Transcript) -> Floats:
    """The nearest that the transcript has."""
    probes = transcript.kept_probes
    wanted = np.array([price, price - abs(price) / 2, price + abs(price), probes[0], probes[-1]])
    return probes[_nearest(probes, wanted)]


def everyones_view(transcript: Transcript, home: Flags, prices: Floats) -> View:
    announce, columns, probes = transcript.announce, transcript.columns, transcript.kept_probes
    kept, nearest = kept_columns(columns.secret, weighted=True), _nearest(probes, prices)
    projection = np.zeros((len(kept), WIDTH))
    np.add.at(projection[:, TARGET], nearest, TO_TARGETS / UNITS_PER_KW)
    first_canary = np.searchsorted(kept, columns.first_canary)
    projection[first_canary : first_canary + 2, CANARY] = np.eye(2) / UNITS_PER_KW
    projection[-1, WEIGHT] = 1 / columns.weight_unit
    truth = canaries(announce.pass_id, transcript.agents.agent, columns.canaries)[:, :2] / UNITS_PER_KW
    replies = replace(transcript.replies, values=transcript.replies.values.reshape(-1, columns.open)[:, kept])
    return View(
        member=np.ones_like(home),
        home=home,
        gossip=announce.fanout > 0,
        agents=transcript.agents,
        edges=transcript.edges,
        secret_shares=_projected(transcript.secret_shares, projection),
        masked_inputs=_projected(transcript.masked_inputs, projection),
        open_shares=_projected(_last_on_each_edge(transcript.open_shares), projection),
        replies=_projected(replies, projection),
        inputs=_projected(transcript.inputs, projection),
        canaries_kw=truth,
        seals_kw=_projected(transcript.seals, projection).values.astype(np.float64),
        reached=(probes[nearest] != prices) @ np.abs(TO_TARGETS) == 0,
    )


def _nearest(probes: Floats, prices: Floats) -> Ints:
    places: Ints = np.abs(probes[:, None] - prices).argmin(axis=0)
    return places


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
