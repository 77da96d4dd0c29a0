"""Follows the clearings for one process of homes: it crashes the victims, and notes faults and what was sent.

Victims crash at uniform moments of the clearing, whose length is taken from recent intervals. Any that are
left crash just before the record reaches the first home here. They stay down until then, so that nothing
but their silence tells of the crash. If churn is spread over the period instead, each crashes at its own
moment, unless the next gate has closed by then. One that crashes after the record starts again at once.
"""

import time
from collections import Counter, deque
from collections.abc import Callable
from functools import lru_cache
from typing import Protocol

from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.run_folder import Plan, RunFolder
from hushgrid_testbed.cluster.stage import ProcessStage
from hushgrid_testbed.faults.injection import reaching
from hushgrid_testbed.field.faults import Crash, crashes, handicaps

RESTART_S = 5.0  # to start from its journal, connect and say hello
_DRAW_AFTER_S = 2.0  # a record, the next victims are drawn, since that holds up a large fleet's homes
_PACKET_BYTES = 35 + 40 + 22  # around a frame: the session's header and tag, the broker's line, and TLS


class Victims(Protocol):
    def crash(self, home: int, *, reset: bool) -> None:
        """The home may be down already."""

    def restart_the_crashed(self) -> None: ...


class Churn:
    def __init__(
        self, run: RunFolder, plan: Plan, number: int, victims: Victims, call_later: Callable[..., object]
    ) -> None:
        assert plan.field
        self._faults = plan.faults
        self._all_homes = plan.field.homes()
        self.handicaps = handicaps(plan.faults, self._all_homes)
        self._counted = set(plan.field.agents_of(number)).difference(plan.field.generators)
        self._stage = ProcessStage(run.notes(number), run.counts(number))
        self._victims = victims
        self._call_later = call_later
        self._crashes = lru_cache(maxsize=2)(self._draw_crashes)
        self._interval = -1
        self._opened_at: float | None = None
        """None once the interval's record has come."""
        self._lengths_s: deque[float] = deque(maxlen=3)
        self._to_crash: deque[Crash] = deque()
        self._crashed_idle: list[tuple[Crash, float]] = []
        """Since the record came, and when."""
        self._bytes: Counter[int] = Counter()
        self._messages = 0

    def overhear(self, message: m.Message) -> None:
        """Takes a server's message just before a home does. The home may crash meanwhile."""
        if isinstance(message, m.Begin):
            self.hear_announcement(message.announce)
        elif isinstance(message, m.Commit) and self._opened_at is not None:
            for record in reaching(message, self._interval):
                self.hear_record(record)

    def hear_announcement(self, announce: m.Announce) -> None:
        if announce.interval > self._interval:
            self._open(announce)

    def hear_record(self, record: Record) -> None:
        if self._opened_at is not None and record.interval >= self._interval:
            self._lengths_s.append(time.monotonic() - self._opened_at)
            if not self._faults.is_spread:
                self._crash_until(1.0, record.committed_at)
            self.end_the_clearing()
            self._call_later(_DRAW_AFTER_S, self._crashes, self._interval + 1)

    def count(self, home: int, frame_bytes: int) -> None:
        if home in self._counted:
            self._bytes[home] += frame_bytes + _PACKET_BYTES
            self._messages += 1

    def count_all(self, homes: Index, frame_bytes: Index, frames: Index) -> None:
        """It is as if each of these homes' frames had been counted."""
        self._bytes.update(
            dict(zip(homes.tolist(), (frame_bytes + _PACKET_BYTES * frames).tolist(), strict=True))
        )
        self._messages += int(frames.sum())

    def end_the_clearing(self) -> None:
        self._opened_at = None
        self._victims.restart_the_crashed()

    def report_counts(self) -> None:
        """Notes what was sent from the interval's first announcement to the next interval's."""
        if self._interval >= 0:
            line = {
                "interval": self._interval,
                "homes": len(self._counted),
                "bytes": self._bytes.total(),
                "bytes_max": max(self._bytes.values(), default=0),
                "messages": self._messages,
            }
            self._stage.count(line)
        self._bytes.clear()
        self._messages = 0

    def _open(self, announce: m.Announce) -> None:
        self.end_the_clearing()
        self.report_counts()
        self._interval = announce.interval
        self._opened_at = time.monotonic()
        if stalling := self._counted & self.handicaps.stalling:
            self._note("slow_host", sorted(stalling), announce.gate_closed_at)
        for crash, at in self._crashed_idle:
            if at + RESTART_S > announce.gate_closed_at:  # so it is a fault of this interval too
                self._note(crash.kind, [crash.home], at)
        self._crashed_idle.clear()
        self._to_crash = deque(self._crashes(announce.interval))
        window_s = self._faults.window_s(self._lengths_s)
        for crash in self._to_crash:
            self._call_later(crash.moment * window_s, self._crash_on_time, announce.interval, crash.moment)

    def _draw_crashes(self, interval: int) -> list[Crash]:
        return [
            crash for crash in crashes(self._faults, self._all_homes, interval) if crash.home in self._counted
        ]

    def _crash_on_time(self, interval: int, moment: float) -> None:
        if interval == self._interval:
            self._crash_until(moment, time.time())

    def _crash_until(self, moment: float, at: float) -> None:
        while self._to_crash and self._to_crash[0].moment <= moment:
            crash = self._to_crash.popleft()
            self._note(crash.kind, [crash.home], at)
            self._victims.crash(crash.home, reset=crash.reset)
            if self._opened_at is None:
                self._crashed_idle.append((crash, at))
                self.end_the_clearing()

    def _note(self, kind: str, agents: list[int], at: float) -> None:
        self._stage.note({"interval": self._interval, "kind": kind, "agents": agents, "at": at})
