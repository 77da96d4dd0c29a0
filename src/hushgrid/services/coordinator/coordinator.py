"""A coordinator: its state machine, wired to a ledger."""

import logging
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from hushgrid.fleet.fleet import PRIVATE_HOMES
from hushgrid.market.controls import AtGate, Posted
from hushgrid.market.event_rules import EventRules
from hushgrid.market.past import NO_PAST, RECORDS, Past
from hushgrid.market.reliefs import next_of
from hushgrid.market.shaping import NO_RAMP
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator import jobs
from hushgrid.protocol.coordinator.coordinator import CoordinatorMachine
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.ledger import KEPT_WHOLE, ArchiveUnavailable, Conflict, Damaged, Ledger, NoticeStore
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.coordinator.config import GridConfig
from hushgrid.services.driver import CellsDriver

log = logging.getLogger(__name__)


class Coordinator(CellsDriver):
    def __init__(
        self,
        world: World,
        number: int,
        membership: Membership,
        timetable: Timetable,
        ledger: Ledger,
        tuning: Tuning,
        may_close_gate: Callable[[int], bool] = lambda _: True,
        grid: GridConfig | None = None,
        check_head: Callable[[Record], None] = lambda _: None,
        notices: NoticeStore | None = None,
    ) -> None:
        """`check_head` is shown the ledger's newest record before each term as leader, and may raise.

        `notices` takes the place of the ledger's own, to sign and check them.
        """
        self._notices = notices or ledger
        self._check_head = check_head
        self._grid = grid
        self._past: tuple[str | None, Past] = None, NO_PAST
        """With the hash of the newest record that it has taken in."""
        self._timetable = timetable
        self._ledger = ledger
        self.machine = CoordinatorMachine(world, number, membership, timetable, tuning, may_close_gate)
        self.health = self.machine.health
        self.concentrator = self.machine.concentrator
        super().__init__(world, membership, self.machine, self._run_job)

    def clock_error_s(self) -> float | None:
        """Returns how far this machine's clock is ahead of the market's. Only a leader can tell."""
        leader = self.machine.leader
        if leader is None or not leader.time.is_agreed:
            return None
        return self._world.wall() - self._world.now() - leader.time.offset_s

    def _run_job(self, job: Job[Any]) -> Any:
        match job:
            case jobs.Append(record):
                return self._append(record)
            case jobs.ReadControls(previous):
                return self._read_controls(previous)
            case jobs.ReadHead():
                if head := self._ledger.head():
                    self._check_head(head)
                return head
            case jobs.ReadPage(first, limit):
                return self._read_page(first, limit)
            case jobs.Campaign(leading, free_if):
                notice = self._notices.notice()
                return (leading or notice == free_if) and self._ledger.lead(), notice
            case jobs.Post(topic, data):
                return self._notices.post(data, topic)
            case jobs.ReadNotice(topic):
                return self._notices.notice(topic)
            case jobs.Resign():
                return self._ledger.resign()
        raise AssertionError(f"{job} is not a coordinator's job")

    def _read_page(self, first: int, limit: int) -> tuple[Record | None, list[Record]]:
        head = self._ledger.head()
        try:
            return head, self._read_intact(head, first, limit)
        except ArchiveUnavailable as error:  # a host can do without them, but not without the newest
            log.warning("%s", error)
            newer = head.interval + 1 - KEPT_WHOLE if head else 0
            return head, self._read_intact(head, max(first, newer), limit)

    def _read_intact(self, head: Record | None, first: int, limit: int) -> list[Record]:
        with suppress(Damaged):
            return self._ledger.read(first, limit)
        records: list[Record] = []
        for interval in range(first, head.interval + 1 if head else 0):
            try:
                records += self._ledger.read(interval, 1)
            except Damaged:
                if records:
                    break
            if len(records) == limit:
                break
        return records

    def _read_controls(self, previous: Record | None) -> AtGate:
        posted = Posted.for_chain(self._notices.notice("grid"), self._timetable)
        terms, tariff = (self._grid.terms, self._grid.wholesale_price) if self._grid else (None, 0.0)
        fleet = self._membership.fleet
        rules = EventRules(fleet.programme, self._timetable, fleet.calendar, (), fleet.barred_substations)
        shaping = self._grid.ramp if self._grid else NO_RAMP, fleet.home_count >= PRIVATE_HOMES
        if previous is None:
            return posted.at_gate(0, terms, tariff, AtGate(), 0.0, rules, *shaping)
        last = AtGate(previous.grid, previous.controls, previous.price_mark, False, previous.nomination_mark)
        past = self._past_up_to(previous)
        return posted.at_gate(
            previous.interval + 1, terms, tariff, last, previous.net_kw, rules, *shaping, past
        )

    def _past_up_to(self, previous: Record) -> Past:
        """It reads the ledger only if it has not followed the records, and the last one does not suffice."""
        known_hash, past = self._past
        if known_hash == previous.hash:
            return past
        records = [previous]
        if known_hash != previous.prev_hash:
            past, first = NO_PAST, max(previous.interval + 1 - RECORDS, 0)
            if (
                self._grid
                and previous.interval
                and (previous.status == "stale" or next_of(previous.reliefs, previous.interval))
            ):
                earlier = self._read_page(first, previous.interval - first)[1]
                records[:0] = (each for each in earlier if each.interval < previous.interval)
        for record in records:
            past = past.after(record.schedule, record.reliefs)
        self._past = previous.hash, past
        return past

    def _append(self, record: Record) -> Record | None:
        try:
            self._ledger.append(record)
        except Conflict:
            return self._ledger.head()
        return record
