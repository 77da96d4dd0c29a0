"""Getting committed records to hosts, and knowing where each host stands.

A host is sent records only in order, starting where it last said that it stood, and again until it says that
it has them. It is told that a record is the newest only on the strength of a ledger operation that began
after the `Hello` of its present life: a host that lost its disk can then never be led back to an older
setpoint, even by a leader that has been deposed without knowing.

All hosts are looked at once for each new record or directory. In between, only those that may be behind are.
"""

import statistics
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.health import PriceChecks
from hushgrid.protocol.coordinator.jobs import ReadPage
from hushgrid.protocol.coordinator.resend import Resend
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import sign_record
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership

_BATCH = 64
_HISTORY_FOR_AN_EMPTY_HOST = 288
_CLOCK_DRIFT = 1e-3


@dataclass(eq=False)
class Standing:
    hello: m.Hello
    said: m.Acted
    """Its newest word."""
    version: int
    """Of the newest directory that it has, or has been sent."""
    told: int
    """The first interval whose record it has not been sent."""
    acted: int
    records_again: Resend = field(default_factory=Resend)
    directory_again: Resend = field(default_factory=Resend)
    uptime_reading: tuple[float, float] | None = None
    """Its monotonic clock and ours. A message may be slow but never early, so the quickest is kept."""

    def is_due(self, interval: int) -> bool:
        """A host with no chain starts from any record, so it gets none ahead of one that it may lack."""
        return self.told == interval and (self.said.next_interval > 0 or self.acted == interval)

    def uptime_at(self, now: float) -> float:
        """What the host's monotonic clock has at least reached."""
        assert self.uptime_reading
        theirs, ours = self.uptime_reading
        return theirs + (now - ours) * (1 - _CLOCK_DRIFT)


class Delivery:
    """Lasts for one spell as leader."""

    def __init__(self, context: Context, number: int, membership: Membership) -> None:
        self._context = context
        self._number = number
        self._membership = membership
        self.hosts: dict[int, Standing] = {}
        self.forked: set[int] = set()
        """Connected, but their newest record is not the ledger's. They are sent nothing."""
        self._last_words: dict[int, m.Acted] = {}
        """Also of hosts that have gone since."""
        self._clock_offsets_s: dict[int, float] = {}
        self._checking: dict[int, Resend] = {}
        """Hosts that have promised a price check, and when to ask for it."""
        self._may_lack_directory: set[int] = set()
        self._may_lack_records: set[int] = set()
        self._version = self._next_interval = -1
        self.cannot_read = False
        """The ledger, for hosts that are behind."""
        self._reading: tuple[ReadPage, dict[int, Standing]] | None = None

    def greet(self, host: int, hello: m.Hello, next_interval: int) -> None:
        self.forked.discard(host)
        said = hello.standing
        first = said.next_interval if hello.head_hash else max(0, next_interval - _HISTORY_FOR_AN_EMPTY_HOST)
        self.hosts[host] = Standing(hello, said, said.version, first, first)
        self._note(host, said)
        self._may_lack_directory.add(host)
        self._may_lack_records.add(host)

    def forget(self, host: int) -> None:
        self.hosts.pop(host, None)
        self.forked.discard(host)
        self._checking.pop(host, None)

    def acted(self, host: int, said: m.Acted) -> None:
        """From a host that is in `hosts`, in the same life."""
        standing = self.hosts[host]
        if said.uptime_s < standing.said.uptime_s:
            return  # overtaken by a later one
        if said.next_interval > standing.acted:
            standing.acted = said.next_interval
            if standing.acted >= standing.told:
                standing.told, standing.records_again = standing.acted, Resend(self._context.now())
        self._note(host, said)

    def ready(self, interval: int, version: int) -> set[int]:
        return {host for host, at in self.hosts.items() if at.told == interval and at.version >= version}

    def not_acted(self, record: Record | None) -> Flags:
        """By agent: the participants of a record that have not said that they acted on it."""
        fleet = self._membership.fleet
        acted = np.zeros(fleet.agents, np.bool_)
        if record is None or record.status == "stale":
            return acted
        for host, said in self._last_words.items():
            if said.next_interval == record.interval + 1:
                agents = fleet.agents_of(host)
                acted[agents] = ~np.isin(agents, np.frombuffer(said.idle, np.int32, len(said.idle) // 4))
        left_out = record.left_out
        acted[left_out[left_out < fleet.agents]] = True
        return fleet.active & ~acted

    def price_checks(self, next_interval: int) -> PriceChecks:
        """What the hosts last said of the newest record, or of the one before while they are at that."""
        sizes = self._membership.fleet.host_sizes
        recent = {
            host: said
            for host, said in self._last_words.items()
            if 0 <= next_interval - said.next_interval <= 1
        }
        checks = [
            check
            for host, said in recent.items()
            if (check := said.price_check)
            and next_interval - 2 <= check.interval < next_interval
            and check.agreeing + check.differing + check.unknown <= sizes[host]
        ]
        newest = max((check.interval for check in checks), default=None)
        checks = [check for check in checks if check.interval == newest]
        return PriceChecks(
            interval=newest,
            agreeing=sum(check.agreeing for check in checks),
            differing=sum(check.differing for check in checks),
            unknown=sum(check.unknown for check in checks),
            holding={host: said.contradiction for host, said in recent.items() if said.contradiction},
        )

    def ask_for_price_checks(self) -> None:
        """The `Acted` that brought one may have been lost."""
        for host, again in self._checking.items():
            if host in self.hosts and self._context.now() >= again.due_at:
                again.sent(self._context.now())
                self._send_commit(host, [], False, self.clock()[0])

    def spread_directory(self) -> None:
        version, now = self._membership.fleet.version, self._context.now()
        candidates = self._may_lack_directory if version == self._version else self.hosts.keys()
        lacking = {h: at for h in candidates if (at := self.hosts.get(h)) and at.said.version < version}
        self._version, self._may_lack_directory = version, set(lacking)
        due = []
        for host, standing in lacking.items():
            if standing.version < version:
                standing.version, standing.directory_again = version, Resend()
            if now >= standing.directory_again.due_at:
                standing.directory_again.sent(now)
                due.append(Peer("host", host))
        if due:
            self._context.send(due, m.NewDirectory(self._membership.signed))

    def broadcast(self, record: Record, audience: dict[int, Standing], newest: bool) -> None:
        """`audience` is `hosts` as it was before the append.

        It goes out twice. Every host's copy is on the main job's path, and no later message shows its loss.
        """
        due = [h for h, at in audience.items() if self.hosts.get(h) is at and at.is_due(record.interval)]
        signed = [sign_record(record, self._number, self._membership)]
        for host in due:
            self.hosts[host].records_again = Resend()
        self._send_records(((host, signed) for host in due + due), record.interval, newest)

    def catch_up(self, next_interval: int) -> None:
        """Send one batch to hosts that are behind, starting with the one that has waited longest."""
        if self._reading and self._reading[0].done:
            (read, audience), self._reading = self._reading, None
            self.cannot_read = read.error is not None
            if not read.error:
                self._send_batch(*read.result(), audience)
        if self._reading is not None:
            return
        candidates = self._may_lack_records if next_interval == self._next_interval else self.hosts.keys()
        lacking = {h: at for h in candidates if (at := self.hosts.get(h)) and at.acted < next_interval}
        self._next_interval, self._may_lack_records = next_interval, set(lacking)
        if due := {
            host: at for host, at in lacking.items() if self._context.now() >= at.records_again.due_at
        }:
            anchor = min(due.values(), key=lambda at: (at.records_again.due_at, -at.acted)).acted
            first = min(at.acted for at in due.values() if at.acted > anchor - _BATCH)
            self._reading = self._context.do(ReadPage(first, _BATCH)), due

    def clock(self) -> tuple[float, bool]:
        """Unix time, and whether it is our own. A clock that has jumped is outvoted by the hosts'.

        A clock that is ahead would give stale records to intervals that are still to come, and that can't be
        undone. So hosts that have gone keep their votes, and a tie goes to the earlier time.
        """
        own, now = self._context.wall(), self._context.now()
        voted = statistics.median_low([own, *(now + offset_s for offset_s in self._clock_offsets_s.values())])
        return (own, True) if abs(own - voted) <= timeouts.CLOCK_SLACK_S else (voted, False)

    def _note(self, host: int, said: m.Acted) -> None:
        standing, now = self.hosts[host], self._context.now()
        standing.said = self._last_words[host] = said
        if said.checking:
            self._checking.setdefault(host, Resend(now + timeouts.ASK_FOR_CHECK_S))
        else:
            self._checking.pop(host, None)
        standing.version = max(standing.version, said.version)
        if standing.uptime_reading is None or said.uptime_s > standing.uptime_at(now):
            standing.uptime_reading = said.uptime_s, now
        in_transit_s = standing.uptime_at(now) - said.uptime_s
        self._clock_offsets_s[host] = said.clock + in_transit_s - now

    def _send_batch(self, head: Record | None, records: list[Record], audience: dict[int, Standing]) -> None:
        if not (head and records):
            return
        signed = [sign_record(record, self._number, self._membership) for record in records]
        first, last = records[0].interval, records[-1].interval
        batches = []
        for host, standing in audience.items():
            if self.hosts.get(host) is standing and first <= standing.acted <= last:
                hello, previous = standing.hello, records[standing.acted - first].prev_hash
                if standing.acted == hello.standing.next_interval and hello.head_hash != previous:
                    del self.hosts[host]
                    self.forked.add(host)
                else:
                    batches.append((host, signed[standing.acted - first :]))
        self._send_records(batches, last, newest=last >= head.interval)

    def _send_records(
        self, batches: Iterable[tuple[int, list[m.SignedRecord]]], last: int, newest: bool
    ) -> None:
        clock, _ = self.clock()
        for host, signed in batches:
            self._send_commit(host, signed, newest, clock)
            standing = self.hosts[host]
            standing.told = max(standing.told, last + 1)
            standing.records_again.sent(self._context.now())

    def _send_commit(self, host: int, signed: list[m.SignedRecord], newest: bool, clock: float) -> None:
        standing = self.hosts[host]
        commit = m.Commit(signed, newest, standing.said.life, clock, standing.uptime_at(self._context.now()))
        self._context.send([Peer("host", host)], commit)
