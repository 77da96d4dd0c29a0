"""`hushgrid enroll DIR member` and `invite --from`: the board's work for its members, by their accounts."""

import argparse
import io
import itertools
import math
import sys
import time
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path

from hushgrid.authority import membership
from hushgrid.authority.accounts import Accounts, Member, key_of
from hushgrid.authority.deployment import Deployment, opened
from hushgrid.authority.hosts import Home
from hushgrid.authority.member_sheet import enter, read_accounts, read_ratings, read_sheet
from hushgrid.authority.register import Register
from hushgrid.cli.enroll import overview, witnesses
from hushgrid.cli.enroll.values import add_invitation_arguments, expiry
from hushgrid.cli.times import utc
from hushgrid.fleet.names import Peer
from hushgrid.system.calendar import Calendar
from hushgrid.system.csv_output import write_rows
from hushgrid.system.errors import BadInput

_LISTED = (
    "account", "name", "bus", "enrolled_kw", "state", "host", "agent", "earlier_agents", "earlier_kw",
    "invitation", "later_kw", "pending", "home_dates",
)  # fmt: skip


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("accounts", nargs="*", metavar="ACCOUNT", help="with none, it lists all as CSV")
    parser.add_argument("--from", dest="sheet", type=Path, metavar="CSV", help="the accounts in this file")
    step = parser.add_mutually_exclusive_group().add_argument
    step("--replace-box", action="store_true", help="print an invitation for a new box in the same home")
    step("--move-out", action="store_true", help="retire the home, and cut off its box")
    step("--move-in", action="store_true", help="print an invitation for a new home, after a move")
    step("--not-agent", type=int, metavar="N", help="take back an agent that a sheet named by mistake")
    add_invitation_arguments(parser)


def invite_from(arguments: argparse.Namespace) -> None:
    """The sheet's other columns are passed on, so that the output can feed a mail merge."""
    expires_at, sheet = expiry(arguments.days), read_sheet(arguments.sheet)
    with opened(arguments.folder) as deployment:
        register = deployment.register
        entered = enter(register, sheet, arguments.kw_from, arguments.as_of)
        members = Accounts(register).members(entered.accounts)
        rows = [row for row, member in enumerate(members) if membership.is_yet_to_join(member)]
        invited = [members[row] for row in rows]
        ratings_kw = [
            sheet.ratings_kw[row] or arguments.rating_kw or members[row].invited_rating_kw for row in rows
        ]
        if any(sheet.ratings_kw) and None in ratings_kw and math.isinf(deployment.settings.home_rating_kw):
            sheet.table.refuse(rows[ratings_kw.index(None)], "it has no fuse or rating_kw: fill one in")
        invitations = membership.invite(deployment, invited, expires_at, ratings_kw)
        rated = membership.rate(deployment, members, sheet.ratings_kw)
        if arguments.restored:
            register.store.note("accounts_lack_from", None)
        _save(deployment)
        is_pending = bool(deployment.pending_accounts)
    others = [each for each in sheet.table.other_columns if each[0].strip() not in ("", *_LISTED)]
    _print(
        ["account", "name", *(title for title, _ in others), "invitation"],
        (
            [member.account.account, member.account.name, *(cells[row] for _, cells in others), made.text()]
            for row, member, made in zip(rows, invited, invitations, strict=True)
        ),
    )
    joined = sum(member.home is not None for member in members)
    said = f"Of {len(members):,} members, {len(invited):,} are invited and {joined:,} have joined."
    if out := len(members) - len(invited) - joined:
        said += f" {out:,} have moved out, or had their invitation withdrawn: see `member --move-in`."
    if rated:
        said += f" {rated:,} homes have a new rating."
    if entered.changed:
        have = "have a change of kW pending," if is_pending else "have a new kW"
        said += f" {entered.changed:,} {have} from {entered.month}."
    if entered.with_later_kw:
        said += f" {entered.with_later_kw:,} keep a kW for a later month, which only its --kw-from changes."
    if entered.left_as_recovered:
        said += (
            f" {entered.left_as_recovered:,} keep the newer kW that `recover` brought back. If those are "
            "new changes, give this sheet again after the one with --restored."
        )
    print(said, *([how_to_use(arguments.folder, expires_at)] if invited else []), sep="\n", file=sys.stderr)


def how_to_use(folder: Path, expires_at: float) -> str:
    return (
        f"Each line enrols one home until {utc(expires_at)}. "
        f"Keep them from the operator, and keep this running: hushgrid enroll {folder} serve"
    )


def move_out(deployment: Deployment, arguments: argparse.Namespace) -> str:
    members = _named(deployment.register, arguments)
    moved = membership.move_out(deployment, members)
    before = f" {len(members) - moved:,} were out already." if moved < len(members) else ""
    so_many = f"{moved:,} member{'s' * (moved != 1)}"
    return f"Moved out {so_many}.{before} They are still paid for the events that they took part in."


def show_or_invite(arguments: argparse.Namespace) -> None:
    if arguments.replace_box or arguments.move_in:
        return _invite(arguments)
    with opened(arguments.folder) as deployment:
        if arguments.not_agent is not None:
            membership.take_back(deployment, _named(deployment.register, arguments), arguments.not_agent)
            _save(deployment)
        deployment.register.put_back_later_fields()
        pending = deployment.pending_accounts
        if arguments.accounts or arguments.sheet:
            shown = [_shown(deployment, each, pending) for each in _named(deployment.register, arguments)]
        else:
            accounts = Accounts(deployment.register)
            shown, members = [], accounts.members(accounts.all())
    if shown:
        return print(*shown, sep="\n\n")
    calendar = deployment.calendar
    month = calendar.month_of(time.time())
    return _print(_LISTED, (_listed(member, month, calendar, pending) for member in members))


def _invite(arguments: argparse.Namespace) -> None:
    expires_at = expiry(arguments.days)
    if arguments.replace_box and arguments.rating_kw:
        raise BadInput("a new box keeps its home's rating. To change that, use `rate`")
    with opened(arguments.folder) as deployment:
        members = _named(deployment.register, arguments)
        if arguments.replace_box:
            membership.check_have_own_box(deployment, members)
        else:
            membership.check_have_no_home(members)
        rated = read_ratings(arguments.sheet) if arguments.sheet and arguments.move_in else {}
        rows_kw = {
            account: rated[name] for name, account in Accounts(deployment.register).known(rated).items()
        }
        ratings_kw = [rows_kw.get(each.account, arguments.rating_kw) for each in members]
        invitations = membership.invite(deployment, members, expires_at, ratings_kw)
        _save(deployment)
    pairs = zip(members, invitations, strict=True)
    _print(
        ["account", "name", "invitation"],
        ([member.account.account, member.account.name, made.text()] for member, made in pairs),
    )
    if arguments.replace_box:
        print("An old box works until its new one joins. If it is stolen, `revoke` it now.", file=sys.stderr)
    print(how_to_use(arguments.folder, expires_at), file=sys.stderr)


def _save(deployment: Deployment) -> None:
    """A change to the accounts makes a new directory, so that the nodes keep an encrypted copy of it."""
    register, is_news = deployment.register, deployment.register.changed
    witnesses.check_against_nodes(deployment)
    deployment.save()
    witnesses.tell_auditor(deployment)
    sys.stderr.writelines(f"{line}\n" for line in overview.cut_short(deployment))
    if pending := len(deployment.pending_accounts):
        print(
            f"Pending: only this disk has the changes to {pending:,} account{'s' * (pending != 1)}. They are "
            "confirmed once a later command, or `serve`, reaches the auditor.",
            file=sys.stderr,
        )
    if is_news:
        if not deployment.is_served:
            print("No coordinator has a copy of this change yet. Run `backup`, or `serve`.", file=sys.stderr)
        if not register.servers.notes.accounts_changes[-1].encrypted:
            print("Warning: the nodes keep no copy of so large a change. Run `backup` now.", file=sys.stderr)
    if lacking := membership.what_accounts_lack(deployment):
        print(f"To do: {lacking}.", file=sys.stderr)


def _named(register: Register, arguments: argparse.Namespace) -> list[Member]:
    if not (names := arguments.accounts + (read_accounts(arguments.sheet) if arguments.sheet else [])):
        raise BadInput("name the accounts, or give a file of them as --from")
    accounts = Accounts(register)
    return accounts.members(accounts.named(names))


def _print(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")
    write_rows(sys.stdout, itertools.chain([titles], rows))


def _state(member: Member) -> str:
    is_current = member.is_invited and time.time() < member.account.invited_until
    if member.home:
        return "awaits a new box" if is_current else "joined"
    if member.is_invited:
        return "invited" if is_current else "invitation expired"
    return "moved out" if member.homes else "invitation withdrawn"


def _earlier_agents(member: Member) -> str:
    return " ".join(str(home.agent) for home in member.homes if not home.is_active)


def _dates(home: Home) -> str:
    dates = {"from": home.enrolled_at, "until": home.retired_at}
    spelled = (f" {word} {datetime.fromtimestamp(at, UTC).isoformat()}" for word, at in dates.items() if at)
    return f"{home.agent}{''.join(spelled)}"


def _listed(member: Member, month: str, calendar: Calendar, pending: set[str]) -> list[object]:
    account, home = member.account, member.home
    figures = account.kw_from(calendar).items()
    return [
        *(account.account, account.name, account.bus, account.kw_in(month, calendar), _state(member)),
        *((f"host-{home.host}", home.agent) if home else ("", "")),
        _earlier_agents(member),
        ", ".join(f"{kw} before {end}" for (_, kw), (end, _) in itertools.pairwise(figures) if end <= month),
        f"hushgrid-{member.open_number}" if member.is_invited else "",
        ", ".join(f"{kw} from {since}" for since, kw in figures if since > month),
        "yes" if key_of(account.account) in pending else "",
        ", ".join(_dates(home) for home in member.homes if home.enrolled_at or home.retired_at),
    ]


def _shown(deployment: Deployment, member: Member, pending: set[str]) -> str:
    account = member.account
    facts = {
        "account": account.account,
        "name": account.name,
        "bus": account.bus,
        "enrolled": ", then ".join(
            f"{kw:g} kW{since and ' from '}{since}"
            for since, kw in account.kw_from(deployment.calendar).items()
        ),
        "state": _state(member),
        **(_of_home(deployment, member.home.host, member.home.agent) if member.home else {}),
        "earlier agents": _earlier_agents(member),
        "pending": "no node has its last change" if key_of(account.account) in pending else "",
    }
    if member.is_invited:
        facts["invitation"] = f"{member.open_number}, until {utc(account.invited_until)}"
    lines = (
        f"{name:15} {text if text.isprintable() else repr(text)}" for name, text in facts.items() if text
    )
    return "\n".join(lines)


def _envelopes(deployment: Deployment, limits_kw: list[list[float]]) -> str:
    """Takes a home's limits by the charter's fees. Describes those in force, and each change to come."""
    now, steps = max(deployment.last_closed_interval(), 0), {"": "none"}
    for fee, both_kw in zip(deployment.register.servers.charter.fees, limits_kw, strict=True):
        limits = zip(both_kw, ("import", "export"), strict=True)
        text = ", ".join(f"{kw:g} kW of {way}" for kw, way in limits if kw < float("inf")) or "none"
        if fee.first_interval <= now:
            steps[""] = text
        elif text != [*steps.values()][-1]:
            steps[f"; from {deployment.day_of(fee.first_interval)}: "] = text
    return "".join(itertools.chain(*steps.items()))


def _of_home(deployment: Deployment, host: int, agent: int) -> dict[str, str]:
    register = deployment.register
    cell = register.hosts.cells[register.hosts.cell_of(host)]
    place = cell.agents["number"].searchsorted(agent)
    facts = {"home": f"agent {agent} on host-{host}, rated {cell.agents['rating_kw'][place]:g} kW"}
    facts["envelope"] = _envelopes(deployment, cell.limits_kw[place].tolist())
    for issued in register.certificates(Peer("host", host))[-1:]:
        facts["certificate"] = "revoked" if register.is_revoked(issued) else f"until {utc(issued.expires_at)}"
    return facts
