"""The members' accounts, and which home is whose. They stay in the register, and no node learns of them.

An account's invitations are numbered by a keyed hash of the account and a count, and only the first number
that is neither used nor withdrawn is ever handed out. So however often a member is invited, one home joins.
The register's certificates show which, and they still do for an authority that was restored without the
account, once it has read the spreadsheet again.
"""

import hmac
import itertools
import json
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from hushgrid.authority.register import Register
from hushgrid.fleet.invitations import number_from
from hushgrid.fleet.names import parse_peer
from hushgrid.market.controls import checked, with_checksum
from hushgrid.system.errors import BadInput


class Account(msgspec.Struct, frozen=True, array_like=True):
    account: str
    name: str
    bus: str
    enrolled_kw: tuple[tuple[str, float], ...]
    """Each figure with the month from which it counts, as YYYY-MM. The first has always counted."""
    agents: tuple[int, ...] = ()
    """Those that the board has named as its own, since they did not join by its invitations."""
    invitation: int = 0
    """The number of the last one that was handed out."""
    invited_until: float = 0.0

    def kw_in(self, month: str) -> float:
        return next(kw for since, kw in reversed(self.enrolled_kw) if since <= month)


class Home(NamedTuple):
    agent: int
    host: int
    is_active: bool


@dataclass(frozen=True)
class Member:
    """An account, with what has become of its invitations."""

    account: Account
    homes: tuple[Home, ...]
    """All that it has had. At most one is active."""
    open_number: int
    """The number of its next invitation."""
    is_new: bool
    """It has never had an invitation or a home."""

    @property
    def home(self) -> Home | None:
        return next((home for home in self.homes if home.is_active), None)

    @property
    def is_invited(self) -> bool:
        """Whether it has an invitation that is neither used nor withdrawn. That may have expired."""
        return self.account.invitation == self.open_number


_WHOLE_NUMBER = re.compile(r"(\d+|[1-9]\d{0,2}([.,'\s])\d{3}(?:\2\d{3})*)(?:[.,]00?)?")
_ACCOUNT = msgspec.msgpack.Decoder(Account)


def key_of(account: str) -> str:
    """Returns what is the same in all spellings of an account. A spreadsheet formats a number as it likes."""
    key = account.strip().removeprefix("'").casefold()
    if number := _WHOLE_NUMBER.fullmatch(key):
        return re.sub(r"\D", "", number[1]).lstrip("0") or "0"
    return key


class Accounts:
    def __init__(self, register: Register) -> None:
        self._register = register
        self._store = register.store
        self._secret = register.authority.derived_key(b"numbers of invitations 1").private_bytes_raw()

    def all(self) -> list[Account]:
        """Returns them in the order in which they were first entered."""
        return [self._checked(*row) for row in self._store.rows("select * from accounts order by rowid")]

    def known(self, names: Iterable[str]) -> dict[str, Account]:
        """Returns those of these that there are, by `key_of`."""
        sql = "select * from accounts where key in (select value from json_each(?))"
        return {
            row[0]: self._checked(*row) for row in self._store.rows(sql, json.dumps([*map(key_of, names)]))
        }

    def named(self, names: Sequence[str]) -> list[Account]:
        """Returns each once, and refuses any that is not known."""
        known = self.known(names)
        for name in names:
            if key_of(name) not in known:
                raise BadInput(f"there is no account {name[:40]!r}; `invite --from` adds accounts")
        return [known[key] for key in dict.fromkeys(map(key_of, names))]

    def put(self, accounts: Iterable[Account]) -> None:
        self._store.for_each(
            "insert into accounts values(?1, ?2) on conflict do update set account = ?2",
            ((key_of(each.account), with_checksum(msgspec.msgpack.encode(each))) for each in accounts),
        )

    def members(self, accounts: Sequence[Account]) -> list[Member]:
        register = self._register
        hosts: list[list[int]] = [[] for _ in accounts]
        first_open: dict[int, tuple[int, int]] = {}
        places: Iterable[int] = range(len(accounts))
        for count in itertools.count():
            if not (numbers := {place: self._number(accounts[place], count) for place in places}):
                break
            used = register.issued.with_serials(numbers.values())
            for place, number in numbers.items():
                if number in used:
                    hosts[place].append(parse_peer(used[number].node).number)
                elif not (register.servers.has_revoked(number) or register.hosts.has_revoked(number)):
                    first_open[place] = count, number
            places = numbers.keys() - first_open.keys()
        agent_of = register.hosts.first_agents(itertools.chain(*hosts))
        agents = [
            dict.fromkeys([*account.agents, *(agent_of[host] for host in own)])
            for account, own in zip(accounts, hosts, strict=True)
        ]
        homes = {row[0]: Home(*row) for row in register.hosts.homes(itertools.chain(*agents))}

        def member(place: int) -> Member:
            account, (count, number) = accounts[place], first_open[place]
            own = tuple(homes[agent] for agent in agents[place] if agent in homes)
            return Member(account, own, number, is_new=not (count or own or account.invitation))

        return [*map(member, range(len(accounts)))]

    def _number(self, account: Account, count: int) -> int:
        return number_from(hmac.digest(self._secret, f"{count} {key_of(account.account)}".encode(), "sha256"))

    def _checked(self, key: str, stored: object) -> Account:
        body = checked(stored) if isinstance(stored, bytes) else b""
        if not body or key_of((account := _ACCOUNT.decode(body)).account) != key:
            raise self._store.damaged("its list of accounts is damaged")
        return account
