"""What a clearing starts from, what it ends in, and the record that is made of the two."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.units import Flags
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.messages import Consensus
from hushgrid.protocol.record import Record, pack_flags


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
    suspected: Mapping[int, Complaint]
    """It may shrink, since a host's word that it runs freely may come after the gate."""

    @property
    def deadline_at(self) -> float:
        return self.began_at + self.deadline_s


@dataclass(frozen=True, eq=False)
class Verdict:
    """A bracket, or the reason that there is none."""

    reason: str | None = None
    bracket: Bracket | None = None
    imbalance_kw: float | None = None
    participants: Flags | None = None
    packed_left_out: bytes = b""
    generators: dict[int, float] = field(default_factory=dict)
    pass_id: int | None = None
    bound_kw: float | None = None
    consensus: Consensus | None = None
    ratio_terms: list[int] = field(default_factory=list)
    countersigned: Record | None = None
    """The record that has been made of the rest, by this leader or an earlier one."""


def record_of(gate: Gate, verdict: Verdict, passes: int, rounds: int, not_acted: Flags, now: float) -> Record:
    """`not_acted` is by agent, about the previous record."""
    if verdict.countersigned:
        return replace(verdict.countersigned, committed_at=float(now))
    fleet, previous = gate.fleet, gate.previous
    record = Record(
        interval=gate.interval,
        status="stale",
        reason=verdict.reason,
        price=previous.price if previous else None,
        homes_kw=previous.homes_kw if previous else 0.0,
        generators=previous.generators if previous else {},
        imbalance_kw=verdict.imbalance_kw,
        passes=passes,
        rounds=rounds,
        gate_closed_at=float(gate.closed_at),
        committed_at=float(now),
        prev_hash=previous.hash if previous else None,
        homes_enrolled=int(fleet.homes.sum()),
        consensus=verdict.consensus,
        packed_not_acted=pack_flags(not_acted),
    )
    if verdict.participants is not None:
        record = replace(
            record,
            packed_left_out=verdict.packed_left_out,
            homes=int((verdict.participants & ~fleet.generator).sum()),
        )
    bracket = verdict.bracket
    if bracket is None:
        return record
    return replace(
        record,
        status="fresh",
        price=float(bracket.price),
        homes_kw=bracket.net_kw - sum(verdict.generators.values()),
        generators=verdict.generators,
        price_lo=bracket.price_lo,
        price_hi=bracket.price_hi,
        fill=bracket.fill,
        pass_id=verdict.pass_id,
        total_lo_kw=bracket.total_lo_kw,
        total_hi_kw=bracket.total_hi_kw,
        bound_kw=verdict.bound_kw,
        ratio_terms=verdict.ratio_terms,
    )
