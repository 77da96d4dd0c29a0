"""The members' accounts, and which home is whose. Only the authority can read them.

An account's invitations are numbered by a keyed hash of the account and a count, and only the first number
that is neither used nor withdrawn is ever handed out. So however often a member is invited, one home joins.
Each cell notes which agent an invitation gave. The account itself lists any home that the board has named.
"""

import functools
import hmac
import itertools
import re
import unicodedata
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hushgrid.authority.hosts import Home
from hushgrid.authority.register import Register
from hushgrid.fleet.invitations import number_from
from hushgrid.fleet.names import parse_peer
from hushgrid.system.calendar import Calendar
from hushgrid.system.errors import BadInput


class Figure(NamedTuple):
    """An enrolled kW, as the board gave it."""

    month: str
    """From which it counts, as YYYY-MM. It is empty for an account's first, which has always counted."""
    kw: float
    entered_at: float | None = None
    """If the board named no month, the figure counts from that of this moment."""


class Account(msgspec.Struct, frozen=True, array_like=True):
    account: str
    name: str
    bus: str
    enrolled_kw: tuple[Figure, ...]
    """In the order in which they were given. None is ever dropped."""
    agents: tuple[int, ...] = ()
    """Those that the board has named as its own, since they did not join by its invitations."""
    invitation: int = 0
    """The number of the last one that was handed out."""
    invited_until: float = 0.0
    rating_kw: float | None = None
    """The newest that the board has given for that invitation's home. It overrides the invitation's own."""

    def kw_from(self, calendar: Calendar) -> dict[str, float]:
        """Returns each kW by its first month, in order. Of two figures for one month, the later counts."""
        by_month = {month if at is None else calendar.month_of(at): kw for month, kw, at in self.enrolled_kw}
        return dict(sorted(by_month.items()))

    def kw_in(self, month: str, calendar: Calendar) -> float:
        return next(kw for since, kw in reversed(self.kw_from(calendar).items()) if since <= month)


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
    def invited_rating_kw(self) -> float | None:
        return self.account.rating_kw if self.is_invited else None

    @property
    def is_invited(self) -> bool:
        """Whether it has an invitation that is neither used nor withdrawn. That may have expired."""
        return self.account.invitation == self.open_number


_WHOLE_NUMBER = re.compile(r"(\d+|[1-9]\d{0,2}([.,'\s])\d{3}(?:\2\d{3})*)(?:[.,]00?)?")
_GROUPED = re.compile(
    r"\+?(?:(\d+)[.,]0*|([1-9]\d{0,2}([.,'\s_`\u00b4\u02bc\u066c\u2018\u2019])(?:\d{2,3}\3)*\d{3})(?:(?!\3)[.,]0*)?)"
)
"""Further formats of a whole number: any zeros after its point, other marks, and India's groups of two."""
_WITH_EXPONENT = re.compile(r"([1-9])[.,](\d+)E\+?(\d{1,2})", re.IGNORECASE)
_QUOTES = "'\"`\u00b4\u02bc\u2018\u2019\u201c\u201d\u2032"
_KEPT_AS_TEXT = re.compile(
    r'=\s*"([^"]*)"|=(?:T|CONCAT|CONCATENATE)\("([^"]*)"\)|=TEXT\((\d+)[,;] ?"0+"\)|=(\d+)'
    rf"|[{_QUOTES}]([^{_QUOTES}]*)[{_QUOTES}]|[{_QUOTES}](.*)|(\d+)[{_QUOTES}]",
    re.IGNORECASE,
)
"""The formulas and quotes by which a spreadsheet keeps a cell's leading zeros. One group has the text."""
_ACCOUNT = msgspec.msgpack.Decoder(Account)


def key_of(account: str) -> str:
    """Returns what is the same in all cases and number formats of an account.

    Rows and invitations are stored by it, so it must never change. Any further spelling belongs in `plain`.
    """
    key = account.strip().removeprefix("'").casefold()
    if number := _WHOLE_NUMBER.fullmatch(key):
        return re.sub(r"\D", "", number[1]).lstrip("0") or "0"
    return key


def plain(account: str) -> str:
    """Returns it as bare text: its accents composed, and a number as its digits, if none of those is lost."""
    while text := _KEPT_AS_TEXT.fullmatch(account):
        account = "".join(text.groups("")).strip()
    if (number := _WITH_EXPONENT.fullmatch(account)) and len(number[2]) == int(number[3]):
        return number[1] + number[2]
    if not _WHOLE_NUMBER.fullmatch(account) and (number := _GROUPED.fullmatch(account)):
        return re.sub(r"\D", "", number[1] or number[2])
    return unicodedata.normalize("NFC", account)


class Accounts:
    def __init__(self, register: Register) -> None:
        self._register = register
        self._rows = register.accounts

    @functools.cached_property
    def _secret(self) -> bytes:
        return self._register.authority.derived_key(b"numbers of invitations 1").private_bytes_raw()

    def all(self) -> list[Account]:
        """Returns them in the order in which they were first entered."""
        return [*itertools.starmap(self._decoded, self._rows.all().items())]

    def known(self, names: Iterable[str]) -> dict[str, Account]:
        """Returns those of these that there are. An earlier release did not make their names `plain`."""
        keys = {name: key_of(name) for name in names}
        rows = self._rows.with_keys(keys.values())
        if unknown := [name for name, key in keys.items() if key not in rows]:
            rows = self._rows.all()
            by_plain_key = {key_of(plain(key)): key for key in rows}
            keys |= {name: by_plain_key.get(key_of(plain(name)), "") for name in unknown}
        return {name: self._decoded(key, rows[key]) for name, key in keys.items() if key in rows}

    def named(self, names: Sequence[str]) -> list[Account]:
        """Returns each once, and refuses any that is not known."""
        known = self.known(names)
        for name in names:
            if name not in known:
                raise BadInput(f"there is no account {name[:40]!r}; `invite --from` adds accounts")
        return [*dict.fromkeys(known.values())]

    def put(self, accounts: Iterable[Account]) -> None:
        self._rows.put(_encoded(accounts))

    def note_invitations(
        self, members: Sequence[Member], expires_at: float, ratings_kw: Sequence[float | None]
    ) -> None:
        """The nodes keep no copy of a new date alone, or each run of a sheet would crowd out real changes."""
        news: list[Account] = []
        prolonged: list[Account] = []
        for member, kw in zip(members, ratings_kw, strict=True):
            is_news = not member.is_invited or kw != member.account.rating_kw
            invited = replace(member.account, invitation=member.open_number, invited_until=expires_at)
            (news if is_news else prolonged).append(replace(invited, rating_kw=kw))
        self._rows.put_unnoted(_encoded(prolonged))
        self.put(news)
        self.index_ratings(news)

    def index_ratings(self, accounts: Iterable[Account]) -> None:
        """Lets `rating_for` find these accounts, without reading all."""
        rows = ((each.invitation, key_of(each.account)) for each in accounts if each.rating_kw)
        self._register.store.for_each("replace into rated_invitations values(?, ?)", rows)

    def rating_for(self, invitation: int) -> float | None:
        """Returns the rating that the account of this invitation has, if there is one."""
        keys = self._register.store.rows("select key from rated_invitations where number = ?", invitation)
        accounts = itertools.starmap(self._decoded, self._rows.with_keys(key for (key,) in keys).items())
        return next((each.rating_kw for each in accounts if each.invitation == invitation), None)

    def members(self, accounts: Sequence[Account]) -> list[Member]:
        register = self._register
        used: list[list[int]] = [[] for _ in accounts]
        host_of: dict[int, int] = {}
        first_open: dict[int, tuple[int, int]] = {}
        holders_of_revoked = functools.cache(register.hosts.holders_of_revoked)
        places: Iterable[int] = range(len(accounts))
        for count in itertools.count():
            if not (numbers := {place: self._number(accounts[place], count) for place in places}):
                break
            issued = register.issued.with_serials(numbers.values())
            for place, number in numbers.items():
                if number in issued:
                    host_of[number] = parse_peer(issued[number].node).number
                elif register.hosts.has_revoked(number):  # a restore has lost its certificate
                    host_of[number] = holders_of_revoked()[number]
                elif not register.servers.has_revoked(number):
                    first_open[place] = count, number
                if number in host_of:
                    used[place].append(number)
            places = numbers.keys() - first_open.keys()
        agent_of = register.hosts.enrolled_by(host_of, register.issued)
        agents = [
            dict.fromkeys([*account.agents, *(agent_of[number] for number in own if number in agent_of)])
            for account, own in zip(accounts, used, strict=True)
        ]
        homes = {home.agent: home for home in register.hosts.homes(itertools.chain(*agents))}

        def member(place: int) -> Member:
            account, (count, number) = accounts[place], first_open[place]
            own = tuple(homes[agent] for agent in agents[place] if agent in homes)
            return Member(account, own, number, is_new=not (count or own or account.invitation))

        return [*map(member, range(len(accounts)))]

    def _number(self, account: Account, count: int) -> int:
        return number_from(hmac.digest(self._secret, f"{count} {key_of(account.account)}".encode(), "sha256"))

    def _decoded(self, key: str, row: bytes) -> Account:
        if key_of((account := _ACCOUNT.decode(row)).account) != key:
            raise self._register.store.damaged("its list of accounts is damaged")
        return account


def merged(own_row: bytes, before_row: bytes | None, after_row: bytes, may_be_older: bool) -> bytes:
    """Plays a noted change on the register's own account, which `may_be_older` than the one that it changed.

    It may be newer as well, if the change was made to an older backup. So neither loses a figure or a home.
    """
    own, after = _ACCOUNT.decode(own_row), _ACCOUNT.decode(after_row)
    before = _ACCOUNT.decode(before_row) if before_row else Account("", "", "", ())
    figures = after.enrolled_kw
    if figures[: len(own.enrolled_kw)] != own.enrolled_kw:
        figures = own.enrolled_kw + tuple(each for each in figures[1:] if each not in own.enrolled_kw)
    untouched = (name for name in Account.__struct_fields__ if getattr(before, name) == getattr(after, name))
    fields = {} if may_be_older else {name: getattr(own, name) for name in untouched}
    kept = tuple(each for each in own.agents if each in after.agents or each not in before.agents)
    fields |= {"enrolled_kw": figures, "agents": tuple(dict.fromkeys(kept + after.agents))}
    return msgspec.msgpack.encode(replace(after, **fields))


def _encoded(accounts: Iterable[Account]) -> dict[str, bytes]:
    return {key_of(each.account): msgspec.msgpack.encode(each) for each in accounts}
