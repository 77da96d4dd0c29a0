"""Finding a large cell's dead among its far hosts, before they owe anything.

A far host's patience is five times the usual, so a pass that had to sit it out would wait for nothing else.
So these hosts get echoes from just before the gate until the record, on a clock that they alone keep going.
"""

from collections.abc import Mapping

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.debtors import Pace
from hushgrid.protocol.cell.echo_clock import HOSTS_A_ROUND, EchoClock
from hushgrid.protocol.step import Context

_ECHOES = 7
"""So many must go unanswered, as a debtor has three asks and four copies."""


class FarWatch:
    def __init__(
        self, context: Context, fleet: Fleet, pace: Pace, extra_trips_s: Mapping[int, float]
    ) -> None:
        self._clock = EchoClock(context, fleet)
        self._pace = pace
        self._trips_s = {
            host: trip_s
            for host, trip_s in extra_trips_s.items()
            if trip_s > timeouts.PROMPT_S
            and fleet.hosts > HOSTS_A_ROUND
            and fleet.host_sizes[host] == fleet.host_homes[host] == 1
        }

    def tick(self) -> None:
        self._clock.tick(self._trips_s.keys(), timeouts.CLOCK_STANDS_S, timeouts.WATCH_EVERY_S)

    def hear(self, host: int, message: m.Message) -> None:
        self._clock.hear_anything(host)
        if isinstance(message, m.Echo):
            self._clock.hear(host, message)

    def dead(self, probes: int) -> set[int]:
        """Returns those that have been silent for their patience, in a pass with so many probes."""
        dead = set()
        for host, (since, echoes) in self._clock.unanswered.items():
            trip_s = self._trips_s[host]  # this clock is behind by as much
            silent_s = min(self._clock.now, self._clock.shows + trip_s) - since
            if echoes >= _ECHOES and silent_s > self._pace.patience(1, 0, probes, trip_s).silence_s:
                dead.add(host)
        return dead
