"""Reads the board's spreadsheet of members, and brings the accounts into line with it."""

import math
import re
import time
import unicodedata
from collections.abc import Container, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.authority.accounts import Account, Accounts, Figure, key_of, plain
from hushgrid.authority.fuses import rating_of_fuse
from hushgrid.authority.register import Register
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.calendar import Calendar
from hushgrid.system.csv_table import CsvTable, read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.unit_columns import refuse_other_powers

MOST_ROWS = 1_000_000
_MOST_CHARACTERS = 200
_IF_MISTYPED = "If an earlier sheet named the wrong agent, take that back with `member --not-agent`"
_IF_A_MEMBER = "If it is a member, first give it in a sheet of its own"
_ROUNDED = re.compile(r"\d([.,]\d+E\+?|E\+)\d+", re.IGNORECASE)
_ABOUT_A_FUSE = re.compile(
    r"(?<!re)(?<!con)(?<!dif)fus(e|ing)|breaker|(?<![a-z])amp(s|eres?|erage)(?![a-z])", re.IGNORECASE
)
_MARKED_NUMBER = re.compile(r"(?![0-9]+$)[\W_]*\d[\d\W_]*")
_FORMULAS_ERROR = re.compile(r"#\D+|#\w+/0!|Err:\d+")
_TOTAL = re.compile(
    r"\b((grand|sub)[ -]?)?(total[set]?|totaal|sum(m?[ae])?|somme|gesamt(summe|ergebnis)?)\b:?", re.IGNORECASE
)


class Row(NamedTuple):
    """A value is None if the sheet does not give it. The account then keeps what it has."""

    account: str
    enrolled_kw: float
    name: str | None
    bus: str | None
    agent: int | None


@dataclass(frozen=True)
class Sheet:
    table: CsvTable
    rows: list[Row]
    ratings_kw: list[float | None]
    """Each row's own, or else that of its fuse, if it has either."""


class Entered(NamedTuple):
    accounts: list[Account]
    """Each row's, as it now is."""
    month: str
    changed: int
    """So many have another kW from that month on."""
    with_later_kw: int
    """So many keep a figure for a later month."""
    left_as_recovered: int
    """So many have another kW than their rows, which were taken to be from before a restore."""


def read_sheet(path: Path) -> Sheet:
    table = _read(path, ("account", "enrolled_kw"), ("name", "bus", "agent"))
    refuse_other_powers(table)
    accounts, powers = _accounts_in(table), table.numbers("enrolled_kw").tolist()
    not_given = [None] * len(accounts)
    for row, kw in enumerate(powers):
        if not 0 <= kw <= MAX_AGENT_KW:
            table.refuse(row, f"enrolled_kw is {kw:g}, not from 0 to {MAX_AGENT_KW:.0f}")
    agents = [_agent(table, row, cell) for row, cell in enumerate(table.cells.get("agent", not_given))]
    names, buses = table.cells.get("name", not_given), table.cells.get("bus", not_given)
    return Sheet(table, [*map(Row, accounts, powers, names, buses, agents)], _ratings_in(table))


def _ratings_in(table: CsvTable) -> list[float | None]:
    ratings_kw: list[float | None] = [None] * len(table.lines)
    for row, fuse in enumerate(table.cells.get("fuse", ())):
        try:
            ratings_kw[row] = rating_of_fuse(fuse) if fuse else None
        except BadInput as error:
            table.refuse(row, str(error))
    if "rating_kw" in table.cells:
        for row, kw in enumerate(table.numbers("rating_kw", empty=math.nan).tolist()):
            if table.cells["rating_kw"][row]:
                if not 0 < kw <= MAX_AGENT_KW:
                    table.refuse(row, f"rating_kw is {kw:g}, not above 0 and up to {MAX_AGENT_KW:.0f}")
                ratings_kw[row] = kw
    return ratings_kw


def read_accounts(path: Path) -> list[str]:
    """Reads only the accounts of a sheet, which may have no other column."""
    return _accounts_in(read_csv(path, ("account",)))


def read_ratings(path: Path) -> dict[str, float]:
    """Returns by account the rating of each row that gives one."""
    table = _read(path, ("account",), ())
    return {name: kw for name, kw in zip(_accounts_in(table), _ratings_in(table), strict=True) if kw}


def _read(path: Path, required: tuple[str, ...], optional: tuple[str, ...]) -> CsvTable:
    """Reads the columns of ratings too. One that only looks like `fuse` would leave homes misrated."""
    table = read_csv(path, required, (*optional, "fuse", "rating_kw"))
    is_rated = any(table.cells.get("fuse", ())) or all(table.cells.get("rating_kw", [""]))
    for title, _ in () if is_rated else table.other_columns:
        if _ABOUT_A_FUSE.search(title):
            raise BadInput(f"{path}: column {title!r} looks like fuse: give it that name, or rename it")
    return table


def enter(register: Register, sheet: Sheet, month: str | None, as_of: str | None = None) -> Entered:
    """Every row's kW counts from that `month` on. With none, those that are new count from this month.

    No figure for a later month is lost by that. After a restore, `as_of` stands for this month.
    """
    accounts, calendar, now = Accounts(register), register.servers.charter.calendar, time.time()
    if as_of:
        now = min(now, sum(calendar.month(as_of)) / 2)
    start = Figure(month, 0.0) if month else Figure(calendar.month_of(now), 0.0, now)
    known = accounts.known(row.account for row in sheet.rows)
    refuse_totals(sheet, known)
    _refuse_respelled(sheet, known, register)
    before = [known.get(row.account) or _opened(row, month) for row in sheet.rows]
    whole = register.accounts.known_whole()
    entered = [_updated(*pair, start, calendar, whole) for pair in zip(before, sheet.rows, strict=True)]
    accounts.put(entered)
    if any(row.agent is not None for row in sheet.rows):
        entered = _with_named_homes(register, sheet, entered)
        accounts.put(entered)
    changed = sum(
        old.kw_in(start.month, calendar) != new.kw_in(start.month, calendar)
        for old, new in zip(before, entered, strict=True)
    )
    with_later = sum(max(each.kw_from(calendar)) > start.month for each in known.values())
    left = sum(
        key_of(each.account) in whole and each.kw_in(start.month, calendar) != row.enrolled_kw
        for each, row in zip(entered, sheet.rows, strict=True)
    )
    return Entered(entered, start.month, changed, with_later, left)


def _refuse_respelled(sheet: Sheet, known: Mapping[str, Account], register: Register) -> None:
    """A new number with marks in it may be a known account in another format, unless the sheet has both."""
    listed = {key_of(each.account) for each in known.values()}
    meant = {}
    for place, row in enumerate(sheet.rows):
        if row.account not in known and _MARKED_NUMBER.fullmatch(row.account):
            digits = "".join(str(unicodedata.digit(each, each)) for each in row.account)
            for spelling in digits, re.sub(r"[.,]0+\D*$", "", digits):
                meant[re.sub(r"\D", "", spelling).lstrip("0")] = place
    for key in register.accounts.with_keys(meant.keys() - listed):
        said = f"account {sheet.rows[meant[key]].account!r} looks like {key} in another format"
        sheet.table.refuse(meant[key], f"{said}. If it is another member, give both in one sheet")


def _opened(row: Row, month: str | None) -> Account:
    """Returns a new account. If its kW counts from a month, it has none before that."""
    return Account(plain(row.account), "", "", (Figure("", 0.0 if month else row.enrolled_kw),))


def _updated(account: Account, row: Row, start: Figure, calendar: Calendar, whole: set[str]) -> Account:
    """A row with no month is no news if it means the kW that is in force.

    One with a month is kept even so, or a correction of an earlier month would change it.
    After a restore, old sheets are given again. An account that is `whole` has had them already.
    """
    kw, given = row.enrolled_kw, {account.kw_from(calendar).get(start.month)}
    if start.entered_at is not None:
        given.add(account.kw_in(start.month, calendar))
    if key_of(account.account) in whole:
        is_to_come = start.month > calendar.month_of(time.time())
        given.update(each.kw for each in account.enrolled_kw if each.month == start.month or not is_to_come)
    if start.entered_at is not None and kw not in given:
        kw = _meant_for(start.month, kw, account, calendar)
    added = () if kw in given else (start._replace(kw=kw),)
    name = account.name if row.name is None else row.name
    bus = account.bus if row.bus is None else row.bus
    return msgspec.structs.replace(account, name=name, bus=bus, enrolled_kw=account.enrolled_kw + added)


def _meant_for(month: str, kw: float, account: Account, calendar: Calendar) -> float:
    """A row that repeats a later month's kW does not start it early, but undoes the plain runs since then."""
    is_to_come = any(since > month and later == kw for since, later in account.kw_from(calendar).items())
    figures = account.enrolled_kw
    places = [place for place, each in enumerate(figures) if each.month > month and each.kw == kw]
    if not (is_to_come and places):
        return kw
    kept = [each for place, each in enumerate(figures) if place <= places[-1] or each.entered_at is None]
    return msgspec.structs.replace(account, enrolled_kw=tuple(kept)).kw_in(month, calendar)


def _with_named_homes(register: Register, sheet: Sheet, of_rows: list[Account]) -> list[Account]:
    """Gives accounts the agents that their rows name, even retired ones. No home may be paid for twice."""
    accounts = Accounts(register)
    members = {key_of(each.account.account): each for each in accounts.members(accounts.all())}
    owners = {home.agent: each for each in members.values() for home in each.homes}
    named = (row.agent for row in sheet.rows if row.agent is not None)
    is_active = {home.agent: home.is_active for home in register.hosts.homes(named)}
    entered = []
    for place, row in enumerate(sheet.rows):
        member, agent = members[key_of(of_rows[place].account)], row.agent
        if agent is None or owners.get(agent) is member:
            entered.append(member.account)
            continue
        if agent in owners:
            owner = owners[agent].account.account
            sheet.table.refuse(place, f"agent {agent} belongs to account {owner!r}. {_IF_MISTYPED}")
        if agent not in is_active:
            sheet.table.refuse(place, f"agent {agent} is not an enrolled home")
        if is_active[agent] and (member.home or member.is_invited):
            sheet.table.refuse(
                place, f"this account has another home, or an invitation: move it out first. {_IF_MISTYPED}"
            )
        owners[agent] = member
        entered.append(msgspec.structs.replace(member.account, agents=(*member.account.agents, agent)))
    return entered


def _accounts_in(table: CsvTable) -> list[str]:
    accounts, first_rows = table.cells["account"], dict[str, int]()
    if not 0 < len(accounts) <= MOST_ROWS:
        raise BadInput(f"{table.path}: it must have from 1 to {MOST_ROWS:,} members, not {len(accounts):,}")
    for name, cells in table.cells.items():
        for row, cell in enumerate(cells):
            if len(cell) > _MOST_CHARACTERS:
                table.refuse(row, f"{name} has over {_MOST_CHARACTERS} characters")
    for row, account in enumerate(accounts):
        if not (key := key_of(plain(account))) or not key.isprintable():
            table.refuse(row, "account is empty, or has a character that does not show")
        if _ROUNDED.fullmatch(key):
            table.refuse(row, f"account is {account}, which a spreadsheet has rounded: format it as text")
        if _FORMULAS_ERROR.fullmatch(account):
            table.refuse(row, f"account is {account}, which is a formula's error")
        if (first := first_rows.setdefault(key, row)) != row:
            table.refuse(row, f"account {account!r} is on line {table.lines[first]} too")
    return accounts


def refuse_totals(sheet: Sheet, known: Container[str] = ()) -> None:
    """Refuses a sheet that has a row of totals. An account that is `known` is none, whatever its words."""
    rows = sheet.rows
    labelled = {place for place, row in enumerate(rows) if _TOTAL.search(row.account)}
    shapes = {_shape(row.account) for place, row in enumerate(rows) if labelled and place not in labelled}
    for place in sorted(labelled):
        label = rows[place].account
        is_unlike = rows[place].agent is None and shapes and _shape(label) not in shapes
        if label not in known and (_TOTAL.fullmatch(label) or is_unlike):
            sheet.table.refuse(place, f"this is a row of totals: delete it. {_IF_A_MEMBER}")
    for place in 0, len(rows) - 1:
        if rows[place].account not in known and _is_total_of(rows[place], rows[:place] + rows[place + 1 :]):
            sheet.table.refuse(place, f"this is a row of totals: delete it. {_IF_A_MEMBER}")


def _is_total_of(row: Row, others: list[Row]) -> bool:
    """In any language, a row of totals has the others' kW, and does not look like them."""
    if len(others) < 2 or row.agent is not None or not row.enrolled_kw:
        return False
    if not math.isclose(row.enrolled_kw, math.fsum(each.enrolled_kw for each in others), rel_tol=1e-3):
        return False
    if _TOTAL.search(row.name or "") or key_of(row.account) == str(len(others)):
        return True
    if row.name:
        return False
    if all(each.name for each in others):
        return True
    has_a_word = re.search(r"[^\W\d]{2}", row.account) is not None
    return has_a_word and _shape(row.account) not in {_shape(each.account) for each in others}


def _shape(account: str) -> str:
    """Returns `a-9` for `HG-1001`."""
    return re.sub(r"\d+", "9", re.sub(r"[^\W\d]+", "a", key_of(plain(account))))


def _agent(table: CsvTable, row: int, cell: str | None) -> int | None:
    if not cell:
        return None
    if (found := re.fullmatch(r"([0-9]{1,9})([.,]0{1,2})?", cell)) is None:
        table.refuse(row, f"agent is {cell[:40]!r}, not an agent's number")
    return int(found[1])
