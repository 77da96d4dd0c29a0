"""Reads the journals on a host process's disk, from outside: its own, or those of the homes it emulates."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any

import numpy as np

from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats
from hushgrid.services.host.journal import FileJournal, Kind
from hushgrid.services.host.journal_entry import Damaged
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.field.journals import JOURNALS_FILE, Journals

Rows = tuple[Setpoints, Floats]
"""With each row's own price."""
Groups = Iterator[list[Rows]]

_GROUP_ROWS = 1 << 18


class HostDisk:
    """A journal is named by an agent that it serves. An entry that is damaged counts as missing."""

    def __init__(self, run: RunFolder, host: int) -> None:
        self._path = run.disk(f"host-{host}") / JOURNALS_FILE
        self._own = FileJournal(run.journal(host), None)
        self._emulated: Journals | None = None

    def look(self) -> None:
        """Call before reading, and again to see what has been saved since."""
        if self._emulated is None and self._path.exists():
            self._emulated = Journals(self._path)
        with suppress(FileNotFoundError):
            if self._emulated:
                self._emulated.catch_up()

    def journals(self, agents: list[int]) -> list[int]:
        """Those that serve these agents."""
        return agents if self._emulated else agents[:1]

    def intervals(self, journal: int, kind: Kind) -> list[int]:
        return self._emulated.intervals(journal, kind) if self._emulated else self._own.intervals(kind)

    def load(self, journal: int, kind: Kind, interval: int) -> bytes | None:
        with suppress(Damaged):
            return (
                self._emulated.load(journal, kind, interval)
                if self._emulated
                else self._own.load(kind, interval)
            )
        return None

    def all_hold(self, agents: list[int], kind: Kind, interval: int) -> bool:
        self.look()
        return all(self.load(journal, kind, interval) is not None for journal in self.journals(agents))

    def close(self) -> None:
        if self._emulated:
            self._emulated.close()


def journalled_rows(run: RunFolder, host: int, agents: list[int]) -> Groups:
    """A few intervals at a time."""
    with closing(HostDisk(run, host)) as disk:
        disk.look()
        yield from _groups(disk, disk.journals(agents))


def _groups(disk: HostDisk, journals: list[int]) -> Groups:
    group: list[Rows] = []
    rows = 0
    for interval in sorted({each for journal in journals for each in disk.intervals(journal, "setpoints")}):
        by_record: defaultdict[str | None, list[Rows]] = defaultdict(list)
        for journal in journals:
            if (data := disk.load(journal, "setpoints", interval)) is not None:
                setpoints = Setpoints.from_bytes(data)
                by_record[setpoints.hash].append((setpoints, _own_prices(disk, journal, setpoints)))
                rows += len(setpoints.agent)
        group += map(_joined, by_record.values())
        if rows >= _GROUP_ROWS:
            yield group
            group, rows = [], 0
    if rows:
        yield group


def _own_prices(disk: HostDisk, journal: int, setpoints: Setpoints) -> Floats:
    if (data := disk.load(journal, "prices", setpoints.interval)) is not None:
        return OwnPrices.from_bytes(data).of(setpoints.agent)
    return np.full(len(setpoints.agent), np.nan)


def _joined(parts: list[Rows]) -> Rows:
    """Of one record, from several journals. A table for each would cost more than the run."""
    if len(parts) == 1:
        return parts[0]
    each = [setpoints for setpoints, _ in parts]
    names = tuple(sorted({name for setpoints in each for name in setpoints.names}))
    device = [np.array([names.index(name) for name in one.names], np.int32)[one.device] for one in each]
    columns: dict[str, Any] = {
        column: np.concatenate([getattr(setpoints, column) for setpoints in each])
        for column in ("agent", "setpoint_kw", "stale_for", "expired", "acted_at")
    }
    joined = replace(each[0], names=names, device=np.concatenate(device), **columns)
    return joined, np.concatenate([own_price for _, own_price in parts])
