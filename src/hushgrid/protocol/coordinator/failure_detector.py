"""Telling a host that has stalled from one that is only busy.

A host that owes an answer sends heartbeats. Any gap longer than is normal for a host of its size adds to its
*lateness* in this pass, so many short stalls count like one long one. It is given up on when its lateness
stands out from that of the promptest third. When everything is slow, as on an overloaded machine or a long
path, all lateness grows together and nobody stands out. Time that the coordinator itself lost is not counted.
A wide or long pass allows more, since its steps are heavy and running it again would cost as long.

Heartbeats do not buy time without end. Once half of the hosts have answered, the others are *overdue* after a
limit that follows from how long that half took, and from nothing that they say.

Waiting for the same stalled host in every interval would set the clearing time. So a host that was given up
on last time, and has not since said that it runs freely, is *suspected*: it is invited like any other, and
takes part if it keeps up, but is allowed no lateness beyond the crowd's. One that kept the others waiting is
also overdue sooner.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

import numpy as np

from hushgrid.market.units import Index
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.health import KEEPS_OTHERS_WAITING, Complaint


@dataclass(frozen=True)
class Timeouts:
    silence_s: float
    suspected: Mapping[int, Complaint]
    """And what for. It may shrink at any time."""

    @staticmethod
    def is_stall(seconds: float, silence_s: float) -> bool:
        return seconds > timeouts.NORMAL_GAP * silence_s


class FailureDetector:
    def __init__(
        self, sizes: Index, columns: int, roster: Collection[int], limits: Timeouts, now: float
    ) -> None:
        self._roster, self._silence_s = np.array(sorted(roster), np.int64), limits.silence_s
        self._normal_s = timeouts.NORMAL_GAP * limits.silence_s + timeouts.step_s(1, columns) * sizes
        self._suspected = limits.suspected
        self._wide_s = timeouts.step_s(int(sizes.sum()), max(0, columns - timeouts.WIDE_PASS))
        self._step_s = timeouts.step_s(sizes[self._roster].max() - np.median(sizes[self._roster]), columns)
        self._sizes, self._columns = sizes, columns
        self._asked_at, self._half_in_at = now, np.inf
        self._until_half = 0
        self._timeout_s = self._work_s = 0.0
        self._heard_at = np.full(len(sizes), now)
        self._lateness_s = np.zeros(len(sizes))
        self._owing = np.zeros(len(sizes), np.bool_)
        self._awake_at, self._tick_s = now, limits.silence_s / timeouts.HEARTBEATS_IN_A_SILENCE
        self._long_at = now + timeouts.LONG_PASS * limits.silence_s

    def expect(self, hosts: Collection[int], now: float, timeout_s: float, rounds: int) -> None:
        self._owing[list(hosts)], self._heard_at[list(hosts)], self._awake_at = True, now, now
        self._asked_at, self._until_half = now, len(hosts) // 2
        self._half_in_at = now if len(hosts) == 1 and len(self._roster) > 1 else np.inf
        work_s = self._step_s * (timeouts.STEPS_A_PHASE + rounds)
        if len(hosts) == 1:  # there is no crowd to show how long the work takes
            work_s = timeouts.step_s(int(self._sizes.max()), self._columns) * (
                timeouts.STEPS_A_PHASE + rounds
            )
        self._timeout_s, self._work_s = timeout_s, work_s

    def heard(self, host: int, now: float, done: bool) -> None:
        self._wake(now)
        if self._owing[host]:
            self._lateness_s[host] += max(0.0, now - self._heard_at[host] - self._normal_s[host])
            self._heard_at[host], self._owing[host] = now, not done
            self._until_half -= done
            if done and self._until_half == 0:
                self._half_in_at = now

    def give_up(self, now: float) -> list[tuple[int, Complaint]]:
        self._wake(now)
        under_suspicion = np.zeros_like(self._owing)
        under_suspicion[list(self._suspected)] = True
        timeout_s = np.full(len(self._owing), timeouts.OVERDUE_FACTOR * self._timeout_s)
        dawdlers = [host for host, why in self._suspected.items() if why in KEEPS_OTHERS_WAITING]
        timeout_s[dawdlers] = timeouts.SHORT_TIMEOUT * self._timeout_s
        crowd_took_s = self._half_in_at - self._asked_at
        overdue_at = self._half_in_at + timeout_s + timeouts.OVERDUE_FACTOR * (crowd_took_s + self._work_s)
        overdue = self._owing & (now > overdue_at)
        allowed_s = np.where(under_suspicion, 0.0, (1 - timeouts.NORMAL_GAP) * self._silence_s) + self._wide_s
        silent_s = np.maximum(0, now - self._heard_at - self._normal_s) * self._owing
        lateness_s, third = self._lateness_s + silent_s, (len(self._roster) - 1) // 3
        crowd_s = np.partition(lateness_s[self._roster], third)[third]
        grace_s = timeouts.LONG_PASS_SHARE * max(0.0, now - self._long_at)
        stands_out = lateness_s > allowed_s + grace_s + timeouts.CROWD_FACTOR * crowd_s
        lost = self._owing & (stands_out | (silent_s > timeouts.LONGEST_SILENCE * self._silence_s))
        return [
            (host, "silent" if lost[host] else "overdue") for host in np.flatnonzero(lost | overdue).tolist()
        ]

    def _wake(self, now: float) -> None:
        if (lost_s := now - self._awake_at - self._tick_s) > 0:
            self._heard_at += lost_s
            self._half_in_at += lost_s
            self._asked_at += lost_s
        self._awake_at = now
