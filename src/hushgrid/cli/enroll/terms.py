"""`hushgrid enroll DIR terms`: the board signs the fee on imports, and the operator's envelopes."""

import argparse
from datetime import date
from pathlib import Path

import numpy as np

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.terms import COLUMNS
from hushgrid.authority.terms import change as change_terms
from hushgrid.market.terms import HomeTerms
from hushgrid.system.errors import BadInput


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
    (terms, *later), day, replaced = change_terms(
        deployment, arguments.fee, arguments.envelopes, arguments.day, arguments.trust_clock
    )
    day_of = deployment.day_of
    when = "the first interval"
    if day:
        when = f"the start of {day} in {deployment.calendar.zone}, which is interval {terms.first_interval}"
    lines = [_described(terms, when), *(_described(each, str(day_of(each.first_interval))) for each in later)]
    lines += [
        f"This replaces what was signed for {day_of(interval)}. To keep that, sign it again with its --from."
        for interval in replaced
    ]
    return "\n".join(lines)


def _described(terms: HomeTerms, when: str) -> str:
    report = f"From {when}, the fee is {terms.fee:g} and {len(terms.agent):,} homes have an envelope."
    for way, limit_kw in ("import", terms.import_kw), ("export", terms.export_kw):
        if len(finite_kw := limit_kw[np.isfinite(limit_kw)]):
            report += f" They may {way} from {finite_kw.min():g} to {finite_kw.max():g} kW."
    return report
