"""What one host's devices may have been told, given the ledger and their bids. No I/O.

Unlike `hushgrid check`, this sees every call to the equipment: those that a wipe took out of the journal,
and those made with no record at all. It shares no logic with the host.

A stale device holds what it remembers. That is one number after it has acted on a record. A record that it
heard of too late to act on may or may not have changed it, so in general it is a range.
"""

import bisect
import math
from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Flags, Floats
from hushgrid.protocol.record import Record
from hushgrid_testbed.chaos.history import History
from hushgrid_testbed.chaos.ledger_rules import CLOCK_SLACK_S
from hushgrid_testbed.chaos.storms import DISK_LOSSES
from hushgrid_testbed.chaos.witness import Act
from hushgrid_testbed.check.devices import Offers, Seating
from hushgrid_testbed.check.evidence import Acts, Terms

NOTICE_S = 10.0
"""How long after a deadline a running host may take to mark its devices stale."""
EARLY_S = 10.0
"""How long before a deadline it may do so, since clocks need agree no better."""
_SAVES_WITHIN_S = 1.0
_ACTS_WITHIN_S = 1.0
"""From judging a record's age to calling the equipment."""

Stamp = tuple[float, int, str | None]
"""When a host acted, for which interval, and on which record."""


def committed_first(stamps: Sequence[Stamp], records: Sequence[Record], history: History) -> Iterator[str]:
    """A device acts only on the committed record, and no read that starts afterwards can miss that."""
    reads = sorted((seen.asked_at, seen.interval) for seen in history.sightings if seen.via == "ledger")
    oldest_from = np.minimum.accumulate([len(records), *(interval for _, interval in reversed(reads))])[::-1]
    for at, interval, record_hash in stamps:
        if record_hash is None:
            continue
        if interval >= len(records) or records[interval].hash != record_hash:
            yield f"acted on a record of interval {interval} that the ledger does not hold"
        elif oldest_from[bisect.bisect(reads, (at, math.inf))] < interval:
            yield f"acted on interval {interval} before it was in the ledger"


def in_order(stamps: Sequence[Stamp], lost_at: Sequence[float]) -> Iterator[str]:
    """A host does not give up on an interval whose record it has had, unless that went with its disk."""
    newest, newest_at = -1, 0.0
    for at, interval, record_hash in stamps:
        if record_hash is not None:
            newest, newest_at = max(newest, interval), at
        elif interval <= newest and not any(newest_at < lost < at for lost in lost_at):
            yield f"marked interval {interval} stale after the record of {newest}"


def never_late(acts: Iterable[Act], records: Sequence[Record], history: History) -> Iterator[str]:
    """No device takes a record as fresh once its deadline and its period are both over.

    A record that is older than the one before it is left to `check.calls`.
    """
    timetable = history.timetable
    newest = -1
    for at, setpoints in acts:
        interval = setpoints.interval
        if setpoints.hash is None or not newest <= interval < len(records) or setpoints.stale_for.all():
            continue
        newest = interval
        gate_at = timetable.gate_at(interval) or records[interval].gate_closed_at
        over_at = gate_at + timetable.fresh_for_s
        clocks_wrong = any(struck.blow.kind == "clock" for struck in history.during(gate_at, at))
        if at > over_at + _ACTS_WITHIN_S + (CLOCK_SLACK_S if clocks_wrong else 0.0):
            yield f"took the record of {interval} as fresh, {at - over_at:.0f} s after its time was over"


def stale_on_time(stamps: Sequence[Stamp], name: str, history: History, intervals: int) -> Iterator[str]:
    """With a period, a device with no record knows it by the deadline, and does not give up long before."""
    timetable = history.timetable
    if timetable.period_s is None:
        return
    deadlines_at = timetable.first_gate_at + timetable.period_s * np.arange(intervals) + timetable.deadline_s
    for at, interval, record_hash in stamps:
        if record_hash is None and interval < intervals and at < deadlines_at[interval] - EARLY_S:
            yield f"gave up on interval {interval}, {deadlines_at[interval] - at:.0f} s before its deadline"
    away = history.hits(name, "kill", "pause", "copy", *DISK_LOSSES)
    for interval, due_at in enumerate(deadlines_at + NOTICE_S):
        running = not any(struck.at <= due_at <= struck.until + NOTICE_S for struck in away)
        if running and not any(at <= due_at and acted >= interval for at, acted, _ in reversed(stamps)):
            yield f"had neither a record nor a stale mark {NOTICE_S:g} s after the deadline of {interval}"


def right_setpoints(
    acts: Iterable[Act],
    records: Sequence[Record],
    bids_of: Callable[[int], Bids],
    name: str,
    history: History,
) -> Iterator[str]:
    """A host that is killed while its disk is full forgets what it did since the disk filled."""
    lost_at = [struck.landed_at for struck in history.hits(name, *DISK_LOSSES)]
    unsaved = [
        (full.at - _SAVES_WITHIN_S, kill.landed_at)
        for full in history.hits(name, "full")
        for kill in history.hits(name, "kill")
        if full.at <= kill.at <= full.until + _SAVES_WITHIN_S
    ]
    devices, last_at, last_hash = _Devices(records, bids_of), 0.0, None
    for at, setpoints in acts:
        if any(last_at < lost <= at for lost in lost_at):
            devices.confuse()
        is_again = last_hash is not None and setpoints.hash == last_hash
        last_at, last_hash = at, setpoints.hash
        saved = not any(a <= at <= b for a, b in unsaved)
        gates = _present_gates(at, setpoints.interval, is_again, name, history)
        for what, wrong in devices.judge(setpoints, saved, gates):
            if wrong.any():
                first = f"first of agent {setpoints.agent[wrong.argmax()]}"
                yield f"in interval {setpoints.interval}, {what} ({wrong.sum()} in all; {first})"


def _present_gates(at: float, interval: int, is_again: bool, name: str, history: History) -> range:
    """Those that may be the newest that the host has read. Unless it was hit, it keeps up with them.

    With no period, the next gate closes once a record is delivered. So a host that acts on a record again,
    as when its clock has jumped, may have read that gate's bids.
    """
    timetable = history.timetable
    clocks_wrong = any(struck.blow.kind == "clock" for struck in history.during(at, at))
    newest = timetable.interval_at(at + (CLOCK_SLACK_S if clocks_wrong else _ACTS_WITHIN_S))
    oldest = timetable.interval_at(at - NOTICE_S)
    if newest is None or oldest is None:
        has_a_next = interval + 1 != timetable.intervals
        return range(interval, interval + 1 + (is_again and has_a_next))
    blows = [struck.blow for struck in history.during((timetable.gate_at(interval) or 0.0) - NOTICE_S, at)]
    if any(blow.kind == "clock" or name in blow.victims for blow in blows):
        oldest = interval
    last = (timetable.intervals or newest + 1) - 1
    return range(max(interval, min(oldest, last)), max(interval, min(newest, last)) + 1)


class _Devices:
    """Arrays are by seat."""

    def __init__(self, records: Sequence[Record], bids_of: Callable[[int], Bids]) -> None:
        self._records, self._bids_of, self._seating = records, bids_of, Seating()
        self._next_record = 0
        self._low_kw, self._high_kw, self._acted_fresh_in, self._scheduled_in = np.empty((4, 0))

    def confuse(self) -> None:
        """Until its next fresh setpoint, a device may hold any of its old ones, or none."""
        self._low_kw[:], self._high_kw[:], self._acted_fresh_in[:] = -np.inf, np.inf, -np.inf

    def judge(self, told: Setpoints, saved: bool, gates: range) -> Iterator[tuple[str, Flags]]:
        interval = told.interval
        heard_of = min(interval + (told.hash is not None), len(self._records))
        for missed in range(self._next_record, heard_of):
            self._may_have_heard(self._records[missed])
        offers = self._offers(interval)
        seat, known = self._seating.find(Acts.from_journals([told]))
        yield "a device that made no bid was given a setpoint", ~(known & offers.made[seat])
        rounding_kw, fresh, power_kw = offers.rounding_kw[seat], told.stale_for == 0, told.setpoint_kw
        implied_kw = np.full(len(seat), np.nan)
        if told.hash is not None and interval < len(self._records):
            self._next_record = max(self._next_record, heard_of)
            implied_kw = _implied_kw(self._records[interval], offers)[seat]
        yield (
            "a fresh setpoint is not the committed one",
            fresh & ~(abs(power_kw - implied_kw) <= rounding_kw),
        )

        least_kw, most_kw = (limit_kw[seat] for limit_kw in offers.limits_kw)
        low_kw, high_kw = (
            np.clip(np.where(told.expired, 0.0, end_kw[seat]), least_kw, most_kw)
            for end_kw in (self._low_kw, self._high_kw)
        )
        held, may_be_cut = np.zeros((2, len(seat)), np.bool_)
        for gate in () if fresh.all() else gates:
            least_kw, most_kw = self._limits_kw(gate, told)
            held |= (power_kw >= np.clip(low_kw, least_kw, most_kw) - rounding_kw) & (
                power_kw <= np.clip(high_kw, least_kw, most_kw) + rounding_kw
            )
            if gate > interval:
                may_be_cut |= np.minimum(abs(power_kw - least_kw), abs(power_kw - most_kw)) <= rounding_kw
        yield "a stale device neither holds its setpoint nor is at its default", ~fresh & ~held
        too_old_in = interval - Terms.expire_after
        yield "a setpoint expired too soon", told.expired & (self._acted_fresh_in[seat] >= too_old_in)
        yield "a setpoint did not expire", ~fresh & ~told.expired & (self._scheduled_in[seat] < too_old_in)

        if told.hash is not None and saved:
            settled = np.isfinite(self._low_kw[seat]) | fresh
            # A later gate may have cut the row, but not what the device remembers.
            is_exact = fresh | ~may_be_cut
            self._low_kw[seat[settled]] = np.where(is_exact, power_kw, low_kw)[settled]
            self._high_kw[seat[settled]] = np.where(is_exact, power_kw, high_kw)[settled]
            self._acted_fresh_in[seat[fresh]] = interval

    def _limits_kw(self, interval: int, told: Setpoints) -> tuple[Floats, Floats]:
        """For each row. Infinite where its device made no bid."""
        seating, bids = Seating(), self._bids_of(interval)
        offers = Offers(seating, bids, seating.admit(bids)[0])
        seat, known = seating.find(Acts.from_journals([told]))
        least_kw, most_kw = offers.limits_kw
        return np.where(known, least_kw[seat], -np.inf), np.where(known, most_kw[seat], np.inf)

    def _may_have_heard(self, record: Record) -> None:
        offers = self._offers(record.interval)
        implied_kw = _implied_kw(record, offers)
        scheduled = ~np.isnan(implied_kw)
        for end_kw, widen in ((self._low_kw, np.minimum), (self._high_kw, np.maximum)):
            widen(end_kw, np.where(scheduled, implied_kw, np.clip(end_kw, *offers.limits_kw)), out=end_kw)
        self._scheduled_in[scheduled] = record.interval

    def _offers(self, interval: int) -> Offers:
        bids = self._bids_of(interval)
        seat, newcomers = self._seating.admit(bids)
        if len(newcomers):
            self._low_kw, self._high_kw = (
                np.insert(a, newcomers, 0.0) for a in (self._low_kw, self._high_kw)
            )
            self._acted_fresh_in = np.insert(self._acted_fresh_in, newcomers, -np.inf)
            self._scheduled_in = np.insert(self._scheduled_in, newcomers, -np.inf)
        offers = Offers(self._seating, bids, seat)
        self._acted_fresh_in[~offers.made] = -np.inf  # an unplugged car need not remember
        return offers


def _implied_kw(record: Record, offers: Offers) -> Floats:
    """NaN for a device that the record does not schedule."""
    if record.status == "stale" or record.price_lo is None or record.price_hi is None:
        return np.full(len(offers.agent), np.nan)
    from_kw, to_kw = (offers.curves.most_kw(price) for price in (record.price_lo, record.price_hi))
    implied_kw = offers.by_device(from_kw + (record.fill or 0.0) * (to_kw - from_kw))
    return np.where(offers.made & ~np.isin(offers.agent, record.left_out), implied_kw, np.nan)
