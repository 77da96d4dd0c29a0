"""Getting committed records to hosts, and knowing where each host stands.

A host is sent records only in order, starting where its own `Hello` said. It is told that a record is the
newest only on the strength of a ledger operation that began after that `Hello`: a host that lost its disk
can then never be led back to an older setpoint, even by a leader that has been deposed without knowing.

All hosts are looked at once for each new record or directory. In between, only those that may be behind are.
"""

import statistics
from concurrent.futures import Future
from dataclasses import dataclass

from hushgrid.ledger.record import Record
from hushgrid.ledger.signing import sign_record
from hushgrid.ledger.store import LedgerReader
from hushgrid.wire import messages as m
from hushgrid.wire.world import Membership, Peer, World

_BATCH = 64
_HISTORY_FOR_AN_EMPTY_HOST = 288
_CLOCK_SLACK_S = 10.0


@dataclass(eq=False)
class Standing:
    hello: m.Hello
    version: int
    told: int
    """The first interval whose record it has not been sent."""
    acted: int
    stall_s: float = 0.0


class Delivery:
    """Lasts for one spell as leader."""

    def __init__(self, world: World, number: int, membership: Membership, ledger: LedgerReader) -> None:
        self._world, self._number, self._membership, self._ledger = world, number, membership, ledger
        self.hosts: dict[int, Standing] = {}
        self.forked: set[int] = set()
        """Connected, but their newest record is not the ledger's. They are sent nothing."""
        self.greeted_at = world.now()
        self._clock_offsets_s: dict[int, float] = {}
        self._may_lack_directory: set[int] = set()
        self._may_lack_records: set[int] = set()
        self._version = self._next_interval = -1
        self._reading: tuple[Future[tuple[Record | None, list[Record]]], dict[int, Standing]] | None = None

    def greet(self, host: int, hello: m.Hello, next_interval: int) -> None:
        first = hello.next_interval if hello.head_hash else max(0, next_interval - _HISTORY_FOR_AN_EMPTY_HOST)
        self.greeted_at = self._world.now()
        self.hosts[host] = Standing(hello, hello.version, first, first)
        self._clock_offsets_s[host] = hello.clock - self.greeted_at
        self._may_lack_directory.add(host)
        self._may_lack_records.add(host)

    def acted(self, host: int, acted: m.Acted) -> None:
        if standing := self.hosts.get(host):
            standing.acted, standing.stall_s = acted.next_interval, acted.stall_s
            self._clock_offsets_s[host] = acted.clock - self._world.now()

    def ready(self, interval: int, version: int) -> set[int]:
        return {host for host, at in self.hosts.items() if at.told == interval and at.version >= version}

    def spread_directory(self) -> None:
        version = self._membership.fleet.version
        suspects = self._may_lack_directory if version == self._version else self.hosts.keys()
        self._version, self._may_lack_directory = version, set()
        if behind := [host for host in suspects if host in self.hosts and self.hosts[host].version < version]:
            self._world.send([Peer("host", host) for host in behind], m.NewDirectory(self._membership.signed))
            for host in behind:
                self.hosts[host].version = version

    def broadcast(self, record: Record, audience: dict[int, Standing], newest: bool) -> None:
        """`audience` is `hosts` as it was before the append."""
        due = [h for h, at in audience.items() if self.hosts.get(h) is at and at.told == record.interval]
        commit = m.Commit([sign_record(record, self._number, self._membership)], newest)
        self._world.send([Peer("host", host) for host in due], commit)
        for host in due:
            self.hosts[host].told += 1

    def catch_up(self, next_interval: int) -> None:
        """Send one batch to hosts that are behind, nearest first, each once it has dealt with its last."""
        if self._reading and self._reading[0].done():
            (future, audience), self._reading = self._reading, None
            if future.exception() is None:
                self._send_batch(*future.result(), audience)
        if self._reading is None:
            suspects = self._may_lack_records if next_interval == self._next_interval else self.hosts.keys()
            lacking = {h: at for h in suspects if (at := self.hosts.get(h)) and at.told < next_interval}
            self._next_interval, self._may_lack_records = next_interval, set(lacking)
            if behind := {host: at for host, at in lacking.items() if at.acted >= at.told}:
                nearest = max(at.told for at in behind.values())
                first = min(at.told for at in behind.values() if at.told > nearest - _BATCH)
                read = self._world.submit(lambda: (self._ledger.head(), self._ledger.read(first, _BATCH)))
                self._reading = read, behind

    def clock(self) -> tuple[float, bool]:
        """Unix time, and whether it is our own. A clock that has jumped is outvoted by the hosts'.

        A clock that is ahead would give stale records to intervals that are still to come, and that can't be
        undone. So hosts that have gone keep their votes, and a tie goes to the earlier time.
        """
        own, now = self._world.wall(), self._world.now()
        voted = statistics.median_low([own, *(now + offset_s for offset_s in self._clock_offsets_s.values())])
        return (own, True) if abs(own - voted) <= _CLOCK_SLACK_S else (voted, False)

    def _send_batch(self, head: Record | None, records: list[Record], audience: dict[int, Standing]) -> None:
        if not (head and records):
            return
        signed = [sign_record(record, self._number, self._membership) for record in records]
        first, last = records[0].interval, records[-1].interval
        for host, standing in audience.items():
            if self.hosts.get(host) is standing and first <= standing.told <= last:
                hello, previous = standing.hello, records[standing.told - first].prev_hash
                if standing.told == hello.next_interval and hello.head_hash != previous:
                    del self.hosts[host]
                    self.forked.add(host)
                    continue
                commit = m.Commit(signed[standing.told - first :], newest=last >= head.interval)
                self._world.send([Peer("host", host)], commit)
                standing.told = last + 1
