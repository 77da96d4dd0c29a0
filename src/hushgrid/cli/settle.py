"""`hushgrid settle`: the board writes each member's credit for a month's peak events.

The ledger comes from the operator, so it counts only if it is whole and the board's own directory bears out
its signatures. Exits 1 if it is not, and 2 on a bad argument.
"""

import argparse
import contextlib
import sys
from decimal import Decimal, InvalidOperation
from pathlib import Path

from hushgrid.authority.accounts import Accounts
from hushgrid.authority.deployment import Deployment, opened
from hushgrid.authority.ledgers import Ledgers
from hushgrid.authority.membership import what_accounts_lack
from hushgrid.authority.settled_months import note_settled, to_settle
from hushgrid.authority.settlement import attendance, credit
from hushgrid.cli.times import parse_month, parse_zone
from hushgrid.ledger.chain import BrokenChain
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.csv_output import write_rows
from hushgrid.system.errors import BadInput
from hushgrid.system.files import new_file

_COLUMNS = ("account", "name", "bus", "enrolled_kw", "event_intervals", "delivered_intervals", "credit")
_MOST_RATE = 10**9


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
    add("--zone", type=parse_zone, help="of the month, such as Europe/Berlin (default: the cooperative's)")
    # Gains: a look at the credits before the month is over (nothing to measure). Off so that nobody is paid
    # from a ledger that lacks an event. Turn it on for a trial. See journal/design/members.md.
    add("--so-far", action="store_true", help="only look, even if the ledgers lack some of the month")
    # Gains: a board that can reach no node can pay (nothing to measure). Off because a register that was put
    # back to an old copy would pay by old accounts. Turn it on if this folder is known to be the newest.
    # See journal/design/confirmed.md.
    add("--offline", action="store_true", help="pay by these accounts, though no node confirms them")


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
    with opened(arguments.dir) as deployment:
        _require_whole_books(deployment, arguments.offline)
        deployment.register.put_back_later_fields()
        accounts = Accounts(deployment.register)
        members, ledgers = accounts.members(accounts.all()), Ledgers(deployment)
        fitted = to_settle(deployment, arguments.month)
    if not members:
        raise BadInput(
            f"{arguments.dir} has no accounts. Enter them with `hushgrid enroll DIR invite --from`"
        )
    calendar = arguments.zone or deployment.calendar
    month = calendar.month(arguments.month) if arguments.zone else fitted
    counted = attendance(members, map(ledgers.read, arguments.ledger), month)
    gaps = [*ledgers.lacking(month, arguments.month)]
    if counted.is_open and not gaps:
        gaps = [f"the ledger ends within the last event of {arguments.month}. Ask for a later export"]
    if counted.awaits_receipts and not gaps:
        gaps = [
            f"the ledger ends while late receipts of {arguments.month} still come. Ask for a later export"
        ]
    if gaps and not arguments.so_far:
        raise BadInput("\n".join([*gaps, "For a look at the credits meanwhile, give --so-far"]))

    rows, total = [], Decimal("0.00")
    for member, delivered in zip(members, counted.delivered.tolist(), strict=True):
        account, kw = member.account, member.account.kw_in(arguments.month, calendar)
        total += (amount := credit(kw, arguments.rate, delivered, counted.event_intervals))
        rows.append(
            (account.account, account.name, account.bus, kw, counted.event_intervals, delivered, amount)
        )
    out.chmod(0o600)
    with out.open("w", encoding="utf-8", newline="") as file:
        write_rows(file, [_COLUMNS, *rows])
    stale = f" {counted.stale:,} of them were stale, which cost no member." if counted.stale else ""
    report = (
        f"{len(members):,} accounts are owed {total:,} in all, for the {counted.event_intervals:,} event "
        f"intervals of {arguments.month} in {calendar.zone}{' so far' * bool(gaps)}.{stale}"
    )
    notes = gaps or [*ledgers.unconfirmed(month)]
    if not arguments.so_far:  # a look binds no month
        with opened(arguments.dir) as deployment:
            note_settled(deployment, arguments.month, month)
    if month != calendar.month(arguments.month):
        span = " to ".join(map(calendar.spelled, month))
        notes.append(f"this goes from {span}, since it or a month beside it was settled in another zone")
    return "\nNote: ".join([report, *notes])


def _require_whole_books(deployment: Deployment, is_offline: bool) -> None:
    """An old copy of the register may lack a member, a home or a kW, and only a node can tell."""
    answered = deployment.check_against_nodes(outcome="nothing was written")
    if (written := deployment.last_written()) and written.fleet.version > deployment.register.version:
        folder = deployment.folder
        raise BadInput(
            f"the register in {folder} is older than its directory. Run: hushgrid enroll {folder} recover"
        )
    if deployment.may_be_behind:
        raise BadInput(f"nothing was written, because {deployment.why_it_may_be_behind}")
    if lacking := what_accounts_lack(deployment):
        raise BadInput(lacking)
    if answered and deployment.pending_accounts:
        deployment.tell_auditor()
    if not is_offline and (not answered or deployment.pending_accounts):
        raise BadInput(
            "nothing was written, because the auditor did not answer, so nothing confirms these accounts. "
            f"Start it, or if {deployment.folder} was never put back to a copy, give --offline. "
            "If it was, first run `enroll recover`"
        )
    deployment.register.store.commit(deployment.authority_folder)  # a node need answer a backup only once


def _parse_rate(text: str) -> Decimal:
    with contextlib.suppress(InvalidOperation):
        if 0 <= (rate := Decimal(text)) <= _MOST_RATE and rate == round(rate, 9):
            return rate
    raise argparse.ArgumentTypeError(f"{text[:40]!r} is not an amount such as 4.50")
