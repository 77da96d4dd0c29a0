"""Judges a run's folder against its scenario's. Run files that are missing or damaged are findings."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Flags
from hushgrid.system.errors import BadInput
from hushgrid_testbed.check.envelopes import Envelopes
from hushgrid_testbed.check.evidence import Fault, Given, Lies, Named, Opening, Terms
from hushgrid_testbed.check.judge import judge
from hushgrid_testbed.check.setpoint_files import SetpointFiles
from hushgrid_testbed.check.verdict import Findings, Verdict
from hushgrid_testbed.scenario.grid import PROGRAMME
from hushgrid_testbed.scenario.scenario import load_scenario

T = TypeVar("T")


class _Summary(msgspec.Struct):
    deadline_s: float | None = None
    period_s: float | None = None


class _Enrolment(msgspec.Struct):
    at: float
    agents: int
    left: list[int]


class _Counted(msgspec.Struct):
    interval: int
    committed_at: float
    homes_enrolled: int


def check_run(
    scenario_folder: Path, run: Path, calls: Iterable[Iterable[Setpoints]] | None = None
) -> Verdict:
    """`calls` are all those to each host's equipment, if a witness saw them."""
    scenario = load_scenario(scenario_folder)
    if not run.is_dir():
        raise BadInput(f"{run}: no such folder. Give the one that was passed to `hushgrid run --out`")
    settings, found = scenario.settings, Findings()
    market = settings.price_floor, settings.price_cap, settings.min_homes
    summary = _summary(run / "summary.json", found)
    named_file = run / "named.jsonl"
    named = _lines(named_file, Named, 5, found) if named_file.exists() else ()
    orders_file = run / "orders.jsonl"
    terms = Terms(
        scenario.generator,
        settings.intervals,
        *market,
        summary.deadline_s,
        period_s=summary.period_s,
        min_share=settings.min_share,
        has_counted_each_kind=settings.min_share > 0,
        grid=scenario.grid,
        orders=[*_lines(orders_file, Given, 3, found)] if orders_file.exists() else None,
        enrolled=_enrolled(run, scenario.generator, found),
        premium=PROGRAMME.premium,
        envelopes=Envelopes(*scenario.envelopes_kw) if scenario.has_envelopes else None,
        lies=Lies(
            settings.faults.lie_kw, lambda: scenario.rating_kw, {each.interval: each.agents for each in named}
        ),
    )
    faults_file = run / "faults.jsonl"  # without it nobody has an excuse, which is the strict reading
    faults = list(_lines(faults_file, Fault, 5, found)) if faults_file.exists() else []
    records = _lines(run / "ledger.jsonl", dict[str, object], 3, found)
    acts = SetpointFiles(run / "setpoints", settings.intervals, found).each_interval()
    openings = _lines(run / "openings.jsonl", Opening, 6, found)
    return judge(
        terms, records, _in_order(scenario.each_interval()), _in_order(acts), faults, found, openings, calls
    )


def _enrolled(run: Path, generator: Flags, found: Findings) -> Callable[[int], Flags] | None:
    """An interval has whichever of the last two directories before its commit its record has counted."""
    if not (path := run / "enrolments.jsonl").exists():
        return None
    agents, published = np.arange(len(generator)), [*_lines(path, _Enrolment, 3, found)]
    enrolled = [(agents < each.agents) & ~np.isin(agents, each.left) for each in published]
    by_interval = {}
    for record in _lines(run / "ledger.jsonl", _Counted, 3, Findings()):
        for flags in enrolled[: sum(each.at < record.committed_at for each in published)][-2:]:
            if record.interval not in by_interval or (flags & ~generator).sum() == record.homes_enrolled:
                by_interval[record.interval] = flags
    return lambda interval: by_interval.get(interval, np.ones_like(generator))


def _summary(summary: Path, found: Findings) -> _Summary:
    """A run that was cut short has no summary."""
    try:
        return msgspec.json.decode(summary.read_bytes(), type=_Summary)
    except FileNotFoundError:
        return _Summary()
    except (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        found.add(4, None, f"{summary} is damaged: {error}")
        return _Summary()


def _lines(path: Path, kind: type[T], promise: int, found: Findings) -> Iterator[T]:
    decoder = msgspec.json.Decoder(kind)
    try:
        with path.open("rb") as file:
            for number, line in enumerate(file, 1):
                try:
                    if line.strip():
                        yield decoder.decode(line)
                except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                    found.add(promise, None, f"{path} line {number} is damaged: {error}")
    except OSError as error:
        found.add(promise, None, f"{path} can't be read: {error.strerror}")


def _in_order(items: Iterator[T]) -> Callable[[int], T]:
    """The judge asks for intervals in order, but may skip some."""
    numbered = enumerate(items)
    return lambda interval: next(item for number, item in numbered if number == interval)
