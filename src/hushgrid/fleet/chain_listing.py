"""What the directory says of the chain of records: which one it is, its timetable, and where its ledger is.

An interval's number means nothing without these, and a record can't be undone. So no node takes them from its
own config alone, and a coordinator's signature counts only for the chain that it was made for.
"""

from typing import NamedTuple

import msgspec

from hushgrid.market.timetable import Timetable


class LedgerPlace(NamedTuple):
    """The keys of `[ledger]` that choose the store. A SQLite ledger is wherever its one coordinator is."""

    kind: str = "sqlite"
    endpoints: tuple[str, ...] = ()
    """Sorted."""
    prefix: str = ""


class ChainListing(NamedTuple):
    timetable: Timetable
    ledger: LedgerPlace
    number: int = 0
    """How many chains the deployment had before this one."""
    moved_after: tuple[int, ...] = ()
    """For each place that the ledger has left, about when that was. Only their number counts."""
    log: LedgerPlace | None = None
    """Where the auditor's replicas share their log. None for SQLite, which serves only one."""

    @property
    def label(self) -> bytes:
        """What a coordinator's signature starts with. It is empty for a deployment's first chain."""
        named = self.number, self.timetable.first_gate_at, self.timetable.period_s
        return b"chain " + msgspec.msgpack.encode(named) if self.number else b""

    def wrong_in_timetable(self, given: Timetable) -> list[str]:
        """A deadline beyond the period can't be signed, and counts as the period."""
        if given.period_s and self.timetable.deadline_s == given.period_s < given.deadline_s:
            given = msgspec.structs.replace(given, deadline_s=given.period_s)
        return _differences("timetable", *map(msgspec.structs.asdict, (given, self.timetable)))

    def wrong_in_ledger(self, given: LedgerPlace) -> list[str]:
        return _differences("ledger", given._asdict(), self.ledger._asdict())

    def wrong_in_log(self, given: LedgerPlace) -> list[str]:
        return _differences("log", given._asdict(), self.log._asdict()) if self.log else []


def age_of(chain: ChainListing | None) -> tuple[int, int]:
    """It never falls from one version of the directory to the next."""
    return (chain.number, len(chain.moved_after)) if chain else (0, -1)


def _differences(table: str, given: dict[str, object], signed: dict[str, object]) -> list[str]:
    return [
        f"`{table}.{key}` is {_as_toml(given[key])}, but the deployment's is {_as_toml(value)}"
        for key, value in signed.items()
        if given[key] != value
    ]


def _as_toml(value: object) -> str:
    return msgspec.json.encode("none" if value is None else value).decode()
