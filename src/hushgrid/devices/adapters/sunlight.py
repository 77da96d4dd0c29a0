"""How much sun an inverter has, where no register says so. No I/O.

Only measured sun counts. While no limit binds, that is the inverter's output. While one does, the limit is
lifted for a few seconds, at a random moment in the second half of each interval: a *probe*. Until the next,
the panels are taken to have the most that they gave in it. The moment is random so that a fleet's probes
don't add up.

A probe's energy is bid, as a share of the interval at full sun, and the limit is that much lower.
"""

import math
import random
from typing import NamedTuple

_NEARLY = 0.95
"""An inverter runs a little under its limit."""
_NOISE_KW = 0.05
_RISES_WITHIN_S = 10.0
_LEAST_PROBE_S = 2.0
_LONGEST_PROBE_S = 15.0
_LEAST_GAP_S = 20.0


class _Probe(NamedTuple):
    since: float
    most_kw: float = 0.0
    has_levelled: bool = False
    held_kw: float = 0.0
    """The output before it."""
    beyond_kws: float = 0.0
    """The energy beyond that, in kW seconds."""


class Sunlight:
    """Readings and ticks both come from the adapters' threads. Each field is replaced whole."""

    def __init__(self, seed: int | None = None) -> None:
        self._random = random.Random(seed)
        self._measured_kw = 0.0
        self._limit_kw = self._limit_before_kw = math.inf
        self._lifted_at = -math.inf
        self._is_held = False
        self._probe_at: float | None = None
        self._probe: _Probe | None = None
        self._heard_at = -math.inf
        self._probe_s = _LEAST_PROBE_S
        """For how long the last probe would have lasted, had it been at full sun throughout."""

    @property
    def is_probed(self) -> bool:
        return self._probe is not None

    def probed_share(self, period_s: float) -> float:
        """Returns the share of an interval that a probe takes. It is zero if only some will have one."""
        return self._probe_s / period_s if period_s >= 3 * _LEAST_GAP_S else 0.0

    def hear(self, output_kw: float, limit_kw: float, at: float, step_kw: float = 0.0) -> float:
        """Takes a reading, and the most that the inverter is told to give. Returns what it could give.

        It may have rounded that limit down by `step_kw`.
        """
        if limit_kw > self._limit_kw:
            self._limit_before_kw, self._lifted_at = self._binding_kw(at), at
        self._limit_kw = limit_kw
        self._is_held = _is_at(output_kw + step_kw, limit_kw) and _is_at(limit_kw, output_kw)
        if (probe := self._probe) and at > probe.since:
            has_levelled = at >= probe.since + _LEAST_PROBE_S and output_kw <= probe.most_kw + _NOISE_KW
            beyond_kws = probe.beyond_kws + (output_kw - probe.held_kw) * (
                at - max(self._heard_at, probe.since)
            )
            most_kw = max(probe.most_kw, output_kw)
            self._probe = probe._replace(most_kw=most_kw, has_levelled=has_levelled, beyond_kws=beyond_kws)
        self._heard_at = at
        may_have_more = _is_at(output_kw + step_kw, self._binding_kw(at))
        self._measured_kw = max(output_kw, self._measured_kw if may_have_more else 0.0)
        return self._measured_kw

    def sleeps(self) -> None:
        """The inverter says that it has no sun."""
        self._measured_kw = 0.0

    def tick(self, now: float, left_s: float, period_s: float, may_probe: bool) -> None:
        """Call often, with the time to the next gate."""
        if not may_probe:
            self._probe = self._probe_at = None
        elif probe := self._probe:
            if probe.has_levelled or now > probe.since + _LONGEST_PROBE_S:
                self._probe, self._measured_kw, self._lifted_at = None, probe.most_kw, -math.inf
                if probe.most_kw > probe.held_kw + _NOISE_KW:
                    self._probe_s = min(
                        max(0.0, probe.beyond_kws / (probe.most_kw - probe.held_kw)), _LONGEST_PROBE_S
                    )
        elif self._probe_at is None:
            self._probe_at = self._moment_before(now + left_s, period_s)
        elif now >= self._probe_at:
            self._probe = _Probe(now, held_kw=self._limit_kw) if self._is_held else None
            rest_s = _LEAST_GAP_S if self._is_held else 0.0
            self._probe_at = max(now + rest_s, self._moment_before(now + left_s + period_s, period_s))

    def _binding_kw(self, at: float) -> float:
        """An inverter's output takes a while to rise after its limit."""
        is_rising = at < self._lifted_at + _RISES_WITHIN_S
        return min(self._limit_kw, self._limit_before_kw) if is_rising else self._limit_kw

    def _moment_before(self, gate_at: float, period_s: float) -> float:
        return gate_at - self._random.uniform(0.1, 0.5) * period_s


def _is_at(output_kw: float, limit_kw: float) -> bool:
    return output_kw >= _NEARLY * limit_kw - _NOISE_KW
