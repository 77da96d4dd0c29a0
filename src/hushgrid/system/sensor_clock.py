"""Tells the age of a reading from its stamp, for a home's sensors and for the grid's meter."""

from typing import NamedTuple

_STAMP_NOISE_S = 1.5
"""Stamps may be in whole seconds, and take a while to come."""
_SAME_WITHIN_S = 0.05


class _Stamp(NamedTuple):
    says_at: float
    """The time that a reading carries, on the clock of `heard_at`."""
    heard_at: float


class SensorClock:
    """The clock by which a sensor stamps its readings, which may be set back, as after a restart.

    One old stamp may be of a reading that was held up. But if the stamps go back, and then keep pace with our
    own clock, the readings are live. One that repeats a stamp is as old as the first, even if that is ahead.
    """

    def __init__(self) -> None:
        self._behind_s = 0.0
        self._newest: _Stamp | None = None
        self._first_older: _Stamp | None = None

    def age_s(self, stamped_age_s: float, now: float) -> float:
        """Returns the age of a reading that has just been published, given the age by its stamp."""
        stamp, newest, older = _Stamp(now - stamped_age_s, now), self._newest, self._first_older
        if (
            newest
            and newest.says_at > newest.heard_at
            and abs(stamp.says_at - newest.says_at) < _SAME_WITHIN_S
        ):
            return now - newest.heard_at
        if newest and stamp.says_at < newest.says_at - _STAMP_NOISE_S:
            if older is None or not _keeps_pace(older, stamp):
                self._first_older = older = stamp
            if stamp.says_at - older.says_at <= _STAMP_NOISE_S:
                return stamped_age_s - self._behind_s
            self._behind_s += stamped_age_s - (newest.heard_at - newest.says_at)
        self._newest, self._first_older = stamp, None
        self._behind_s = max(0.0, min(self._behind_s, stamped_age_s))  # it may have been set right since
        return stamped_age_s - self._behind_s


def _keeps_pace(earlier: _Stamp, later: _Stamp) -> bool:
    return abs((later.says_at - earlier.says_at) - (later.heard_at - earlier.heard_at)) < _STAMP_NOISE_S
