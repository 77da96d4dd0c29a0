"""Who had an excuse in each interval, and whether enough of the other homes took part.

"Again and again" is three times running, or at least four times and in over a tenth of its chances. Only
fresh intervals in which the agent was healthy count, either way. It holds for generators too, since leaving
one out moves the price.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from hushgrid.market.units import Flags, Index
from hushgrid_testbed.check.evidence import Fault, Terms
from hushgrid_testbed.check.verdict import Findings

_DISK_LOSSES = ("disk_wipe", "disk_rollback", "disk_damage")
_DELAY_NO_RECORD = ("clock_jump", "storm")
_ONE_LEFT_OUT_IN = 200
_TIMES_RUNNING = 3
_TIMES_IN_ALL = 4
_SHARE_OF_CHANCES = 0.1


class Excuses:
    """The injected faults, by interval. Results are by agent."""

    def __init__(self, terms: Terms, faults: Iterable[Fault]) -> None:
        self._agents = len(terms.generator)
        self._hit: defaultdict[int, list[tuple[bool, Index]]] = defaultdict(list)
        self._over_at: defaultdict[int, list[tuple[float, Index]]] = defaultdict(list)
        self._may_be_missed: defaultdict[int, list[Index]] = defaultdict(list)
        self._always_slow = np.zeros(self._agents, np.bool_)
        self._disk_lost_in = np.full(self._agents, -1)
        self._market_hit = np.zeros(terms.intervals, np.bool_)
        for fault in faults:
            if not fault.agents:
                self._market_hit[fault.interval : fault.last + 1] = True
            agents, slow = np.array(fault.agents, np.int32), fault.kind == "slow_host"
            agents = agents[agents < self._agents]
            if fault.kind in _DELAY_NO_RECORD and not len(agents):
                continue
            if slow and fault.until is None:
                self._always_slow[agents] = True
                continue
            for interval in range(fault.interval, min(fault.last + 1, terms.intervals)):
                self._hit[interval].append((slow, agents))
                if fault.kind != "misbehaving":  # such a host is up, and may bid like any other
                    self._over_at[interval].append((fault.over_at or np.inf, agents))
                if fault.out_of_reach_s is None:
                    self._may_be_missed[interval].append(agents)
            if fault.kind in _DISK_LOSSES:
                self._disk_lost_in[agents] = np.maximum(self._disk_lost_in[agents], fault.last)

    def stayed_up_and_healthy(self, interval: int) -> tuple[Flags, Flags]:
        """An agent on a stalled host stays up, so the clearing time waits for it, but is not healthy."""
        up, quick = np.ones(self._agents, np.bool_), ~self._always_slow
        for slow, agents in self._hit.get(interval, ()):
            (quick if slow else up)[agents] = False
        return up, up & quick

    def awaited(self, interval: int) -> Flags:
        """Returns the healthy agents, and those that a server's fault only kept out of reach."""
        awaited = ~self._always_slow
        for agents in self._may_be_missed.get(interval, ()):
            awaited[agents] = False
        return awaited

    def may_have_stayed_up(self, interval: int, gate_at: float) -> Flags:
        """An excuse can outlast its fault, so this adds the agents whose faults were over by the gate."""
        up = ~self._always_slow
        for over_at, agents in self._over_at.get(interval, ()):
            up[agents] &= over_at <= gate_at
        return up

    def may_be_stale(self, interval: int) -> bool:
        """Faults that hit agents are no excuse: the market must clear without them."""
        return bool(self._market_hit[interval])

    def may_hear_late(self, interval: int) -> Flags:
        """A fault that names no agents befell a coordinator or the ledger, and can delay any record."""
        late = self._always_slow.copy()
        for _, agents in [*self._hit.get(interval, ()), *self._hit.get(interval + 1, ())]:
            late[agents if len(agents) else slice(None)] = True
        return late

    def disk_lost(self, interval: int) -> Flags:
        """Agents whose journal of this interval was later wiped or rolled back."""
        return self._disk_lost_in >= interval


class Attendance:
    def __init__(self, terms: Terms, found: Findings) -> None:
        self._home = ~terms.generator
        self._found = found
        self._chances, self._missed, self._running = np.zeros((3, len(self._home)), np.int32)
        self.lowest_share: float | None = None

    def judge_fresh(self, interval: int, taking_part: Flags, healthy: Flags) -> None:
        missing = healthy & ~taking_part
        missing_homes = missing & self._home
        homes = int((healthy & self._home).sum())
        left_out = int(missing_homes.sum())
        share = 1 - left_out / max(homes, 1)
        self.lowest_share = share if self.lowest_share is None else min(share, self.lowest_share)
        if left_out * _ONE_LEFT_OUT_IN > homes:
            what = f"{left_out} of the {homes} homes that stayed up were left out"
            self._found.add(5, interval, f"{what}, first {missing_homes.argmax()}; at most 0.5% may be")
        self._chances += healthy
        self._missed += missing
        self._running += missing
        self._running[healthy & taking_part] = 0
        self._blame(interval, missing & (self._running == _TIMES_RUNNING), f"{_TIMES_RUNNING} times running")

    def judge_run(self) -> None:
        often = (self._missed >= _TIMES_IN_ALL) & (self._missed > _SHARE_OF_CHANCES * self._chances)
        self._blame(None, often, f"in over {_SHARE_OF_CHANCES:.0%} of the fresh intervals")

    def _blame(self, interval: int | None, agents: Flags, how: str) -> None:
        if agents.any():
            example = f"{agents.sum()} in all; first agent {agents.argmax()}"
            self._found.add(5, interval, f"a healthy agent was left out again and again: {how} ({example})")
