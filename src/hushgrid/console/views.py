"""Every shape that the API answers with.

Each is built from a committed record or from the coordinator's report, and neither holds a home's bid or
setpoint. Power is in kW with consumption positive, prices are per MWh, and times are Unix seconds.
"""

from typing import Literal, Self

from pydantic import BaseModel, ConfigDict

from hushgrid.protocol.record import Record

ProblemCode = Literal[
    "ledger_unreachable",
    "ledger_diverged",
    "ledger_damaged",
    "ledger_replica",
    "overdue",
    "stale",
    "coordinator_silent",
    "coordinator_blocked",
    "no_auditor",
    "auditor_blocked",
    "auditor_replica",
    "hosts_cut_off",
    "hosts_gone",
    "hosts_slow",
    "hosts_misbehaving",
    "host_disks_damaged",
    "generators_not_acting",
    "homes_not_acting",
    "out_of_balance",
    "record_refused",
    "price_disputed",
    "price_unchecked",
]

_WHY_STALE = {
    "deadline": "No answer could be shown right before the deadline.",
    "no_certificate": "No pass produced an answer that could be shown right.",
    "too_few_homes": "Too few homes took part to keep each one's usage hidden, or to speak for the fleet.",
    "too_little_cover": "Some homes had too few live neighbours to stay hidden, and may not be left out.",
    "no_auditor": "No auditor answered, and without it no total can be read.",
    "auditor_refused": "The auditor refused to open the totals, or to countersign the record.",
    "out_of_sets": "The totals that the auditor allows an interval ran out before the price was found.",
    "shortage": "Demand exceeds supply even at the price cap",
    "surplus": "Supply exceeds demand even at the price floor",
}


class View(BaseModel):
    model_config = ConfigDict(frozen=True, use_attribute_docstrings=True)


class Summary(View):
    """One interval. A stale one repeats the previous price and totals."""

    interval: int
    status: Literal["fresh", "stale"]
    reason: str | None
    explanation: str | None
    """Why it is stale, as a sentence."""
    price: float | None
    homes_kw: float
    generators_kw: float
    imbalance_kw: float | None
    """Positive in a shortage, negative in a surplus."""
    net_kw: float | None
    """What all the setpoints add up to, by the certified totals. Null in a stale interval, like the next."""
    bound_kw: float | None
    """The certificate's bound on the error of that."""
    homes: int | None
    """How many took part. Null in a stale interval, like the next two."""
    homes_left_out: int | None
    unscheduled_kw: float | None
    """An estimate for the homes left out: their number times the mean of those that took part."""
    homes_enrolled: int
    consensus: Literal["tree", "gossip"] | None
    """The weighting that gave the answer."""
    passes: int
    rounds: int
    gate_closed_at: float
    committed_at: float
    commit_s: float
    """From gate closure until the record went to the ledger."""
    clearing_s: float | None
    """From gate closure until the last host had acted. Only the coordinator that led the interval knows."""
    hash: str
    prev_hash: str | None

    @classmethod
    def of(cls, record: Record, clearing_s: float | None) -> Self:
        left_out = max(0, record.homes_enrolled - record.homes) if record.status == "fresh" else None
        estimable = left_out is not None and record.homes > 0
        return cls(
            interval=record.interval,
            status=record.status,
            reason=record.reason,
            explanation=explain(record),
            price=record.price,
            homes_kw=record.homes_kw,
            generators_kw=sum(record.generators.values()),
            imbalance_kw=record.imbalance_kw,
            net_kw=record.net_kw,
            bound_kw=record.bound_kw,
            homes=None if left_out is None else record.homes,
            homes_left_out=left_out,
            unscheduled_kw=(left_out or 0) * record.homes_kw / record.homes if estimable else None,
            homes_enrolled=record.homes_enrolled,
            consensus=record.consensus,
            passes=record.passes,
            rounds=record.rounds,
            gate_closed_at=record.gate_closed_at,
            committed_at=record.committed_at,
            commit_s=record.committed_at - record.gate_closed_at,
            clearing_s=clearing_s,
            hash=record.hash,
            prev_hash=record.prev_hash,
        )


class Schedule(Summary):
    """An interval with each generator's setpoint, and who was left out."""

    generators: dict[int, float]
    left_out: list[int]
    not_acted: list[int]
    """Participants of the interval before this one that had not said that they acted on its record."""
    warnings: list[ProblemCode]
    """On the current schedule: reasons to doubt that it is still the one in force."""

    @classmethod
    def in_full(cls, record: Record, clearing_s: float | None, warnings: list[ProblemCode]) -> Self:
        return cls(
            **dict(Summary.of(record, clearing_s)),
            generators=record.generators,
            left_out=record.left_out.tolist(),
            not_acted=record.not_acted.tolist(),
            warnings=warnings,
        )


class HistoryPage(View):
    intervals: list[Summary]
    """Oldest first."""
    next: int | None
    """The `first` of the following page, or null at the newest record."""


class Problem(View):
    code: ProblemCode
    severity: Literal["critical", "warning"]
    message: str


class Hosts(View):
    """Host numbers, by how they look from this coordinator."""

    up: list[int]
    slow: list[int] | None
    """Null on a follower: only the leader can tell a slow host from one that is up."""
    gone: list[int]
    agents_missing: int
    """On the hosts that are slow or gone."""


class AuditorReplicas(View):
    """Replica numbers, by whether this coordinator is connected to them."""

    up: list[int]
    gone: list[int]


class DeviceChecks(View):
    """How many participants found a record's totals from their own ratio, found others, or could not tell."""

    interval: int
    agreeing: int
    differing: int
    unknown: int


class CoordinatorState(View):
    number: int
    leading: bool
    phase: str
    hosts: Hosts
    auditor: AuditorReplicas
    dropped: dict[str, int]
    """Messages dropped since the coordinator started, by reason."""
    cut_off: dict[int, str]
    """Hosts that this coordinator refuses for now, and what for."""
    device_checks: DeviceChecks | None
    """Of the newest record, or the one before. Only the leader hears them."""


class ClusterHealth(View):
    at: float
    problems: list[Problem]
    """The gravest first."""
    newest: Summary | None
    coordinator: CoordinatorState | None
    """Null while it does not report."""
    period_s: float | None
    deadline_s: float
    finished: bool
    """The timetable has a last interval, and it is committed."""


class Verification(View):
    intact: bool
    records: int
    """How many follow one another from interval 0."""
    head_hash: str | None
    problem: str | None


class Refusal(View):
    """An error, in the shape of RFC 9457, which OpenADR uses too."""

    title: str
    status: int
    detail: str


def explain(record: Record) -> str | None:
    if record.status == "fresh":
        return None
    why = _WHY_STALE.get(record.reason or "", f"It was refused: {record.reason}.")
    if record.reason not in ("shortage", "surplus"):
        return why
    return f"{why}, by {power_text(abs(record.imbalance_kw))}." if record.imbalance_kw else f"{why}."


def power_text(power_kw: float) -> str:
    return f"{power_kw / 1000:,.1f} MW" if abs(power_kw) >= 1000 else f"{power_kw:,.1f} kW"
