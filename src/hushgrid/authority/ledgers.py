"""Decides whether the ledgers that the board was given are genuine, and have all of a month's events.

They come from the operator, who could leave out a chain, or the end of one. So the directory notes where
each earlier chain ended.
"""

import dataclasses
import math
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.chain_listing import ChainListing, LedgerPlace
from hushgrid.ledger.chain import BrokenChain
from hushgrid.ledger.source import records_at
from hushgrid.market.event_rules import EventRules, Events
from hushgrid.market.outlook import HOUR
from hushgrid.market.timetable import NOMINAL_PERIOD_S, Timetable
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import was_genuine
from hushgrid.system.calendar import Calendar, Month
from hushgrid.system.errors import BadInput
from hushgrid.transport.membership import ListedKeys


class Ledger(NamedTuple):
    path: Path
    timetable: Timetable
    last: Record


class Ledgers:
    def __init__(self, deployment: Deployment) -> None:
        self._directory = deployment.register.directory
        self._folder = deployment.folder
        self._spelled = deployment.calendar.spelled
        self._ended = {each.number: each for each in deployment.register.servers.notes.ended_chains}
        self._current = self._directory.chain_number
        self._timetables = {number: each.timetable for number, each in self._ended.items() if each.timetable}
        if self._directory.chain:
            self._timetables[self._current] = self._directory.chain.timetable
        self._given: dict[int, Ledger] = {}

    def read(self, path: Path) -> Iterator[Record | None]:
        """Yields its records, and then takes it as given. The last one's signatures vouch for them all.

        After those of an earlier chain it yields None.
        """
        first = last = None
        for last in records_at(path):
            first = first or last
            yield last
        if first is None or last is None:
            raise BadInput(f"{path} has no records")
        for number in range(self._current + 1):
            timetable = self._timetables.get(number) or _timetable_of(first, last)
            if self._is_of(ChainListing(timetable, LedgerPlace(), number), last):
                if other := self._given.get(number):
                    raise BadInput(f"{other.path} and {path} overlap. Give each chain of records once")
                self._given[number] = Ledger(path, timetable, last)
                self._timetables[number] = timetable
                if number < self._current:
                    yield None
                return
        raise BrokenChain(
            f"{path} is another market's, or forged: its last record lacks this one's signatures"
        )

    def lacking(self, month: Month, name: str) -> Iterator[str]:
        """Says why those that were read may lack events of the month."""
        for number in self._chains_of(month):
            if (ledger := self._given.get(number)) is None:
                began = f", which began at {self._spelled(at)}," if (at := self._start_of(number)) else ""
                yield f"chain {number}{began} may have records of this month: give its ledger too"
                continue
            ends = f"{ledger.path} ends at {self._spelled(ledger.last.gate_closed_at)}"
            if number == self._current:
                yield f"{ends}, before {name} does, so it may lack events. Ask for a later export"
            elif self._is_stated(number):
                if ledger.last.interval < (last := self._ended[number].last_interval):
                    yield f"{ends}, but chain {number} went on to interval {last}. Ask for all of it"
            elif self._may_lack_an_event(number):
                yield f"{ends}, and may lack the end of chain {number}. {self._to_state(number)}"

    def unconfirmed(self, month: Month) -> Iterator[str]:
        """Says which of them is taken for a whole chain, though the board has not said where that ended."""
        for number in self._chains_of(month):
            is_open = number in self._given and number < self._current and not self._is_stated(number)
            if is_open and (gates := len(self._gates_after(number))):
                ends = f"{self._given[number].path} ends {gates} gates before chain {number} was given up"
                yield f"{ends}. They had no event, but perhaps late receipts. {self._to_state(number)}"

    def _chains_of(self, month: Month) -> Iterator[int]:
        """Yields each chain that may have records of the month, beyond any that were read."""
        is_over = False
        for number in range(self._current + 1):
            starts_at, ledger = self._start_of(number), self._given.get(number)
            if starts_at is not None:
                is_over = (ledger.last.gate_closed_at if ledger else starts_at) >= month.ends_at
            if not is_over and not self._had_ended_by(number, month.starts_at):
                yield number

    def _had_ended_by(self, number: int, moment: float) -> bool:
        if ended := self._ended.get(number):
            last_at = ended.timetable and ended.timetable.gate_at(ended.last_interval)
            if ended.last_interval <= 0 or (last_at or math.inf) < moment:
                return True
        return any(
            later > number and each.first_gate_at <= moment for later, each in self._timetables.items()
        )

    def _start_of(self, number: int) -> float | None:
        return self._timetables[number].first_gate_at if number in self._timetables else None

    def _is_stated(self, number: int) -> bool:
        return number in self._ended and self._ended[number].is_stated

    def _gates_after(self, number: int) -> range:
        """Returns the intervals of an earlier chain that its ledger lacks, though their gates closed."""
        _, timetable, last = self._given[number]
        if (ended := self._ended.get(number)) and last.interval <= ended.last_interval:
            return range(last.interval + 1, ended.last_interval + 1)
        next_at = min(each.first_gate_at for later, each in self._timetables.items() if later > number)
        return range(last.interval + 1, (timetable.interval_at(next_at) or 0) + 1)

    def _may_lack_an_event(self, number: int) -> bool:
        """Servers stop before a chain is given up, so a whole ledger lacks some gates, as a cut one does.

        The last record's own interval is in doubt too, since the next would say who acted in it.
        """
        (_, timetable, last), gates = self._given[number], self._gates_after(number)
        ended = self._ended.get(number)
        if not gates or (ended and ended.had_events_at_any_gate):
            return bool(gates)
        rules = EventRules(None, timetable, Calendar(ended.zone) if ended else Calendar())
        return _may_run_on_the_hour(rules, last.events, range(last.interval, gates.stop))

    def _is_of(self, chain: ChainListing, record: Record) -> bool:
        """The charter lists every key that ever signed, and a signature names its chain."""
        charter = replace(self._directory.charter, chain=chain)
        return was_genuine(record, ListedKeys(dataclasses.replace(self._directory, charter=charter)))

    def _to_state(self, number: int) -> str:
        last = self._given[number].last.interval
        return (
            f"If the auditor's old log has a record after interval {last}, ask for the rest. If not, run: "
            f"hushgrid enroll {self._folder} chain-end {last} --chain {number}"
        )


def _may_run_on_the_hour(rules: EventRules, events: Events, intervals: range) -> bool:
    """Returns whether an event of 0.3.1 could run in these intervals, if the first has that list."""

    def is_on_the_hour(interval: int) -> bool:
        hour_s, offset_s = HOUR * rules.period_s, rules.calendar.offset_s(rules.time_of(interval))
        nearest = round((rules.time_of(interval) + offset_s) / hour_s) * hour_s - offset_s
        return interval % HOUR == 0 or interval == rules.interval_from(nearest)

    ran = [event.intervals for event in events if event.intervals and event.first < intervals.stop]
    if any(intervals.start < each.stop for each in ran):
        return True
    free_from = max([intervals.start + 1, *(each.stop + HOUR for each in ran)])
    return any(map(is_on_the_hour, range(free_from, intervals.stop)))


def _timetable_of(first: Record, last: Record) -> Timetable:
    """Returns what a ledger's own gates show. If that is wrong, the signatures of a later chain fail."""
    span_s = last.gate_closed_at - first.gate_closed_at
    period_s = round(span_s / last.interval, 6) if span_s else NOMINAL_PERIOD_S
    return Timetable(period_s, first.gate_closed_at)
