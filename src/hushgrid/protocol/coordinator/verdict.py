"""What a clearing starts from, what it ends in, and the record that is made of the two."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.controls import AtGate
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.units import Flags
from hushgrid.protocol.messages import Source
from hushgrid.protocol.record import Record, pack_flags, unpack_flags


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

    @property
    def deadline_at(self) -> float:
        return self.began_at + self.deadline_s


class Verdict(NamedTuple):
    """A bracket, or the reason that there is none."""

    reason: str | None = None
    bracket: Bracket | None = None
    imbalance_kw: float | None = None
    participants: Flags | None = None
    packed_left_out: bytes = b""
    generators: Mapping[int, float] = {}
    pass_id: int | None = None
    bound_kw: float | None = None
    consensus: Source | None = None
    ratio_terms: Sequence[int] = ()
    outlooks: Sequence[SignedOutlook] = ()
    """In place of the previous record's."""
    operator: AtGate | None = None
    """That the pass was opened with. An earlier leader's may differ from this one's."""
    countersigned: Record | None = None
    """The record that has been made of the rest, and committed."""


def record_of(gate: Gate, verdict: Verdict, passes: int, rounds: int, not_acted: Flags, now: float) -> Record:
    """`not_acted` is by agent, about the previous record."""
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
        passes=passes,
        rounds=rounds,
        gate_closed_at=float(gate.closed_at),
        committed_at=float(now),
        prev_hash=previous.hash if previous else None,
        outlooks=list(verdict.outlooks or (previous.outlooks if previous else [])),
        homes_enrolled=int(fleet.homes.sum()),
        consensus=verdict.consensus,
        packed_not_acted=pack_flags(not_acted),
        **operator.figures(verdict.bracket, fleet.limits, previous.import_kw if previous else None),
    )
    if verdict.participants is not None:  # the pass's directory may be older than the gate's
        homes = int((verdict.participants & ~fleet.generator).sum())
        absent = int((unpack_flags(verdict.packed_left_out, fleet.agents) & ~fleet.generator).sum())
        record = replace(
            record, packed_left_out=verdict.packed_left_out, homes=homes, homes_enrolled=homes + absent
        )
    if len(fleet.cells) > 1:
        record = record.with_lists_root()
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
        ratio_terms=list(verdict.ratio_terms),
    )
