"""Copies the auditor's log into `openings.jsonl` as a run goes on, so that a wiped log takes little along."""

from contextlib import suppress
from typing import Any

from hushgrid.ledger.audit.log import AuditReader
from hushgrid.protocol.auditor.log import IntervalLog, Looked, Opened
from hushgrid.protocol.ledger import Unavailable

Line = dict[str, Any]

_INTERVALS_AT_ONCE = 32


class Openings:
    def __init__(self, reader: AuditReader) -> None:
        self._reader = reader
        self._lines: dict[tuple[int, float], list[Line]] = {}
        """By interval and when it was begun, which may be twice if the log was lost."""
        self._next = 0

    @property
    def lines(self) -> list[Line]:
        return [line for key in sorted(self._lines) for line in self._lines[key]]

    def copy(self, records: int) -> bool:
        """What is new. An interval is read again until it is among the first `records`, and so over."""
        with suppress(Unavailable):
            first = self._next
            while logs := self._reader.read(first, _INTERVALS_AT_ONCE):
                for log in logs:
                    key = log.interval, log.begun.at
                    self._lines[key] = max(lines_of(log), self._lines.get(key, []), key=len)
                first = logs[-1].interval + 1
            self._next = records
            return True
        return False


def lines_of(log: IntervalLog) -> list[Line]:
    homes = {fixed.pass_number: fixed.homes for fixed in log.sets}
    about = {"interval": log.interval, "countersigned": log.record is not None}
    lines: list[Line] = []
    for entry in log.entries:
        if isinstance(entry, Opened):
            opened = {"pass": entry.pass_number, "price": entry.price, "exact": entry.exact}
            lines.append(about | opened | {"homes": homes[entry.pass_number]})
        elif isinstance(entry, Looked) and log.look:
            looked = {"pass": 0, "homes": log.look.homes, "exact": False, "look": True}
            lines += [about | looked | {"price": price} for price in entry.prices]
    return lines
