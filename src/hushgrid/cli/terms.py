"""`hushgrid enroll DIR terms`: the board signs the fee on imports, and the operator's envelopes."""

import argparse
import csv
import math
from dataclasses import replace
from datetime import datetime, time, timedelta
from pathlib import Path

import numpy as np

from hushgrid.cli.deployment import Deployment
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.terms import LEAST_ENVELOPE_KW, NO_TERMS
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Floats
from hushgrid.system.errors import BadInput

COLUMNS = ("agent", "import_kw", "export_kw")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--fee", type=float, help="per MWh that a home imports; default: as it is")
    parser.add_argument(
        "--envelopes", type=Path, metavar="FILE", help=f"all of them, as a CSV of {', '.join(COLUMNS)}"
    )


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if arguments.fee is None and arguments.envelopes is None:
        raise BadInput("give --fee, --envelopes or both")
    fleet, now = deployment.register.directory.fleet, deployment.last_closed_interval()
    first = 0 if now < 0 else _first_after_midnight(deployment.settings.timetable, now)
    # Whatever the clock says, it can only shift the date, and must take no envelope away.
    in_force = replace(fleet.terms_at(now), first_interval=0)
    newest = fleet.terms[-1] if fleet.terms else NO_TERMS
    terms = replace(newest, version=fleet.version + 1, first_interval=first)
    if arguments.fee is not None:
        terms = replace(terms, fee=arguments.fee)
    if arguments.envelopes is not None:
        terms = terms.with_envelopes(*_read_envelopes(arguments.envelopes, fleet))
    deployment.register.change_fleet(terms=(in_force, terms))
    deployment.check_clock(arguments.trust_clock)
    when = f"midnight on this machine's clock, which is interval {first}" if first else "the first interval"
    report = f"From {when}, the fee is {terms.fee:g} and {len(terms.agent):,} homes have an envelope."
    for way, limit_kw in ("import", terms.import_kw), ("export", terms.export_kw):
        if len(finite_kw := limit_kw[np.isfinite(limit_kw)]):
            report += f" They may {way} from {finite_kw.min():g} to {finite_kw.max():g} kW."
    return report


def _first_after_midnight(timetable: Timetable, interval: int) -> int:
    """Envelopes that changed from one interval to the next would set homes apart, as absences do."""
    gate_at = timetable.gate_at(interval)
    assert gate_at is not None and timetable.period_s
    midnight = datetime.combine(datetime.fromtimestamp(gate_at).date() + timedelta(days=1), time())
    return math.ceil((midnight.timestamp() - timetable.first_gate_at) / timetable.period_s)


def _read_envelopes(path: Path, fleet: Fleet) -> Floats:
    """Import and export limits by agent. An empty cell, or a home that is not listed, has none."""
    limits_kw = np.full((2, fleet.agents), np.inf)
    listed = set()
    for where, row in read_rows(path, COLUMNS):
        try:
            agent, own_kw = int(row[0]), [float(cell or "inf") for cell in row[1:]]
        except ValueError as error:
            raise BadInput(f"{where}: give an agent's number, and two limits in kW: {error}") from error
        if not 0 <= agent < fleet.agents or fleet.generator[agent] or agent in listed:
            raise BadInput(f"{where}: agent {agent} is not an enrolled home, or is listed twice")
        if not all(limit_kw >= LEAST_ENVELOPE_KW for limit_kw in own_kw):
            raise BadInput(
                f"{where}: a limit must be at least {LEAST_ENVELOPE_KW:g} kW, since homes that can't move "
                "hide nobody. Ask the operator for another proposal"
            )
        listed.add(agent)
        limits_kw[:, agent] = own_kw
    return limits_kw


def read_rows(path: Path, columns: tuple[str, ...]) -> list[tuple[str, list[str]]]:
    """Each row's place, for a message, and its cells in those columns."""
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            reader = csv.DictReader(file, skipinitialspace=True)
            if not set(columns) <= set(reader.fieldnames or ()):
                raise BadInput(f"{path}: its first line must name the columns {', '.join(columns)}")
            rows = [(f"{path} line {reader.line_num}", row) for row in reader]
    except (OSError, UnicodeDecodeError, csv.Error) as error:
        raise BadInput(f"{path}: can't read it as a CSV file: {error}") from error
    for where, row in rows:
        if None in row or None in row.values():  # how the reader shows a cell too many, or too few
            raise BadInput(f"{where}: give one cell for each column, and write decimals with a point")
    return [(where, [row[name] for name in columns]) for where, row in rows]
