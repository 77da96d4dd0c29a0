"""What a clearing starts from, what it ends in, and the record that is made of the two."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from hushgrid.fleet.fleet import PRIVATE_HOMES, Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.controls import AtGate
from hushgrid.market.turnover import for_participants
from hushgrid.protocol import agent_runs
from hushgrid.protocol.agent_lists import AgentLists, Runs, are_in, division_for
from hushgrid.protocol.messages import Announce, Source
from hushgrid.protocol.record import Record


@dataclass(frozen=True, eq=False)
class Gate:
    interval: int
    fleet: Fleet
    previous: Record | None
    closed_at: float
    """Unix seconds."""
    began_at: float
    """The same moment on the monotonic clock."""
    deadline_s: float
    passes_before: int
    """Run by an earlier leader."""
    inherited: bool
    """It is this leader's first, so an earlier one may have begun it."""
    operator: AtGate
    is_read_ahead: bool = False
    """The controls were read before the gate, so no pass may be opened and no record made with them."""
    running: Announce | None = None
    """The pass that most cells were running for an earlier leader."""

    @property
    def deadline_at(self) -> float:
        return self.began_at + self.deadline_s

    def operator_for(self, participants: bytes) -> AtGate:
        """Returns what the interval is cleared with if those agents take part."""
        if self.operator.bid is None:
            return self.operator
        homes = agent_runs.count_homes(agent_runs.unpack(participants, self.fleet), self.fleet)
        bid = for_participants(self.operator.bid, homes, self.fleet.home_count >= PRIVATE_HOMES)
        return replace(self.operator, bid=bid)

    @property
    def has_new_orders(self) -> bool:
        """Then an earlier leader may have begun its pass with other generators out."""
        controls, recorded = self.operator.controls, self.previous.controls if self.previous else None
        return controls is not None and (recorded is None or recorded.number != controls.number)

    @property
    def generators_missed(self) -> tuple[int, ...]:
        """The generators that the last record left out."""
        numbers, lists = self.fleet.generator_numbers, self.previous.lists if self.previous else None
        return tuple(numbers[are_in(lists.left_out, numbers)].tolist()) if lists else ()

    def hosts_last_counted(self, cell: Fleet) -> int:
        """Returns how many of that cell's hosts had an agent in the last record, if it was fresh."""
        lists = self.previous.lists if self.previous and self.previous.status == "fresh" else None
        return len({*cell.host[are_in(lists.participants, cell.agent_numbers)].tolist()}) if lists else 0


class Verdict(NamedTuple):
    """A bracket, or the reason that there is none."""

    reason: str | None = None
    bracket: Bracket | None = None
    imbalance_kw: float | None = None
    participants: Runs | None = None
    left_out: Runs = agent_runs.NOBODY
    generators: Mapping[int, float] = {}
    offers: Mapping[int, float] = {}
    steps: Mapping[int, float] = {}
    pass_id: int | None = None
    bound_kw: float | None = None
    consensus: Source | None = None
    operator: AtGate | None = None
    """That the pass was opened with. An earlier leader's may differ from this one's."""
    countersigned: Record | None = None
    """The record that has been made of the rest, and committed."""


def record_of(gate: Gate, verdict: Verdict, passes: int, rounds: int, acted: Runs, now: float) -> Record:
    """`acted` has the agents that have said that they acted on the previous record."""
    fleet, previous = gate.fleet, gate.previous
    operator = verdict.operator or gate.operator
    record = Record(
        interval=gate.interval,
        status="stale",
        reason=verdict.reason,
        price=previous.price if previous else None,
        homes_kw=previous.homes_kw if previous else 0.0,
        generators=previous.generators if previous else {},
        imbalance_kw=verdict.imbalance_kw,
        offers=dict(verdict.offers),
        steps=dict(verdict.steps),
        passes=passes,
        rounds=rounds,
        gate_closed_at=float(gate.closed_at),
        committed_at=float(now),
        prev_hash=previous.hash if previous else None,
        consensus=verdict.consensus,
        **operator.figures(verdict.bracket, fleet.limits, previous.import_kw if previous else None),
    )
    enrolled, homes = agent_runs.enrolled_in(fleet), 0
    if verdict.participants is not None:  # the pass's directory may be older than the gate's
        enrolled = agent_runs.joined([verdict.participants, verdict.left_out])
        homes = agent_runs.count_homes(verdict.participants, fleet)
    lists = AgentLists(division_for(fleet), enrolled, verdict.left_out, _not_acted(gate, acted))
    record = replace(record, homes=homes, homes_enrolled=agent_runs.count_homes(enrolled, fleet))
    record = record.with_lists(lists)
    bracket = verdict.bracket
    if bracket is None:
        return record
    return replace(
        record,
        status="fresh",
        price=float(bracket.price),
        homes_kw=bracket.net_kw - sum(verdict.generators.values()),
        generators=dict(verdict.generators),
        price_lo=bracket.price_lo,
        price_hi=bracket.price_hi,
        fill=bracket.fill,
        pass_id=verdict.pass_id,
        total_lo_kw=bracket.total_lo_kw,
        total_hi_kw=bracket.total_hi_kw,
        bound_kw=verdict.bound_kw,
    )


def _not_acted(gate: Gate, acted: Runs) -> Runs | None:
    """Returns None if the previous record has no list of its participants, or has agents that are unknown.

    A leader whose directory lacks an agent could not have heard it act.
    """
    previous = gate.previous
    if previous is None or previous.status == "stale":
        return agent_runs.NOBODY
    if (
        previous.lists is None
        or (scheduled := previous.lists.participants).max(initial=0) > gate.fleet.agents
    ):
        return None
    return agent_runs.without(scheduled, acted)
