"""Getting committed records to hosts, and knowing where each host stands.

A host is sent records only in order, starting where it last said that it stood, and again until it says that
it has them. It is told that a record is the newest only on the strength of a ledger operation that began
after the `Hello` of its present life: a host that lost its disk can then never be led back to an older
setpoint, even by a leader that has been deposed without knowing.

All hosts are looked at once for each new record or directory. In between, only those that may be behind are.
"""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.units import Index, among
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.broadcast import Broadcast
from hushgrid.protocol.clocks import RemoteClock, majority_offset_s
from hushgrid.protocol.late_acts import in_turn
from hushgrid.protocol.receipts import RECEIPT_BYTES, unpack
from hushgrid.protocol.record import MOST_LATE_ACTS, Record, parse_stored
from hushgrid.protocol.releases import can_join, count_releases
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work
from hushgrid.protocol.world import Membership

BATCH = m.RECORDS_AT_ONCE
_KEEPERS = 3
_FEW_RECORDS = 8
_HOSTS_IN_A_STEP = 128
_HISTORY_FOR_AN_EMPTY_HOST = 288


@dataclass(eq=False)
class Standing:
    hello: m.Hello
    greeted: int
    """Its place among the hellos that this node has taken."""
    said: m.Acted
    """Its newest word."""
    version: int
    """Of the newest directory that it has, or has been sent."""
    told: int
    """The first interval whose record it has not been sent."""
    acted: int
    records_again: Resend = field(default_factory=Resend)
    told_at: float = 0.0
    """When it was last sent records that it was behind with."""
    is_asked: bool = False
    """Whether it has them. If it answers without them, they are sent again at once."""
    put_off_until: float = 0.0
    """It has not taken its records. If its clock is wrong, they seem to it to be from the future."""
    directory_again: Resend = field(default_factory=Resend)
    clock: RemoteClock = field(default_factory=RemoteClock)
    offset_s: float = 0.0
    gate_offset_s: float = 0.0
    """Of its wall clock, and of the clock by which it closes gates, from our monotonic one."""
    heard_at: float = 0.0
    markets_offset_s: float = 0.0
    """Of the market's time, when it was heard."""
    was_told_the_time: bool = False

    def is_due(self, interval: int) -> bool:
        """A host with no chain starts from any record, so it gets none ahead of one that it may lack."""
        return self.told == interval and (self.said.next_interval > 0 or self.acted == interval)


class Delivery:
    """Lasts as long as its cell. Hosts have their numbers in the whole fleet."""

    def __init__(self, context: Context, membership: Membership, cell: Fleet, orders: m.Orders) -> None:
        self._context = context
        self._membership = membership
        self.cell = cell
        self.orders = orders
        """Both are kept up to date by the `Cell`."""
        self._period_s = orders.settings.period_s
        self.hosts: dict[int, Standing] = {}
        self.forked: set[int] = set()
        """Connected, but their newest record is not the ledger's. They are sent nothing."""
        self._last_words: dict[int, m.Acted] = {}
        """Also of hosts that have gone since."""
        self._hellos_spent_until: dict[int, float] = {}
        self._may_lack_the_time: set[int] = set()
        self.newest = Broadcast(context, orders.next_interval, 0.0, 0.0)
        """Of the newest record. A host that has restarted or gone since is not among its missing."""
        self._lost_answers: dict[int, tuple[float, Resend]] = {}
        """By host that has bid, though its answer to the last record is missing: when it first did so."""
        self._records: _Records | None = None
        """The last that were sent, with their excerpts."""
        self._may_lack_directory: set[int] = set()
        self._may_lack_records: set[int] = set()
        self._version = self._next_interval = -1
        self._clock_offset_s: float | None = None
        self._fleets_offset_s: float | None = None
        self._latest_offset_s: float | None = None
        self._clocks_counted = False
        self._readings_checked_at = context.now()

    def greet(self, host: int, hello: m.Hello, greeted: int) -> None:
        """It joins the back of the queue for records, so that no host can stay at the front."""
        now = self._context.now()
        spent_until = max(self._hellos_spent_until.get(host, now), now) + timeouts.HELLO_EVERY_S
        self._hellos_spent_until[host] = min(spent_until, now + 2 * timeouts.HELLOS_AHEAD_S)
        in_turn = Resend(now + timeouts.LONGEST_RESEND_S * self.keeps_restarting(host))
        self.forget(host)
        said, oldest = hello.standing, max(0, self.orders.next_interval - _HISTORY_FOR_AN_EMPTY_HOST)
        first = said.next_interval if hello.head_hash else oldest
        self.hosts[host] = Standing(hello, greeted, said, said.version, first, first, in_turn)
        self._note(host, said)
        self._may_lack_directory.add(host)
        self._may_lack_records.add(host)
        self._may_lack_the_time.add(host)

    def keeps_restarting(self, host: int) -> bool:
        now = self._context.now()
        return self._hellos_spent_until.get(host, now) > now + timeouts.HELLOS_AHEAD_S

    def in_doubt(self) -> set[int]:
        """Returns the hosts that may be silent, damaged, restarting or on a wrong clock."""
        now, offset_s, slack_s = self._context.now(), self.orders.offset_s, timeouts.LEAST_CLOCK_SLACK_S
        odd = {
            h for h, at in self.hosts.items() if at.said.damaged or abs(at.gate_offset_s - offset_s) > slack_s
        }
        restarting = (host for host, until in self._hellos_spent_until.items() if until > now)
        return odd.union(restarting, self.newest.missing if self.newest.has_had_its_time() else ())

    def forget(self, host: int) -> None:
        self.hosts.pop(host, None)
        self.newest.forget(host)
        self.forked.discard(host)
        self._clocks_counted = False

    def time(self) -> float:
        """The market's."""
        return self._context.now() + self.orders.offset_s

    def clock_offset_s(self) -> float | None:
        """Of the time that hosts with most of the cell's agents have reached."""
        self._count_clocks()
        return self._clock_offset_s

    def fleets_offset_s(self) -> float | None:
        """Of the time that those have reached, or else half of its hosts, by either of their clocks."""
        self._count_clocks()
        return self._fleets_offset_s

    def latest_offset_s(self) -> float | None:
        self._count_clocks()
        return self._latest_offset_s

    def _count_clocks(self) -> None:
        if self._clocks_counted or (self._latest_offset_s is not None and self.newest.is_under_way()):
            return
        sizes, agents = self.cell.sizes_of([*self.hosts]), self.cell.agent_count
        self._clock_offset_s = majority_offset_s([at.offset_s for at in self.hosts.values()], sizes, agents)
        later_s = [max(at.offset_s, at.gate_offset_s) for at in self.hosts.values()]
        by_agents_s = majority_offset_s(later_s, sizes, agents)
        by_hosts_s = majority_offset_s(later_s, sizes > 0, max(0, len(self.cell.carrying) - 1))
        self._fleets_offset_s = max((s for s in (by_agents_s, by_hosts_s) if s is not None), default=None)
        self._latest_offset_s = max(later_s, default=None)
        self._clocks_counted = True

    def acted(self, host: int, said: m.Acted) -> None:
        """From a host that is in `hosts`, in the same life."""
        standing = self.hosts[host]
        if said.uptime_s < standing.said.uptime_s:
            return  # overtaken by a later one
        now, said_at = self._context.now(), self._note(host, said)
        if standing.is_asked:
            standing.is_asked, standing.records_again.due_at = False, now
        if said.next_interval <= standing.acted:
            rest_s = timeouts.WRONG_CLOCK_SHARE * (self._period_s or 0.0)
            standing.put_off_until = 0.0 if said.jump else now + rest_s  # a jump may have set it right
            return
        standing.acted, standing.put_off_until = said.next_interval, 0.0
        if standing.acted >= standing.told:
            self.newest.hear_answer(host, said_at - said.acted_ago_s)
            standing.told, standing.records_again = standing.acted, Resend(now)

    def hear_a_bid(self, host: int) -> None:
        """A host answers a record before it bids again, so an answer that is missing by then was lost."""
        if self._owes_an_answer(host):
            self._lost_answers.setdefault(host, (self._context.now(), Resend()))

    def ask_for_lost_answers(self) -> bool:
        """Returns whether one is still worth a wait. Without it, the next record says the host was idle."""
        now, is_awaited = self._context.now(), False
        for host, (missed_at, again) in self._lost_answers.items():
            if self._owes_an_answer(host) and now < missed_at + self.orders.settings.silence_s:
                is_awaited = True
                if now >= again.due_at:
                    again.sent(now)
                    self._send(host, [], False)
        return is_awaited

    def _owes_an_answer(self, host: int) -> bool:
        return host in self.hosts and self.hosts[host].acted < self.orders.next_interval

    def has_wrong_clock(self, host: int) -> bool:
        """It would read its bids at another time than the gate. A slow link only makes it seem behind."""
        if self._period_s is None or host not in self.hosts:
            return False
        ahead_s = self.hosts[host].gate_offset_s - self.orders.offset_s
        return not -timeouts.CLOCK_SLACK_S <= ahead_s <= timeouts.clock_slack_s(self._period_s)

    def tell_the_time(self) -> None:
        """To hosts that ask, and newcomers whose clocks are wrong. Others mostly hear it with a record."""
        while self._may_lack_the_time and self._is_sure_of_the_time():
            standing = self.hosts.get(host := self._may_lack_the_time.pop())
            if standing and (standing.said.jump or self.has_wrong_clock(host)):
                self._send(host, [], False)
        now = self._context.now()
        is_due = now >= self._readings_checked_at + timeouts.CHECK_READINGS_EVERY_S
        if is_due and self._period_s and self._is_sure_of_the_time() and not self.newest.is_under_way():
            self._readings_checked_at = now
            for host in filter(self._needs_a_new_reading, self.hosts):
                self._send(host, [], False)

    def confirm_the_clock(self, host: int) -> None:
        """A host saves its bids at a gate only once it has heard the market's time."""
        at = self.hosts.get(host)
        if at and not at.was_told_the_time and self._period_s and self._is_sure_of_the_time():
            self._send(host, [], False)

    def _needs_a_new_reading(self, host: int) -> bool:
        """Of its clocks, which its answer gives. If the market's time has moved, ours may be slewing."""
        standing, period_s = self.hosts[host], self._period_s or 0.0
        if not self.orders.is_serving or standing.acted < self.orders.next_interval:
            return False  # its answer to the records will do
        moved_s = abs(self.orders.offset_s - standing.markets_offset_s)
        stands_s = max(timeouts.READING_STANDS_S, 2 * period_s)
        if self.has_wrong_clock(host):
            stands_s = timeouts.WRONG_CLOCK_SHARE * period_s
        is_old = self._context.now() - standing.heard_at > stands_s
        return is_old or moved_s > timeouts.clock_slack_s(self._period_s) / 2

    def _is_sure_of_the_time(self) -> bool:
        """With no period, clocks need not agree."""
        return self.orders.time_is_agreed or self._period_s is None

    def is_up_to_date(self, host: int, interval: int, version: int) -> bool:
        """Returns whether a host could take part in that interval, under that directory."""
        at = self.hosts.get(host)
        return (
            at is not None
            and at.told == interval
            and at.version >= version
            and can_join(at.hello, self.cell, interval)
            and not self.has_wrong_clock(host)
        )

    def releases(self) -> m.Releases:
        return count_releases([at.hello for at in self.hosts.values()], self.cell, self.orders.next_interval)

    def acted_on_the_newest(self) -> tuple[Index, m.Receipts]:
        """Returns the agents that say they moved to a fresh setpoint on it: without receipts, and with."""
        cell, interval = self.cell, self.orders.next_interval
        current = {
            cell.own_host[host]: said
            for host, said in self._last_words.items()
            if said.next_interval == interval and host in cell.own_host
        }
        acted = np.bincount(np.array([*current], np.int32), minlength=cell.hosts)[cell.host] > 0
        for host, said in current.items():
            if idle := said.idle:
                agents = cell.ever_agents_of(host)
                numbers = np.frombuffer(idle, np.int32, min(len(idle) // 4, len(agents)))
                acted[agents] = ~among(cell.agent_numbers[agents], numbers)
        sizes = (RECEIPT_BYTES * np.bincount(cell.host[acted], minlength=cell.hosts)).tolist()
        givers = sorted(host for host, said in current.items() if said.receipts)
        has_receipt = acted & np.isin(cell.host, givers)
        by_host = cell.agent_numbers[has_receipt][cell.host[has_receipt].argsort(kind="stable")]
        # A host has none for agents that it has yet to hear of, and those have the highest numbers.
        codes = (current[host].receipts[: sizes[host]].ljust(sizes[host], b"\0") for host in givers)
        receipts = m.Receipts(by_host.tobytes(), b"".join(codes))
        return cell.agent_numbers[acted & ~has_receipt], receipts

    def late_receipts(self) -> tuple[m.Late, ...]:
        """Returns those that hosts still give after the newest record, each for its own agents alone."""
        cell, interval = self.cell, self.orders.next_interval
        by_hash: dict[str, list[tuple[bytes, bytes]]] = {}
        for host, said in self._last_words.items():
            if said.late and said.next_interval == interval and host in cell.own_host:
                agents, codes = unpack(m.Receipts(said.late.agents, said.late.codes))
                own = cell.agent_numbers[cell.ever_agents_of(cell.own_host[host])]
                agents, places, _ = np.intersect1d(agents, own.astype(np.int32), return_indices=True)
                by_hash.setdefault(said.late.record_hash, []).append(
                    (agents.tobytes(), codes[places].tobytes())
                )
        return tuple(
            m.Late(each, *map(b"".join, zip(*by_hash[each], strict=True)))
            for each in in_turn(by_hash, interval, MOST_LATE_ACTS)
        )

    def price_checks(self) -> m.PriceChecks:
        """What the hosts last said of the newest record, or of the one before while they are at that."""
        next_interval = self.orders.next_interval
        recent = {
            host: said
            for host, said in self._last_words.items()
            if 0 <= next_interval - said.next_interval <= 1
        }
        checks = [
            check
            for said, agents in zip(recent.values(), self.cell.sizes_of([*recent]).tolist(), strict=True)
            if (check := said.price_check)
            and next_interval - 2 <= check.interval < next_interval
            and check.agreeing + check.unknown <= agents
        ]
        newest = max((check.interval for check in checks), default=None)
        checks = [check for check in checks if check.interval == newest]
        return m.PriceChecks(
            interval=newest,
            agreeing=sum(check.agreeing for check in checks),
            unknown=sum(check.unknown for check in checks),
            holding={host: said.contradiction for host, said in recent.items() if said.contradiction},
        )

    def spread_directory(self) -> set[int]:
        """Returns the hosts that have yet to say that they hold it."""
        version, now = self.cell.version, self._context.now()
        candidates = self._may_lack_directory if version == self._version else self.hosts.keys()
        lacking = {h: at for h in candidates if (at := self.hosts.get(h)) and at.said.version < version}
        self._version, self._may_lack_directory = version, set(lacking)
        due: dict[int, list[Peer]] = {}
        for host, standing in lacking.items():
            if standing.version < version:
                standing.version, standing.directory_again = version, Resend()
            if now >= standing.directory_again.due_at:
                standing.directory_again.sent(now)
                due.setdefault(standing.said.version, []).append(Peer("host", host))
        for held, peers in due.items():
            self._context.send(
                peers, m.NewDirectory(self._membership.signed_for(self.cell.cell_number, held))
            )
        return self._may_lack_directory

    def broadcast(
        self, deliver: m.Deliver, trips_s: Mapping[int, float], absent: Set[int], bidding_s: float = 0.0
    ) -> Work[None]:
        """Returns the work of sending it. Far hosts go first, and those `absent` from the pass go last.

        `trips_s` says, by far host, how much longer its round trip is than the usual one.
        `bidding_s` is how long most hosts took to bid.
        """
        records = self._records_of(deliver)
        assert records.first == records.last
        self._lost_answers.clear()
        due = [h for h, at in self.hosts.items() if at.greeted <= deliver.greeted and at.is_due(records.last)]
        due.sort(key=lambda host: (host in absent, host not in trips_s))
        quiet_s = max(0.0, min(timeouts.HOLD_S_A_HOST * len(due), timeouts.SPARE_SHARE * deliver.wait_s))
        self.newest = Broadcast(
            self._context, records.last, quiet_s, self.orders.settings.silence_s, bidding_s
        )
        self.newest.expect(due, absent)
        return self._send_in_steps(due, records, deliver.newest, quiet_s, trips_s)

    def _send_in_steps(
        self, due: list[int], records: "_Records", newest: bool, quiet_s: float, trips_s: Mapping[int, float]
    ) -> Work[None]:
        """So the broker works on the first records while the rest are made, and asks are read in between."""
        cell, wait_s = self.cell, quiet_s + timeouts.FIRST_RESEND_S
        own_hosts = np.flatnonzero(cell.host_sizes > cell.host_homes).tolist()
        with_generators = {cell.host_numbers[host] for host in own_hosts}
        for at in range(0, len(due), _HOSTS_IN_A_STEP):
            if at:
                self._context.wake_at_once()
                yield
            now, commits = self._context.now(), {}
            for host in filter(self.newest.missing.__contains__, due[at : at + _HOSTS_IN_A_STEP]):
                hold_s = 0.0 if host in with_generators else quiet_s  # their silence soon raises an alarm
                commits[host] = self._commit(host, records.for_host(host), newest, hold_s)
                standing = self.hosts[host]
                standing.told = records.last + 1
                standing.records_again = Resend(now + wait_s + trips_s.get(host, 0.0), wait_s)
            self.newest.send(commits, trips_s)

    def is_silent(self, host: int) -> bool:
        """It has not answered the broadcast, and has had its time."""
        return host in self.newest.missing and self.newest.has_had_its_time()

    def wants_records_from(self) -> int | None:
        """For one batch. At least half of it is for the host that has waited longest."""
        if not (due := self._due_for_records()):
            return None
        anchor = min(due.values(), key=lambda at: (at.records_again.due_at, -at.acted)).acted
        return min(at.acted for at in due.values() if at.acted > anchor - BATCH // 2)

    def catch_up(self, deliver: m.Deliver) -> None:
        if not (due := {h: at for h, at in self._due_for_records().items() if at.greeted <= deliver.greeted}):
            return
        records = self._records_of(deliver)
        for host, standing in due.items():
            if deliver.damaged_from is not None and deliver.damaged_from <= standing.acted < records.first:
                self._send_records(host, records, records.first, deliver.newest, after_damage=True)
            elif records.first <= standing.acted <= records.last:
                hello, previous = standing.hello, records.parsed[standing.acted - records.first].prev_hash
                if standing.acted == hello.standing.next_interval and hello.head_hash != previous:
                    self.forget(host)
                    self.forked.add(host)
                else:
                    self._send_records(host, records, standing.acted, deliver.newest)

    def _due_for_records(self) -> dict[int, Standing]:
        next_interval, now = self.orders.next_interval, self._context.now()
        candidates = self._may_lack_records if next_interval == self._next_interval else {*self.hosts}
        in_time = self.newest.missing.keys() if self.newest.is_under_way() else set[int]()
        lacking = {
            h: at for h in candidates - in_time if (at := self.hosts.get(h)) and at.acted < next_interval
        }
        self._next_interval, self._may_lack_records = next_interval, (candidates & in_time).union(lacking)
        return {
            host: at
            for host, at in lacking.items()
            if now >= at.records_again.due_at and not (now < at.put_off_until and self.has_wrong_clock(host))
        }

    def _note(self, host: int, said: m.Acted) -> float:
        """Returns the latest time at which it can have said that."""
        standing, now = self.hosts[host], self._context.now()
        jump_s = (said.clock - standing.said.clock) - (said.uptime_s - standing.said.uptime_s)
        if abs(jump_s) > timeouts.READING_LAG_S:
            standing.clock = RemoteClock()  # its monotonic clock may have stood still
        if said.jump:
            self._may_lack_the_time.add(host)
        standing.said = self._last_words[host] = said
        standing.version = max(standing.version, said.version)
        said_at = standing.clock.hear(said.uptime_s, now, said.is_behind)
        standing.heard_at, standing.markets_offset_s = now, self.orders.offset_s
        standing.offset_s, standing.gate_offset_s = said.clock - said_at, said.gate_clock - said_at
        self._clocks_counted = False
        return said_at

    def _records_of(self, deliver: m.Deliver) -> "_Records":
        if not (
            self._records and self._records.cell is self.cell and self._records.bodies == deliver.records
        ):
            self._records = _Records(deliver.records, self._membership.fleet, self.cell)
        return self._records

    def _send_records(
        self, host: int, records: "_Records", first: int, newest: bool, after_damage: bool = False
    ) -> None:
        """Many records take a host long. So until it has answered without them, a repeat only asks."""
        standing, now = self.hosts[host], self._context.now()
        standing.records_again.sent(now)
        may_be_at_work = standing.told > records.last and standing.heard_at < standing.told_at
        standing.is_asked = may_be_at_work and records.last - first >= _FEW_RECORDS
        if standing.is_asked:
            return self._send(host, [], False)
        standing.told, standing.told_at = max(standing.told, records.last + 1), now
        return self._send(host, records.for_host(host)[first - records.first :], newest, after_damage)

    def _send(self, host: int, bodies: list[bytes], newest: bool, after_damage: bool = False) -> None:
        self._context.send([Peer("host", host)], self._commit(host, bodies, newest, 0.0, after_damage))

    def _commit(
        self, host: int, bodies: list[bytes], newest: bool, quiet_s: float, after_damage: bool = False
    ) -> m.Commit:
        standing, now = self.hosts[host], self._context.now()
        time, uptime_s = now + self.orders.offset_s, standing.clock.at(now)
        jump = standing.said.jump if self._is_sure_of_the_time() else 0
        standing.was_told_the_time = True
        return m.Commit(bodies, newest, standing.said.life, time, uptime_s, after_damage, jump, quiet_s)


class _Records:
    """Consecutive ones. A host outside cell 0 gets excerpts, if its agents are all in one leaf.

    But a few in each cell get them whole, so that the ledger can be healed without cell 0.
    """

    def __init__(self, bodies: list[bytes], fleet: Fleet, cell: Fleet) -> None:
        self.bodies, self.cell = bodies, cell
        self._fleet = fleet
        self._keepers = {cell.host_numbers[host] for host in np.flatnonzero(cell.host_sizes)[:_KEEPERS]}
        self.parsed: list[Record] = [parse_stored(body) for body in bodies]
        self.first, self.last = self.parsed[0].interval, self.parsed[-1].interval
        self._bodies: dict[tuple[int, int | None], bytes] = {(at, None): it for at, it in enumerate(bodies)}
        """By a record's place, and the leaf of its excerpt."""

    @cached_property
    def _for_the_cell(self) -> list[bytes] | None:
        """Mostly one leaf of each record has all the agents of the cell."""
        leaves = [record.leaf_of(self.cell.agent_numbers) for record in self.parsed]
        is_one = self.cell.cell_number and None not in leaves
        return [self._body(at, leaf) for at, leaf in enumerate(leaves)] if is_one else None

    def for_host(self, host: int) -> list[bytes]:
        """Each record has its own leaves, so a host that has changed cells may get another leaf of each."""
        if self._for_the_cell and host in self.cell.own_host and host not in self._keepers:
            return self._for_the_cell
        gets_excerpts = self._fleet.cell_of(host) and host not in self._keepers
        agents = self._fleet.ever_agents_of(host)
        leaves = (record.leaf_of(agents) if gets_excerpts else None for record in self.parsed)
        return [self._body(at, leaf) for at, leaf in enumerate(leaves)]

    def _body(self, at: int, leaf: int | None) -> bytes:
        if leaf is not None and (at, leaf) not in self._bodies:
            self._bodies[at, leaf] = self.parsed[at].excerpt_for(leaf).body
        return self._bodies[at, leaf]
