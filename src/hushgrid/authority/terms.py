"""The board signs the fee on imports, and the operator's envelopes."""

import math
import time
from dataclasses import replace
from datetime import date, datetime, timedelta
from pathlib import Path

import numpy as np

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.terms import LEAST_ENVELOPE_KW, NO_TERMS, HomeTerms
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Floats
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput

COLUMNS = ("agent", "import_kw", "export_kw")
_FURTHEST_AHEAD = timedelta(days=366)


def change(
    deployment: Deployment, fee: float | None, envelopes: Path | None, day: date | None, trust_clock: bool
) -> tuple[HomeTerms, date | None]:
    """Returns the new terms, and the day on which they begin. That is None before the first gate."""
    fleet = deployment.register.directory.fleet
    terms = replace(fleet.terms[-1] if fleet.terms else NO_TERMS, version=fleet.version + 1)
    if fee is not None:
        terms = replace(terms, fee=fee)
    if envelopes is not None:
        terms = terms.with_envelopes(*_read_envelopes(envelopes, fleet))
    now = deployment.last_closed_interval()
    doubt = None if trust_clock else deployment.clock_problem()
    first, day = _start(deployment.settings.timetable, now, day, doubt)
    earlier = [each for each in fleet.terms if each.first_interval < first]
    if doubt is None:  # those that have been replaced go, but no clock takes an envelope away
        pending = (each for each in earlier if each.first_interval > now)
        earlier = [replace(fleet.terms_at(now), first_interval=0), *pending]
    terms = replace(terms, first_interval=first)
    deployment.register.hosts.set_terms([*earlier, terms])
    return terms, day


def _start(timetable: Timetable, now: int, day: date | None, doubt: str | None) -> tuple[int, date | None]:
    """The first interval of new terms, and its day. `doubt` is why `now` may be wrong.

    It is at midnight, since envelopes that changed within a day would set homes apart, as absences do.
    """
    if timetable.period_s is None or (now < 0 and not (day or doubt)):
        return 0, None
    today = datetime.fromtimestamp(time.time()).date()
    if day is None and doubt:
        raise BadInput(
            f"nothing was signed. This machine's clock says that it is {today}, but {doubt}. "
            "Name the day on which the terms begin, as --from YYYY-MM-DD"
        )
    day = day or today + timedelta(days=1)
    first = first_interval_on(day, timetable)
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
    return limits_kw


def first_interval_on(day: date, timetable: Timetable) -> int:
    """Returns the first whose gate is on that day or later."""
    assert timetable.period_s is not None
    midnight = datetime(day.year, day.month, day.day).timestamp()
    return max(0, math.ceil((midnight - timetable.first_gate_at) / timetable.period_s))
