"""`hushgrid enroll DIR terms`: the board signs the fee on imports, and the operator's envelopes."""

import argparse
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
from hushgrid.system.csv_table import read_csv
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
