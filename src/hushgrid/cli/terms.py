"""`hushgrid enroll DIR terms`: the board signs the fee on imports, and the operator's envelopes."""

import argparse
import math
import time
from dataclasses import replace
from datetime import date, datetime, timedelta
from pathlib import Path

import numpy as np

from hushgrid.cli.deployment import Deployment
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.terms import LEAST_ENVELOPE_KW, NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Floats
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput

COLUMNS = ("agent", "import_kw", "export_kw")
_FURTHEST_AHEAD = timedelta(days=366)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--fee", type=float, help="per MWh that a home imports; default: as it is")
    parser.add_argument(
        "--envelopes", type=Path, metavar="FILE", help=f"all of them, as a CSV of {', '.join(COLUMNS)}"
    )
    parser.add_argument(
        "--from",
        dest="day",
        type=date.fromisoformat,
        metavar="YYYY-MM-DD",
        help="the day at whose start they apply; default: tomorrow, if the auditor confirms the time",
    )
    # Gains: a script need not name the day (nothing to measure). Off because by a slow clock new envelopes
    # start at once. Turn it on if this machine's clock is kept set. See journal/design/counters-and-dates.md.
    parser.add_argument("--trust-clock", action="store_true", help="take tomorrow by this machine's clock")


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if arguments.fee is None and arguments.envelopes is None:
        raise BadInput("give --fee, --envelopes or both")
    fleet = deployment.register.directory.fleet
    terms = replace(fleet.terms[-1] if fleet.terms else NO_TERMS, version=fleet.version + 1)
    if arguments.fee is not None:
        terms = replace(terms, fee=arguments.fee)
    if arguments.envelopes is not None:
        terms = terms.with_envelopes(*_read_envelopes(arguments.envelopes, fleet))
    now, doubt = (
        deployment.last_closed_interval(),
        None if arguments.trust_clock else deployment.clock_problem(),
    )
    first, when = _start(deployment.settings.timetable, now, arguments.day, doubt)
    earlier = [each for each in fleet.terms if each.first_interval < first]
    if doubt is None:  # those that have been replaced go, but no clock takes an envelope away
        pending = (each for each in earlier if each.first_interval > now)
        earlier = [replace(fleet.terms_at(now), first_interval=0), *pending]
    deployment.register.change_fleet(terms=(*earlier, replace(terms, first_interval=first)))
    report = f"From {when}, the fee is {terms.fee:g} and {len(terms.agent):,} homes have an envelope."
    for way, limit_kw in ("import", terms.import_kw), ("export", terms.export_kw):
        if len(finite_kw := limit_kw[np.isfinite(limit_kw)]):
            report += f" They may {way} from {finite_kw.min():g} to {finite_kw.max():g} kW."
    return report


def _start(timetable: Timetable, now: int, day: date | None, doubt: str | None) -> tuple[int, str]:
    """The first interval of new terms, and its description. `doubt` is why `now` may be wrong.

    It is at midnight, since envelopes that changed within a day would set homes apart, as absences do.
    """
    if timetable.period_s is None or (now < 0 and not (day or doubt)):
        return 0, "the first interval"
    today = datetime.fromtimestamp(time.time()).date()
    if day is None and doubt:
        raise BadInput(
            f"nothing was signed. This machine's clock says that it is {today}, but {doubt}. "
            "Name the day on which the terms begin, as --from YYYY-MM-DD"
        )
    day = day or today + timedelta(days=1)
    midnight = datetime(day.year, day.month, day.day).timestamp()
    first = max(0, math.ceil((midnight - timetable.first_gate_at) / timetable.period_s))
    if first <= now or day > today + _FURTHEST_AHEAD:
        raise BadInput(
            f"--from {day}: give a day that has yet to begin, within a year. "
            f"This machine's clock says that it is {today}"
        )
    return first, f"the start of {day} in this machine's time zone, which is interval {first}"


def _read_envelopes(path: Path, fleet: Fleet) -> Floats:
    """Import and export limits by agent. An empty cell, or a home that is not listed, has none."""
    limits_kw = np.full((2, fleet.agents), np.inf)
    table, listed = read_csv(path, COLUMNS), set()
    own_kw = np.array([table.numbers(name, empty=math.inf) for name in COLUMNS[1:]])
    for row, agent in enumerate(table.whole_numbers("agent").tolist()):
        if agent >= fleet.agents or fleet.generator[agent] or agent in listed:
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
