"""What a charger's timestamps show of its clock. No I/O.

A profile's times are by the charger's clock, and outside them it runs flat out. So a profile starts long ago,
for a clock that is slow, and is put off by as much as the charger's own timestamps show its clock to be fast.
No profile is brought forward for a slow clock, which may be set right. It is given a gap instead, that begins
when that clock reaches its end. One old timestamp shows no slowness, since it may have waited in a queue.
A charger that gives local time with no zone, east of Greenwich, may know its zone or take that time for UTC.
Its profiles are in local time with no zone too, which is right for both.
"""

import datetime
import math
import time
from contextlib import suppress
from typing import NamedTuple

from hushgrid.devices.adapters.port import uptime

MOST_ERROR_S = 86_400
_RIGHT_WITHIN_S = 10.0  # a command lasts twice as long beyond its interval
QUEUE_EMPTIED_S = 60.0
_JITTER_S = 2.0  # timestamps may be in whole seconds, and take a while to come


class Dial(NamedTuple):
    """How to write our times so that the charger reads them rightly."""

    ahead_s: int = 0
    zone: str = "Z"
    slow_s: int = 0

    def stamp(self, wall_s: float) -> str:
        moment = datetime.datetime.fromtimestamp(wall_s + self.ahead_s, datetime.UTC)
        return moment.strftime("%Y-%m-%dT%H:%M:%S") + self.zone

    def differs_from(self, other: "Dial") -> bool:
        moved_s = max(abs(self.ahead_s - other.ahead_s), abs(self.slow_s - other.slow_s))
        return self.zone != other.zone or moved_s > _JITTER_S


class _Slowness(NamedTuple):
    """How old every timestamp has been, since some uptime."""

    seconds: float
    since: float
    is_lasting: bool = False

    def after(self, seconds: float, now_s: float) -> "_Slowness":
        if abs(seconds - self.seconds) > _JITTER_S:
            return _Slowness(seconds, now_s)
        return self._replace(is_lasting=now_s - self.since >= QUEUE_EMPTIED_S)


class ChargerClock:
    """It lasts across reconnections."""

    def __init__(self) -> None:
        self.is_known = False
        self.fast_by_s = 0.0
        """Than the time that it last had from us."""
        self._is_in_local_time = False
        """`fast_by_s` is of a timestamp with no zone, and may be only the home's offset from UTC."""
        self.connect()

    def connect(self) -> None:
        self.seems_a_day_slow = False
        """By its latest timestamp. During a charge a true one soon follows any from its queue."""
        self._slowness = _Slowness(0.0, math.inf)
        self._less_fast_since = math.inf  # its queue is still to come
        self._told_offset_s = _offset_s()
        """Of the time that it last had from us. It does not learn at once that our clock has been set."""

    def tell_time(self) -> str:
        self._told_offset_s = _offset_s()
        return Dial().stamp(time.time())

    def dial(self) -> Dial:
        """It is never behind ours, since the charger may keep its own time and not the one that we told."""
        fast_by_s = self.fast_by_s
        if self._is_in_local_time:  # summer time may have begun since its last timestamp
            fast_by_s = max(fast_by_s, time.localtime().tm_gmtoff)
        ahead_s = max(0, round(self._told_offset_s - _offset_s() + fast_by_s))
        slow_s = round(self._slowness.seconds + _offset_s() - self._told_offset_s)
        is_slow = self._slowness.is_lasting and not ahead_s and slow_s > _RIGHT_WITHIN_S
        return Dial(ahead_s, "" if self._is_in_local_time else "Z", slow_s * is_slow)

    def read(self, stamp: str) -> None:
        """One without a time zone may be in local time or in UTC. It counts only if that leaves no doubt."""
        with suppress(ValueError, OverflowError):
            stamped = datetime.datetime.fromisoformat(stamp.upper())
            meanings, now_s = (stamped, stamped.replace(tzinfo=stamped.tzinfo or datetime.UTC)), uptime()
            as_local_s, as_utc_s = (each.timestamp() - (now_s + self._told_offset_s) for each in meanings)
            least_s, most_s = sorted((as_local_s, as_utc_s))
            self.seems_a_day_slow = most_s < -MOST_ERROR_S
            is_right = min(abs(least_s), abs(most_s)) < _RIGHT_WITHIN_S
            self._slowness = self._slowness.after(max(0.0, -most_s), now_s)
            if abs(as_local_s) < _RIGHT_WITHIN_S < as_utc_s:
                self.learn(as_utc_s, now_s, is_in_local_time=True)
            elif is_right or most_s < max(0.0, least_s) + _JITTER_S:
                self.learn(min(max(0.0, least_s), MOST_ERROR_S), now_s)

    def learn(self, fast_by_s: float, now_s: float, is_in_local_time: bool = False) -> None:
        """A timestamp from the charger's queue shows too little, so less is not believed at once."""
        self.is_known = True
        if fast_by_s >= self.fast_by_s - _JITTER_S:
            self.fast_by_s, self._less_fast_since = max(fast_by_s, self.fast_by_s), math.inf
        elif now_s - self._less_fast_since > QUEUE_EMPTIED_S:
            self.fast_by_s, self._less_fast_since = fast_by_s, math.inf
        else:
            self._less_fast_since = min(self._less_fast_since, now_s)
            return
        self._is_in_local_time = is_in_local_time


def seconds(stamp: str) -> float:
    """Unix seconds by the charger's clock, or by ours if that is no timestamp."""
    with suppress(ValueError, OverflowError):
        return datetime.datetime.fromisoformat(stamp.upper()).timestamp()
    return time.time()


def _offset_s() -> float:
    return time.time() - uptime()
