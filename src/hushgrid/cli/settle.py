"""`hushgrid settle`: the board writes each member's credit for a month's peak events.

The ledger comes from the operator, so it counts only if it is whole and the board's own directory bears out
its signatures. Exits 1 if it is not, and 2 on a bad argument.
"""

import argparse
import contextlib
import itertools
import math
import sys
from collections.abc import Iterator, Sequence
from datetime import UTC, tzinfo
from decimal import Decimal, InvalidOperation
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo

from hushgrid.authority.accounts import Accounts
from hushgrid.authority.deployment import opened
from hushgrid.authority.settlement import Month, attendance, credit
from hushgrid.cli.times import parse_month, utc
from hushgrid.fleet.directory import BadDirectory, Directory
from hushgrid.fleet.directory.files import read_directory
from hushgrid.ledger.chain import BrokenChain
from hushgrid.ledger.source import records_at
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import was_genuine
from hushgrid.system.csv_output import write_rows
from hushgrid.system.errors import BadInput
from hushgrid.system.files import new_file
from hushgrid.transport.membership import ListedKeys

_COLUMNS = ("account", "name", "bus", "enrolled_kw", "event_intervals", "delivered_intervals", "credit")
_MOST_RATE = 10**9


class _Span(NamedTuple):
    """The gates of a ledger's first record and of its last."""

    first_at: float
    last_at: float
    path: Path


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("month", type=parse_month, metavar="MONTH", help="such as 2027-01")
    add("--rate", type=_parse_rate, required=True, help="for each enrolled kW, for the month")
    add("--dir", type=Path, default=Path(), help="made by `hushgrid init` (default: this folder)")
    add(
        "--ledger",
        type=Path,
        required=True,
        action="append",
        help="an export (.jsonl), a backup, or a config with a [ledger] table; once for each chain",
    )
    add("--out", type=Path, help="a new CSV file (default: credits-MONTH.csv)")
    add("--zone", type=_parse_zone, default=UTC, help="of the month, such as Europe/Berlin (default: UTC)")
    # Gains: a look at the credits before the month is over (nothing to measure). Off so that nobody is paid
    # from a ledger that lacks an event. Turn it on for a trial. See journal/design/members.md.
    add("--so-far", action="store_true", help="accept ledgers that lack some of the month")


def main(arguments: argparse.Namespace) -> int:
    out = arguments.out or Path(f"credits-{arguments.month}.csv")
    try:
        with new_file(out) as draft:
            report = _settle(arguments, draft)
    except (BrokenChain, Unavailable) as error:
        print(f"hushgrid settle: nothing was written: {error}", file=sys.stderr)
        return 1
    print(f"Wrote {out}. {report}")
    return 0


def _settle(arguments: argparse.Namespace, out: Path) -> str:
    month = Month.named(arguments.month, arguments.zone)
    with opened(arguments.dir) as deployment:
        accounts = Accounts(deployment.register)
        members, directory = accounts.members(accounts.all()), deployment.register.directory
    if not members:
        raise BadInput(
            f"{arguments.dir} has no accounts. Enter them with `hushgrid enroll DIR invite --from`"
        )
    directories = [directory]
    for path in sorted(arguments.dir.glob("chain-*.signed")):
        try:
            directories.append(read_directory(path, deployment.register.authority.key.public_key()))
        except (OSError, BadDirectory) as error:
            raise BadInput(f"{path}: can't use it as an earlier chain's directory: {error}") from error

    spans: list[_Span] = []
    counted = attendance(members, (_genuine(path, directories, spans) for path in arguments.ledger), month)
    newest = _newest(spans)
    if not arguments.so_far:
        _require_every_chain(month, directories, spans)
    if (is_early := newest.last_at < month.ends_at) and not arguments.so_far:
        raise BadInput(
            f"{newest.path} ends at {utc(newest.last_at)}, before {arguments.month} does, so it may lack "
            "events. Ask the operator for a later export, or give --so-far"
        )

    rows, total = [], Decimal("0.00")
    for member, delivered in zip(members, counted.delivered.tolist(), strict=True):
        account, kw = member.account, member.account.kw_in(arguments.month)
        total += (amount := credit(kw, arguments.rate, delivered, counted.event_intervals))
        rows.append(
            (account.account, account.name, account.bus, kw, counted.event_intervals, delivered, amount)
        )
    out.chmod(0o600)
    with out.open("w", encoding="utf-8", newline="") as file:
        write_rows(file, [_COLUMNS, *rows])
    until = f", up to {utc(newest.last_at)}" if is_early else ""
    stale = f" {counted.stale:,} of them were stale, and earned nobody anything." if counted.stale else ""
    return (
        f"{len(members):,} accounts are owed {total:,} in all, for the {counted.event_intervals:,} event "
        f"intervals of {arguments.month}{until}.{stale}"
    )


def _genuine(path: Path, directories: Sequence[Directory], spans: list[_Span]) -> Iterator[Record]:
    """Yields its records, and then adds it to `spans`. The last one's signatures vouch for them all."""
    first = last = None
    for last in records_at(path):
        first = first or last
        yield last
    if first is None or last is None:
        raise BadInput(f"{path} has no records")
    if not any(was_genuine(last, ListedKeys(directory)) for directory in directories):
        raise BrokenChain(
            f"{path} is another market's, or forged: its last record lacks this one's signatures"
        )
    spans.append(_Span(first.gate_closed_at, last.gate_closed_at, path))


def _require_every_chain(month: Month, directories: Sequence[Directory], spans: list[_Span]) -> None:
    starts = sorted(each.chain.timetable.first_gate_at for each in directories if each.chain)
    for begins_at, ends_at in itertools.pairwise([*starts, math.inf]):
        is_given = any(begins_at <= span.last_at < ends_at for span in spans)
        if begins_at < month.ends_at and month.starts_at < ends_at and not is_given:
            raise BadInput(
                f"a chain of this month began at {utc(begins_at)}: give its ledger too, or --so-far"
            )


def _newest(spans: list[_Span]) -> _Span:
    for earlier, later in itertools.pairwise(sorted(spans)):
        if later.first_at <= earlier.last_at:
            raise BadInput(f"{earlier.path} and {later.path} overlap. Give each chain of records once")
    return max(spans)


def _parse_rate(text: str) -> Decimal:
    with contextlib.suppress(InvalidOperation):
        if 0 <= (rate := Decimal(text)) <= _MOST_RATE and rate == round(rate, 9):
            return rate
    raise argparse.ArgumentTypeError(f"{text[:40]!r} is not an amount such as 4.50")


def _parse_zone(text: str) -> tzinfo:
    try:
        return ZoneInfo(text)
    except (KeyError, ValueError, OSError) as error:
        raise argparse.ArgumentTypeError(f"{text[:40]!r} is not a zone such as Europe/Berlin") from error
