"""The board signs the fee on imports, and the operator's envelopes."""

import itertools
import math
import time
from dataclasses import replace
from datetime import date, timedelta
from pathlib import Path
from typing import NamedTuple

import numpy as np

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.register import Register
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.terms import LEAST_ENVELOPE_KW, NO_TERMS, HomeTerms, most_hidden_kw
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Floats, Ints
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.unit_columns import refuse_other_powers

COLUMNS = ("agent", "import_kw", "export_kw")
_FURTHEST_AHEAD = timedelta(days=366)


class Changed(NamedTuple):
    terms: list[HomeTerms]
    """Those that begin with the change, and then any that were signed for later days."""
    day: date | None
    """On which the change begins. It is None before the first gate."""
    replaced: list[int]
    """The first intervals of later changes to the same things, which no longer take place."""


def change(
    deployment: Deployment, fee: float | None, envelopes: Path | None, day: date | None, trust_clock: bool
) -> Changed:
    """Sets what is given from its day on. Whatever is None keeps every value and date that it has."""
    fleet = deployment.register.directory.fleet
    limits_kw = None if envelopes is None else _read_envelopes(envelopes, fleet)

    def altered(terms: HomeTerms) -> HomeTerms:
        terms = terms if fee is None else replace(terms, fee=fee)
        return terms if limits_kw is None else terms.with_envelopes(*limits_kw)

    now = deployment.last_closed_interval()
    doubt = None if trust_clock else deployment.clock_problem()
    first, day = _start(deployment, now, day, doubt)
    begins_at = deployment.calendar.start_of(day) if day else 0.0
    early = dict(deployment.register.servers.notes.early_terms)

    def start_of(terms: HomeTerms) -> tuple[int, float]:
        return terms.first_interval, early.get(terms.version, 0.0)

    start = first, 0.0 if first else begins_at
    earlier = [each for each in fleet.terms if start_of(each) < start]
    if doubt is None:  # those that have been replaced go, but no clock takes an envelope away
        pending = (each for each in earlier if each.first_interval > now and each.version)
        earlier = [replace(fleet.terms_at(now), first_interval=0), *pending]

    named = {name for name, given in (("fee", fee), ("envelopes", envelopes)) if given is not None}
    at_first = next((each for each in reversed(fleet.terms) if start_of(each) <= start), NO_TERMS)
    dated, replaced = [(begins_at, altered(replace(at_first, first_interval=first)))], []
    for before, later in itertools.pairwise([at_first, *(t for t in fleet.terms if start_of(t) > start)]):
        differences = _differences(before, later)
        if differences - named:
            dated.append((start_of(later)[1], altered(later)))
        if differences & named:
            replaced.append(later.first_interval)
    versions = itertools.count(max([fleet.version, *(each.version for each in fleet.terms)]) + 1)
    dated = [(at, replace(each, version=next(versions))) for at, each in dated]
    _sign(deployment.register, [*((start_of(each)[1], each) for each in earlier), *dated])
    return Changed([each for _, each in dated], day, replaced)


def carry_over(register: Register, before: Timetable, after: Timetable) -> None:
    """Numbers the terms by a new chain's intervals. Those that are still to come keep their start."""
    fleet, early = register.directory.fleet, dict(register.servers.notes.early_terms)
    by_start = {}
    for each in fleet.terms:
        at = early.get(each.version, 0.0)
        if each.first_interval and (gate_at := before.gate_at(each.first_interval)):
            midnight = fleet.calendar.start_of(fleet.calendar.day_of(gate_at))
            is_of_this_zone = first_interval_from(midnight, before) == each.first_interval
            at = midnight if is_of_this_zone else gate_at
        by_start[at if at > time.time() else 0.0] = replace(
            each, first_interval=first_interval_from(at, after)
        )
    _sign(register, [*by_start.items()])


def _sign(register: Register, dated: list[tuple[float, HomeTerms]]) -> None:
    """Takes each with the moment at which it begins, or zero. Only interval 0 needs that noted."""
    register.hosts.set_terms([each for _, each in dated])
    early = tuple((each.version, at) for at, each in dated if at and not each.first_interval)
    register.servers.change_notes(early_terms=early)


def _differences(one: HomeTerms, other: HomeTerms) -> set[str]:
    columns = (one.agent, other.agent), (one.import_kw, other.import_kw), (one.export_kw, other.export_kw)
    is_same = {"fee": one.fee == other.fee, "envelopes": all(np.array_equal(*pair) for pair in columns)}
    return {name for name in is_same if not is_same[name]}


def _start(deployment: Deployment, now: int, day: date | None, doubt: str | None) -> tuple[int, date | None]:
    """The first interval of new terms, and its day. `doubt` is why `now` may be wrong.

    It is at midnight, since envelopes that changed within a day would set homes apart, as absences do.
    """
    timetable, calendar = deployment.settings.timetable, deployment.calendar
    if timetable.period_s is None or (now < 0 and not (day or doubt)):
        return 0, None
    today = calendar.day_of(time.time())
    if day is None and doubt:
        raise BadInput(
            f"nothing was signed. This machine's clock says that it is {today}, but {doubt}. "
            "Name the day on which the terms begin, as --from YYYY-MM-DD"
        )
    day = day or today + timedelta(days=1)
    first = first_interval_from(calendar.start_of(day), timetable)
    if first <= now or day > today + _FURTHEST_AHEAD:
        raise BadInput(
            f"--from {day}: give a day that has yet to begin, within a year. "
            f"This machine's clock says that it is {today}"
        )
    return first, day


def _read_envelopes(path: Path, fleet: Fleet) -> Floats:
    """Import and export limits by agent. An empty cell, or a home that is not listed, has none."""
    limits_kw = np.full((2, fleet.agents), np.inf)
    is_home = np.zeros(fleet.agents, np.bool_)
    for cell in map(fleet.cell, fleet.cells):
        is_home[cell.agent_numbers] = ~cell.generator
    table, listed = read_csv(path, COLUMNS), set()
    refuse_other_powers(table)
    own_kw = np.array([table.numbers(name, empty=math.inf) for name in COLUMNS[1:]])
    for row, agent in enumerate(table.whole_numbers("agent").tolist()):
        if agent >= fleet.agents or not is_home[agent] or agent in listed:
            table.refuse(row, f"agent {agent} is not an enrolled home, or is listed twice")
        if min(own_kw[:, row]) < LEAST_ENVELOPE_KW:
            table.refuse(
                row,
                f"a limit must be at least {LEAST_ENVELOPE_KW:g} kW, since homes that can't move hide "
                "nobody. Ask the operator for another proposal",
            )
        listed.add(agent)
        limits_kw[:, agent] = own_kw[:, row]
    _check_cover(path, np.flatnonzero(fleet.homes), limits_kw[0, fleet.homes])
    return limits_kw


def _check_cover(path: Path, homes: Ints, import_kw: Floats) -> None:
    """Refuses envelopes under which a few homes would respond to prices at which the crowd can't."""
    most_kw = most_hidden_kw(import_kw)
    if len(exposed := homes[import_kw > most_kw]):
        raise BadInput(
            f"{path}: over three quarters of the homes may import under {most_kw:g} kW, so the totals would "
            f"show the bids of the {len(exposed):,} with far more room, such as agent {exposed[0]}. "
            f"Give those an import_kw of at most {most_kw:g}, or ask the operator for another proposal"
        )


def first_interval_from(wall_s: float, timetable: Timetable) -> int:
    """Returns the first whose gate closes at that moment or later."""
    assert timetable.period_s is not None
    return max(0, math.ceil((wall_s - timetable.first_gate_at) / timetable.period_s))
