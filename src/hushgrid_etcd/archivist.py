"""Moves old records' lists of agents out of etcd, which has no room for a year of a large fleet's.

Each member copies each old day into its own `DayFiles`. A member that has verified its file, and has just
heard another do the same, leaves only the headers in etcd. A member that lacks a day, or finds its file
damaged, copies that day from the others. Every step may be repeated, by any member.
"""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

import httpx
import msgspec

from hushgrid.ledger.archive import DAY_RECORDS, PORTS, lacks_its_lists, stub_of
from hushgrid.ledger.chain import BrokenChain
from hushgrid.ledger.etcd import EtcdReader, record_key
from hushgrid.ledger.etcd_store import holds, put
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.protocol.ledger import KEPT_WHOLE, Unavailable
from hushgrid.protocol.record import Record
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.day_files import Day, DayFiles
from hushgrid_etcd.replica import Replica

_SMALL_LISTS_BYTES = 256
"""Such lists stay in etcd, so a small fleet has no archive."""
_LOOK_EVERY_S = 2.0
_SCRUB_SHARE = 0.02
"""Of one core, for reading the files again and again."""
_RECORDS_AT_ONCE = 48
_REQUEST_BYTES = 1 << 19
_VERIFIES_WITHIN_S = 30.0

log = logging.getLogger("hushgrid.etcd")


class Archivist:
    def __init__(self, config: MemberConfig, client: httpx.Client) -> None:
        self.files = DayFiles(config.data_dir / "archive")
        self._config = config
        self._client = client
        self._url = config.client_urls[config.number]
        self._others = [each for each in config.members if each != config.address]
        self._writing = threading.Lock()
        self._done: set[tuple[str, int]] = set()
        self._problems: dict[tuple[str, int], str] = {}
        self._lacking: dict[tuple[str, int], Day] = {}
        """All three are by a ledger's prefix and a day's first interval."""

    def start(self, is_serving: Callable[[], bool]) -> None:
        threading.Thread(target=self._run, args=(is_serving,), name="ledger-archive", daemon=True).start()

    def catch_up(self, archived: set[tuple[str, int]]) -> None:
        """Copies those of these days that it has no file of, as far as the other members can give them."""
        lacking = {}
        for prefix, first in sorted(archived):
            (last,) = self._reader(prefix).read_headers(first + DAY_RECORDS - 1, 1) or (None,)
            if last and not self.files.has(day := Day(first, last.hash)):
                lacking[prefix, first] = day
                self._tend(prefix, first)
        self._lacking = lacking

    def days_to_copy(self) -> list[tuple[str, int]]:
        """Returns those that `catch_up` could not get, and that it has not got since."""
        return [name for name, day in self._lacking.items() if not self.files.has(day)]

    def problems(self) -> list[str]:
        """Returns what an operator should see, each as the rest of a sentence about this member."""
        problems = [f"set a damaged archive file aside as {path}" for path in self.files.set_aside()]
        if failed := sorted(self._problems.copy().items()):
            ((_, first), why), more = failed[0], f" and {len(failed) - 1} later days" * (len(failed) > 1)
            problems.append(f"has no archive of records {first} to {first + DAY_RECORDS - 1}{more}: {why}")
        return problems

    def _run(self, is_serving: Callable[[], bool]) -> None:
        to_scrub, scrub_at = list[tuple[str, int]](), 0.0
        while True:
            time.sleep(_LOOK_EVERY_S)
            with suppress(Unavailable, BrokenChain):  # the supervisor sees to its own replica
                old_days = list(self._old_days()) if is_serving() else []
                for day in self.days_to_copy() if old_days else ():
                    if not self._tend(*day) or day in self._problems:
                        break
                for day in old_days:
                    if day not in self._done and not self._tend(*day):
                        break
                if old_days and time.monotonic() >= scrub_at:
                    to_scrub, began_at = to_scrub or old_days, time.monotonic()
                    self._tend(*to_scrub.pop())
                    scrub_at = began_at + min(60.0, (time.monotonic() - began_at) / _SCRUB_SHARE)

    def _old_days(self) -> Iterator[tuple[str, int]]:
        for prefix in Replica(self._client, self._url).ledgers():
            head = self._reader(prefix).head()
            days = (head.interval + 1 - KEPT_WHOLE) // DAY_RECORDS if head else 0
            yield from ((prefix, DAY_RECORDS * day) for day in range(days))

    def _tend(self, prefix: str, first: int) -> bool:
        """Returns False if it is only waiting for another member. A day that fails waits for the scrub."""
        reader = self._reader(prefix)
        stored = list(_day_by_pages(reader.read_headers, first))
        large = [each for each in stored if len(each.body) - len(each.header) > _SMALL_LISTS_BYTES]
        if len(stored) == DAY_RECORDS and (large or any(map(lacks_its_lists, stored))):
            day = Day(first, stored[-1].hash)
            whole = _day_by_pages(reader.read, first) if any(map(lacks_its_lists, stored)) else iter(stored)
            if self._keep(prefix, day, whole) and large:
                if not self._another_has(day):
                    return False
                self._leave_headers(prefix, large)
                log.info("the lists of records %d to %d are archived", first, stored[-1].interval)
        self._done.add((prefix, first))
        return True

    def _keep(self, prefix: str, day: Day, records: Iterator[Record]) -> bool:
        try:
            with self._writing:
                if not self.files.is_intact(day):
                    self.files.write(day, records)
        except (Unavailable, OSError) as error:
            self._problems[prefix, day.first] = str(error)
            return False
        self._problems.pop((prefix, day.first), None)
        return True

    def _another_has(self, day: Day) -> bool:
        patience = httpx.Timeout(_VERIFIES_WITHIN_S, connect=_LOOK_EVERY_S)
        for member in list(self._others):
            url = self._config.url(member.host, member.status_port) + day.question
            with suppress(httpx.HTTPError, OSError):
                if self._client.get(url, timeout=patience).content == msgspec.msgpack.encode(True):
                    return True
            self._others.reverse()
        return False

    def _leave_headers(self, prefix: str, records: list[Record]) -> None:
        config, gateway = self._config, Gateway(self._client, [self._url])
        ports = zip(config.client_urls, config.members, strict=True)
        where = [put(encoded(PORTS + url), b"%d" % member.status_port) for url, member in ports]
        gateway.call("kv/txn", {"success": where})
        at_once = min(_RECORDS_AT_ONCE, max(1, _REQUEST_BYTES // max(len(each.header) for each in records)))
        for batch in (records[at : at + at_once] for at in range(0, len(records), at_once)):
            is_gone = holds(record_key(prefix, batch[-1].interval), b"")
            stubs = [put(record_key(prefix, each.interval), stub_of(each)) for each in batch]
            gateway.call("kv/txn", {"compare": [is_gone], "failure": stubs})

    def _reader(self, prefix: str) -> EtcdReader:
        others = [url for url in self._config.client_urls if url != self._url]
        # It tries once for each endpoint, so this gives each of the others' archives a turn.
        return EtcdReader(self._client, [self._url] * len(others), prefix, archives_at=others)


def _day_by_pages(read: Callable[[int, int], list[Record]], first: int) -> Iterator[Record]:
    for start in range(first, first + DAY_RECORDS, _RECORDS_AT_ONCE):
        yield from read(start, _RECORDS_AT_ONCE)
