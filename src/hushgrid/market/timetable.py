"""When gates close, and how long an interval may take. Hosts and coordinators share it."""

import math

import msgspec

NOMINAL_PERIOD_S = 300.0
"""What an interval stands for when there is no period."""
_SAME_TIME_S = 0.001


class Timetable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    period_s: float | None = 300.0
    """None plays intervals back to back: a gate closes once the interval before it is delivered."""
    first_gate_at: float = 0.0
    """Unix seconds at which interval 0's gate closes, if there is a period."""
    deadline_s: float = 240.0
    intervals: int | None = None
    """Stop after this many."""

    @property
    def fresh_for_s(self) -> float:
        """How long after its gate a record may be acted on: until its deadline and period are both over."""
        return max(self.deadline_s, self.period_s or 0.0)

    def gate_at(self, interval: int) -> float | None:
        return None if self.period_s is None else self.first_gate_at + interval * self.period_s

    def has_gate(self, interval: int, closed_at: float) -> bool:
        """Whether a record with that interval and gate can be of this timetable."""
        gate_at = self.gate_at(interval)
        return gate_at is None or abs(gate_at - closed_at) <= _SAME_TIME_S

    def interval_at(self, wall_s: float) -> int | None:
        """The newest interval whose gate has closed. Negative before the first."""
        return None if self.period_s is None else math.floor((wall_s - self.first_gate_at) / self.period_s)


def check_timetable(timetable: Timetable) -> None:
    for key, seconds in (("period_s", timetable.period_s), ("deadline_s", timetable.deadline_s)):
        if seconds is not None and not 0 < seconds <= 1e9:
            raise ValueError(f"`timetable.{key}` must be a positive number of seconds, not {seconds}")
    if not 0 <= timetable.first_gate_at <= 1e11:
        raise ValueError(f"`timetable.first_gate_at` must be Unix seconds, not {timetable.first_gate_at}")
    if timetable.intervals is not None and timetable.intervals < 0:
        raise ValueError("`timetable.intervals` can't be negative")
