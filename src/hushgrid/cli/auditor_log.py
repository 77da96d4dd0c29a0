"""`hushgrid auditor-log`: what the auditor has allowed, and its warnings. It only reads.

Exits 1 if the log can't be read.
"""

import argparse
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from hushgrid.console.members.lines import Selection, as_json, selected, text_of
from hushgrid.ledger.audit.location import open_audit_reader
from hushgrid.ledger.audit.log import AuditReader
from hushgrid.protocol.auditor.warnings import WINDOW
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.review import Review, Reviewed, review_newest
from hushgrid.transport.config import load_config


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("config", type=Path, metavar="CONFIG", help="an auditor's TOML file")
    add("--first", type=int, metavar="INTERVAL", help=f"default: show {WINDOW} intervals")
    add("--last", type=int, metavar="INTERVAL", help="default: the newest")
    add("--agent", type=int, metavar="N", help="only when this agent was left out")
    # These two choose only what is printed, so there is no gain to measure. They are off so that a person
    # sees every interval. Turn on --warnings for the daily look, and --json for a program. See
    # journal/design/auditor-warnings.md.
    add("--warnings", action="store_true", help="only intervals with warnings")
    add("--json", action="store_true", help="a line of JSON for each interval, which names who was absent")


def main(arguments: argparse.Namespace) -> int:
    selection = Selection(arguments.first, arguments.last, arguments.agent, arguments.warnings)
    config = load_config(arguments.config, AuditorConfig)
    with closing(open_audit_reader(config.log, config.timetable)) as reader:
        reviewed = _reviewed(reader, selection)
        lines = (
            map(as_json, selected(reviewed, selection)) if arguments.json else text_of(reviewed, selection)
        )
        try:
            sys.stdout.writelines(lines)
            for report in reader.reports():
                print(f"Note: {report}", file=sys.stderr)
        except Unavailable as error:
            print(f"hushgrid auditor-log: {error}", file=sys.stderr)
            return 1
    return 0


def _reviewed(reader: AuditReader, selection: Selection) -> Iterator[Reviewed]:
    if selection.first is not None:
        review = Review(reader, selection.first)
    elif selection.last is not None:
        review = Review(reader, selection.last + 1 - WINDOW)
    else:
        review = review_newest(reader, WINDOW)
    yield from review.finished()
    yield from review.unfinished
