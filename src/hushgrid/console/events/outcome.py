"""How an event went, from the records around it. No I/O."""

from collections.abc import Iterable, Sequence
from itertools import groupby
from statistics import fmean
from typing import Literal, NamedTuple

from hushgrid.console.metered import metered
from hushgrid.console.views import View
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Event
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.protocol.record import Record

_TOLERANCE = 0.01  # of the cap

Verdict = Literal["kept", "over", "unknown"]


class EventHour(View):
    """The means of one hour of an event, or of as much of it as has run."""

    starts_at: float
    intervals: int
    """So many of its twelve have run."""
    cap_kw: float
    """The mean of the caps that its own intervals had."""
    caps_kw: list[float]
    """Those caps, in order. There are several if the cap was changed within the hour."""
    scheduled_kw: float | None
    """The import. None if every interval was stale."""
    metered_kw: float | None
    """The import in the intervals that have a reading. None if none has."""
    verdict: Verdict
    """Whether the cap was kept. It is unknown unless every interval that has ended is metered."""
    ended_intervals: int
    metered_intervals: int
    planned_kw: float | None
    """The fixed plan's import. None unless it covers all of these intervals."""
    delivered_kw: float | None
    """The plan less the import, in its `metered_intervals`. None if it has none, or no plan."""
    day_before_kw: float | None
    """The metered import a day earlier."""
    homes: int | None
    """How many took part in the fresh intervals, on average. None if there is none."""
    stale_intervals: int


class EventOutcome(View):
    id: int
    stopped_at: float | None
    """When a cancellation ended it. None unless it was cancelled while it ran."""
    hours: list[EventHour]
    shed_kw: float | None
    """What it was last called to shed, if it was."""
    delivered_kw: float | None
    """The plan less the import, in the intervals that are metered so far. None if there is no plan."""
    guard_kw: float
    peak_before_kw: float | None
    peak_after_kw: float | None
    """The highest metered quarter hours under the guard, so far."""
    guard_before_kw: float | None
    guard_after_kw: float | None
    """The guards that held in those two quarter hours. `guard_kw` is the newest."""


class _Peak(NamedTuple):
    import_kw: float | None = None
    guard_kw: float | None = None


def outcome_of(event: Event, records: Sequence[Record], rules: EventRules) -> EventOutcome:
    """`records` are consecutive, and cover what there is from a day before the event to a day after."""
    rows = metered(records)
    metered_kw = {row.interval: row.metered_kw for row in rows if row.metered_kw is not None}
    planned_kw = {row.interval: row.planned_kw for row in rows if row.planned_kw is not None}
    hours = []
    for first in event.intervals[::HOUR]:
        if own := [each for each in records if each.event and each.interval in event.left_at(first)[:HOUR]]:
            hours.append(_hour(own, metered_kw, planned_kw, records[-1].interval, rules))
    guards_kw = {
        record.interval: each.guard_kw
        for record in records
        for each in record.events
        if each.first == event.first
    }
    before = _peak(range(event.guarded.start, event.first), metered_kw, guards_kw, rules)
    after = _peak(range(event.intervals.stop, event.guarded.stop), metered_kw, guards_kw, rules)
    ended = (at for at in event.intervals if records and at < records[-1].interval)
    sheds = (record.controls.shed_of(event) for record in records if record.controls)
    return EventOutcome(
        id=event.first,
        stopped_at=rules.time_of(event.cancelled_in)
        if event.cancelled_in is not None and event.intervals
        else None,
        hours=hours,
        shed_kw=next((shed.shed_kw for shed in [*sheds][::-1] if shed), None),
        delivered_kw=_delivered_kw([*ended], metered_kw, planned_kw),
        guard_kw=event.guard_kw,
        peak_before_kw=before.import_kw,
        peak_after_kw=after.import_kw,
        guard_before_kw=before.guard_kw,
        guard_after_kw=after.guard_kw,
    )


def _hour(
    records: list[Record],
    metered_kw: dict[int, float],
    planned_kw: dict[int, float],
    newest: int,
    rules: EventRules,
) -> EventHour:
    fresh = [record for record in records if record.status == "fresh"]
    caps_kw = [record.event.cap_kw for record in records if record.event]
    ended = [record.interval for record in records if record.interval < newest]
    readings_kw, plans_kw = [*map(metered_kw.get, ended)], [planned_kw.get(each.interval) for each in records]
    return EventHour(
        starts_at=records[0].gate_closed_at,
        intervals=len(records),
        cap_kw=fmean(caps_kw),
        caps_kw=[each for each, _ in groupby(caps_kw)],
        scheduled_kw=_mean(record.import_kw for record in fresh),
        metered_kw=_mean(readings_kw),
        verdict=_verdict(readings_kw, caps_kw[: len(ended)]),
        ended_intervals=len(readings_kw),
        metered_intervals=len(readings_kw) - readings_kw.count(None),
        planned_kw=None if None in plans_kw else _mean(plans_kw),
        delivered_kw=_delivered_kw(ended, metered_kw, planned_kw),
        day_before_kw=_mean(metered_kw.get(_a_day_before(record.interval, rules)) for record in records),
        homes=round(fmean(record.homes for record in fresh)) if fresh else None,
        stale_intervals=len(records) - len(fresh),
    )


def _delivered_kw(
    ended: list[int], metered_kw: dict[int, float], planned_kw: dict[int, float]
) -> float | None:
    is_planned = all(at in planned_kw for at in ended)
    return _mean(planned_kw[at] - metered_kw[at] for at in ended if at in metered_kw) if is_planned else None


def _a_day_before(interval: int, rules: EventRules) -> int:
    """Returns the interval that began at the same time by the board's clocks."""
    return interval - DAY + rules.clock_shift(interval, interval - DAY)


def _verdict(readings_kw: list[float | None], caps_kw: list[float]) -> Verdict:
    """Both are of the intervals that have ended."""
    if None in readings_kw or (import_kw := _mean(readings_kw)) is None:
        return "unknown"
    return "over" if import_kw > (1 + _TOLERANCE) * fmean(caps_kw) else "kept"


def _peak(
    intervals: range, metered_kw: dict[int, float], guards_kw: dict[int, float], rules: EventRules
) -> _Peak:
    """Quarter hours are the clock's. One that the event cuts counts with the part that is under the guard."""
    quarters = ([*each] for _, each in groupby(intervals, rules.quarter_of))
    peaks = (_Peak(_mean(map(metered_kw.get, each)), _mean(map(guards_kw.get, each))) for each in quarters)
    known = (peak for peak in peaks if peak.import_kw is not None)
    return max(known, key=lambda peak: peak.import_kw or 0.0, default=_Peak())


def _mean(values: Iterable[float | None]) -> float | None:
    known = [value for value in values if value is not None]
    return fmean(known) if known else None
