"""Reads the board's spreadsheet of members, and brings the accounts into line with it."""

import re
import time
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.authority.accounts import Account, Accounts, key_of
from hushgrid.authority.register import Register
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.csv_table import CsvTable, read_csv
from hushgrid.system.errors import BadInput

MOST_ROWS = 1_000_000
_MOST_CHARACTERS = 200
_ROUNDED = re.compile(r"\d([.,]\d+)?E\+\d+", re.IGNORECASE)
_TOTAL = re.compile(r"((grand|sub) ?)?(totals?|sum):?", re.IGNORECASE)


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


def read_sheet(path: Path) -> Sheet:
    table = read_csv(path, ("account", "enrolled_kw"), ("name", "bus", "agent"))
    accounts, powers = _accounts_in(table), table.numbers("enrolled_kw").tolist()
    not_given = [None] * len(accounts)
    for row, kw in enumerate(powers):
        if not 0 <= kw <= MAX_AGENT_KW:
            table.refuse(row, f"enrolled_kw is {kw:g}, not from 0 to {MAX_AGENT_KW:.0f}")
    agents = [_agent(table, row, cell) for row, cell in enumerate(table.cells.get("agent", not_given))]
    names, buses = table.cells.get("name", not_given), table.cells.get("bus", not_given)
    return Sheet(table, [*map(Row, accounts, powers, names, buses, agents)])


def read_accounts(path: Path) -> list[str]:
    """Reads only the accounts of a sheet, which may have no other column."""
    return _accounts_in(read_csv(path, ("account",)))


def enter(register: Register, sheet: Sheet, month: str | None) -> list[Account]:
    """Returns each row's account as it now is.

    Every row's kW counts from that `month` on. With none, those that have changed count from this month.
    """
    accounts = Accounts(register)
    known = accounts.known(row.account for row in sheet.rows)
    entered = [_updated(known.get(key_of(row.account)), row, month) for row in sheet.rows]
    accounts.put(entered)
    if any(row.agent is not None for row in sheet.rows):
        entered = _with_named_homes(register, sheet)
        accounts.put(entered)
    return entered


def this_month() -> str:
    return time.strftime("%Y-%m", time.gmtime())


def _updated(before: Account | None, row: Row, month: str | None) -> Account:
    if before is None:
        return Account(row.account, row.name or "", row.bus or "", (("", row.enrolled_kw),))
    figures, since = before.enrolled_kw, month or this_month()
    if month or figures[-1][1] != row.enrolled_kw:
        figures = tuple(each for each in figures if each[0] < since)
    if figures[-1][1] != row.enrolled_kw:
        figures += ((since, row.enrolled_kw),)
    name = before.name if row.name is None else row.name
    bus = before.bus if row.bus is None else row.bus
    return msgspec.structs.replace(before, name=name, bus=bus, enrolled_kw=figures)


def _with_named_homes(register: Register, sheet: Sheet) -> list[Account]:
    """Gives accounts the agents that their rows name. No home may be paid for twice."""
    accounts = Accounts(register)
    members = {key_of(each.account.account): each for each in accounts.members(accounts.all())}
    owners = {home.agent: each for each in members.values() for home in each.homes}
    named = (row.agent for row in sheet.rows if row.agent is not None)
    active = {agent for agent, _, is_active in register.hosts.homes(named) if is_active}
    entered = []
    for place, row in enumerate(sheet.rows):
        member, agent = members[key_of(row.account)], row.agent
        if agent is None or owners.get(agent) is member:
            entered.append(member.account)
            continue
        if agent in owners:
            sheet.table.refuse(place, f"agent {agent} belongs to account {owners[agent].account.account!r}")
        if agent not in active:
            sheet.table.refuse(place, f"agent {agent} is not an enrolled home")
        if member.home or member.is_invited:
            sheet.table.refuse(place, "this account has another home, or an invitation: move it out first")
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
        if not (key := key_of(account)) or not key.isprintable():
            table.refuse(row, "account is empty, or has a character that does not show")
        if _ROUNDED.fullmatch(account):
            table.refuse(row, f"account is {account}, which a spreadsheet has rounded: format it as text")
        if _TOTAL.fullmatch(account):
            table.refuse(row, "this is a row of totals: delete it")
        if (first := first_rows.setdefault(key, row)) != row:
            table.refuse(row, f"account {account!r} is on line {table.lines[first]} too")
    return accounts


def _agent(table: CsvTable, row: int, cell: str | None) -> int | None:
    if not cell:
        return None
    if (found := re.fullmatch(r"([0-9]{1,9})([.,]0{1,2})?", cell)) is None:
        table.refuse(row, f"agent is {cell[:40]!r}, not an agent's number")
    return int(found[1])
