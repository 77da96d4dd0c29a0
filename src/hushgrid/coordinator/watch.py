"""Telling a host that has stalled from one that is only busy.

A host that owes an answer sends pulses. Any gap longer than is normal for a host of its size adds to its
*lateness* in this pass, so many short stalls count like one long one. It is given up on when its lateness
stands out from that of the promptest third. When everything is slow, as on an overloaded machine or a long
path, all lateness grows together and nobody stands out. Time that the coordinator itself lost is not counted.
A wide or long pass allows more, since its steps are heavy and running it again would cost as long.

Waiting for the same stalled host in every interval would set the clearing time. So a host that was given up
on last time, and has not since said that it runs freely, is *on probation*: it is invited like any other, and
takes part if it keeps up, but is allowed no lateness beyond the crowd's.
"""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from hushgrid.market.units import Index

_NORMAL_SHARE = 0.2  # of the silence allowed: two pulses
_NORMAL_S_A_CELL = 2.5e-7  # the longest step of a host, for each agent and column
_WIDE_PASS = 100  # columns; beyond it, allow for hosts that share cores waiting for each other's steps
_CROWD_FACTOR = 4
_LONG_PASS, _LONG_PASS_SHARE = 3, 0.25  # beyond so many silences, this share of the time is allowed
_LONGEST_SILENCE = 10  # times the usual, when most hosts fall silent at once


@dataclass(frozen=True)
class Patience:
    silence_s: float
    on_probation: frozenset[int]

    @staticmethod
    def is_stall(seconds: float, silence_s: float) -> bool:
        return seconds > _NORMAL_SHARE * silence_s


class Watch:
    def __init__(
        self, sizes: Index, columns: int, roster: Collection[int], patience: Patience, now: float
    ) -> None:
        self._roster, self._silence_s = np.array(sorted(roster), np.int64), patience.silence_s
        self._normal_s = _NORMAL_SHARE * patience.silence_s + _NORMAL_S_A_CELL * columns * sizes
        self._allowed_s = np.full(len(sizes), (1 - _NORMAL_SHARE) * patience.silence_s)
        self._allowed_s[list(patience.on_probation)] = 0.0
        self._allowed_s += _NORMAL_S_A_CELL * max(0, columns - _WIDE_PASS) * int(sizes.sum())
        self._heard_at = np.full(len(sizes), now)
        self._lateness_s = np.zeros(len(sizes))
        self._owing = np.zeros(len(sizes), np.bool_)
        self._awake_at, self._tick_s = now, patience.silence_s / 10
        self._long_at = now + _LONG_PASS * patience.silence_s

    def expect(self, hosts: Collection[int], now: float) -> None:
        self._owing[list(hosts)], self._heard_at[list(hosts)], self._awake_at = True, now, now

    def heard(self, host: int, now: float, done: bool) -> None:
        self._wake(now)
        if self._owing[host]:
            self._lateness_s[host] += max(0.0, now - self._heard_at[host] - self._normal_s[host])
            self._heard_at[host], self._owing[host] = now, not done

    def give_up(self, now: float) -> list[int]:
        self._wake(now)
        silent_s = np.maximum(0, now - self._heard_at - self._normal_s) * self._owing
        lateness_s, third = self._lateness_s + silent_s, (len(self._roster) - 1) // 3
        crowd_s = np.partition(lateness_s[self._roster], third)[third]
        grace_s = _LONG_PASS_SHARE * max(0.0, now - self._long_at)
        stands_out = lateness_s > self._allowed_s + grace_s + _CROWD_FACTOR * crowd_s
        lost = self._owing & (stands_out | (silent_s > _LONGEST_SILENCE * self._silence_s))
        return [int(host) for host in np.flatnonzero(lost)]

    def _wake(self, now: float) -> None:
        if (lost_s := now - self._awake_at - self._tick_s) > 0:
            self._heard_at += lost_s
        self._awake_at = now
