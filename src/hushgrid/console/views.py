"""The shapes that the API answers with, but for those of the cluster's health.

Each is built from committed records or from the operator's own posts, and neither holds a home's bid or
setpoint. Power is in kW with consumption positive, prices are per MWh, and times are Unix seconds.
"""

from typing import Literal, Self

from pydantic import BaseModel, ConfigDict

from hushgrid.console.problems.advice import ProblemCode
from hushgrid.console.reissue import Reissue, record_of
from hushgrid.market.outlook import HOUR, forecast_from
from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.protocol.record import Record

WHY_STALE = {
    "deadline": "No price had been found and checked by the deadline.",
    "no_certificate": "No pass produced an answer that could be shown right.",
    "too_few_homes": "Too few homes took part to keep each one's usage hidden, or to speak for the fleet.",
    "too_little_cover": "Some homes had too few live neighbours to stay hidden, and may not be left out.",
    "no_auditor": "No auditor answered, and without it no total can be read and no record written.",
    "no_ledger": "This console can't read the ledger, so it has seen no newer record.",
    "no_leader": "No coordinator has led the interval to a record.",
    "auditor_refused": "The auditor refused to open the totals, or to countersign the record.",
    "prices_lost": "Confirmed wholesale prices have been lost, and this interval's may be among them.",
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
    wholesale_price: float | None
    """Null without a grid connection, like the next seven."""
    residual_kw: float | None
    """The metered load that nobody schedules."""
    import_kw: float | None
    """Negative for export."""
    over_limit_kw: float | None
    """The import above its limit or, negative, the export beyond its own. On an island, the load to shed."""
    meter_stale: bool | None
    target_kw: float | None
    limit_kw: float | None
    export_limit_kw: float | None
    nominated_kw: float | None
    """The mean import that was nominated for its period, if any was."""
    homes: int | None
    """How many took part. Null in a stale interval, like the next two."""
    homes_left_out: int | None
    unscheduled_kw: float | None
    """An estimate for the homes left out: their number times the mean of those that took part."""
    homes_enrolled: int
    consensus: str | None
    """What gave the answer: `tree`, `gossip`, or `sum` if the leader added up the devices' masked values."""
    passes: int
    rounds: int
    gate_closed_at: float
    committed_at: float
    commit_s: float
    """From gate closure until the record went to the ledger."""
    clearing_s: float | None
    """From gate closure until the last host had acted. Only the coordinator that led the interval knows."""
    hash: str | None
    """Null if the interval has no record yet, and the last schedule is reissued. Its times then end at its
    deadline, and `prev_hash` names the record that it repeats."""
    prev_hash: str | None

    @classmethod
    def of(cls, shown: Record | Reissue, clearing_s: float | None) -> Self:
        record = record_of(shown)
        left_out = max(0, record.homes_enrolled - record.homes) if record.status == "fresh" else None
        estimable = left_out is not None and record.homes > 0
        terms = record.grid_terms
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
            wholesale_price=record.wholesale_price,
            residual_kw=record.residual_kw,
            import_kw=record.import_kw,
            over_limit_kw=record.over_limit_kw,
            meter_stale=record.meter_stale,
            target_kw=terms.target_kw if terms else None,
            limit_kw=terms.limit_kw if terms else None,
            export_limit_kw=terms.export_limit_kw if terms else None,
            nominated_kw=record.shape.nomination.import_kw
            if record.shape and record.shape.nomination
            else None,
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
            hash=shown.hash if isinstance(shown, Record) else None,
            prev_hash=record.prev_hash,
        )


class Schedule(Summary):
    """An interval with each generator's setpoint, and who was left out."""

    generators: dict[int, float]
    generators_out: list[int]
    """By the operator's order."""
    left_out: list[int] | None
    """Null for a viewer, like the next, since it shows when each home was away."""
    not_acted: list[int] | None
    """Participants of the interval before this one that had not said that they acted on its record.

    It is also null just after an upgrade, if that record does not say who took part.
    """
    warnings: list[ProblemCode]
    """On the current schedule: reasons to doubt that it is still the one in force."""

    @classmethod
    def in_full(
        cls, shown: Record | Reissue, clearing_s: float | None, warnings: list[ProblemCode], with_agents: bool
    ) -> Self:
        record = record_of(shown)
        not_acted = record.not_acted if with_agents else None
        return cls(
            **dict(Summary.of(shown, clearing_s)),
            generators=record.generators,
            generators_out=list(record.controls.generators_out) if record.controls else [],
            left_out=record.left_out.tolist() if with_agents else None,
            not_acted=None if not_acted is None else not_acted.tolist(),
            warnings=warnings,
        )


class HistoryPage(View):
    intervals: list[Summary]
    """Oldest first."""
    next: int | None
    """The `first` of the following page, or null at the newest record."""


class ForecastHour(View):
    """Twelve intervals, whatever their period."""

    first_interval: int
    starts_at: float
    ends_at: float
    price: float


class GridTerms(View):
    target_kw: float
    limit_kw: float
    export_limit_kw: float
    peak_price: float
    export_spread: float
    meter_range_kw: float
    ramp_kw: float
    """Zero if there is no ramp limit."""
    ramp_price: float


class ControlChange(View):
    number: int | None
    """Null until a record lists it."""
    by: str
    at: float
    """No two changes have the same."""
    what: str
    """It begins with `refused` if the terms that it would give are impossible."""
    recorded: bool
    """Only this confirms a change. Until then it is pending, and is lost if every copy of it is."""
    lost: bool
    """It is neither recorded nor pending any more. Make it again."""
    interval: int | None
    """The first whose record has it, if that is among the newest 288."""
    first_interval: int | None = None
    """While it is pending, the interval at whose gate it starts."""


class EventTarget(View):
    """The target that a peak event sets in place of a higher one."""

    kind: Literal["cap", "guard"]
    target_kw: float
    until: float


class ScheduleChange(View):
    by: str
    at: float
    what: Literal["nominated", "withdrawn", "fixed", "fixed_and_nominated"]
    first_interval: int
    last_interval: int


class ControlsState(View):
    next_interval: int
    """The first whose gate has not closed."""
    terms: GridTerms | None
    """Null on an island."""
    terms_changed: bool
    """They are an operator's, and not the config's."""
    wholesale_price: float | None
    event_target: EventTarget | None
    """Null unless an event holds the target below that of `terms`."""
    wholesale_posted: bool
    """False if it is the config's."""
    prices_pending: bool
    """The auditor lacks some posted prices, which the loss of one disk could take."""
    metered_kw: float | None
    """The reading that counts at that gate, so far."""
    generators: list[int]
    generators_out: list[int]
    changes: list[ControlChange]
    """Newest first."""
    schedule_changes: list[ScheduleChange]
    """The last 50 posts of nominations or of a plan, newest first."""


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


def forecast_of(head: Record, timetable: Timetable) -> list[ForecastHour]:
    """The hours that are not over, from the newest record."""
    period_s = timetable.period_s or NOMINAL_PERIOD_S
    head_at = timetable.gate_at(head.interval) or head.gate_closed_at
    return [
        ForecastHour(
            first_interval=first,
            starts_at=head_at + (first - head.interval) * period_s,
            ends_at=head_at + (first + HOUR - head.interval) * period_s,
            price=price,
        )
        for first, price in forecast_from(head.outlooks, head.interval)
    ]


def explain(record: Record) -> str | None:
    if record.status == "fresh":
        return None
    why = WHY_STALE.get(record.reason or "", f"It was refused: {record.reason}.")
    if record.reason not in ("shortage", "surplus"):
        return why
    return f"{why}, by {power_text(abs(record.imbalance_kw))}." if record.imbalance_kw else f"{why}."


def power_text(power_kw: float) -> str:
    """In MW it has up to four digits, so that it can be held against a limit."""
    return f"{float(f'{power_kw / 1000:.4g}'):,} MW" if abs(power_kw) >= 1000 else f"{power_kw:,.1f} kW"
