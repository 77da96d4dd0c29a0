"""The round trips of a cell's hosts.

They are timed while every host gets ready, so a queue may lengthen any one reading by more than a far
host's distance. The least reading so far is therefore kept from one interval to the next.
"""

import math
from collections.abc import Mapping, Set

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.echoes import HOSTS_A_ROUND

_USUAL_QUANTILE = 0.1
_MOST_FAR_SHARE = 1 / 8


def far_among(extra_trips_s: Mapping[int, float]) -> set[int]:
    """Returns the hosts that are sent copies, since a loss would cost them long. Only a few can be *far*.

    If many trips are long they were timed in a queue, which copies would lengthen.
    """
    most = max(HOSTS_A_ROUND, int(_MOST_FAR_SHARE * len(extra_trips_s)))
    others_s = max(sorted(extra_trips_s.values())[:-most], default=0.0)
    return {host for host, trip_s in extra_trips_s.items() if trip_s > others_s + timeouts.PROMPT_S}


class Trips:
    """Hosts have their numbers in the whole fleet."""

    def __init__(self) -> None:
        self._least_s: dict[int, float] = {}

    def note(self, host: int, trip_s: float) -> bool:
        """Returns whether the reading is worth taking again: it is long, and no other has borne it out."""
        before_s = self._least_s.get(host, math.inf)
        self._least_s[host] = min(before_s, max(0.0, trip_s))
        return timeouts.PROMPT_S / 2 < trip_s < before_s - timeouts.TICK_S

    def doubt(self, hosts: Set[int]) -> None:
        """Their lines may have become slower. One reading is not trusted far, since a stall may be in it."""
        for host in self._least_s.keys() & hosts:
            self._least_s[host] += timeouts.A_HOMES_SILENCE

    def extra_s(self, hosts: list[int], most_usual_s: float) -> list[float]:
        """Returns how much longer the round trip of each is than the usual one of the nearest."""
        known_s = sorted(self._least_s[host] for host in hosts if host in self._least_s)
        usual_s = known_s[int(_USUAL_QUANTILE * len(known_s))] if known_s else 0.0
        usual_s = min(usual_s, most_usual_s)
        return [max(0.0, self._least_s.get(host, 0.0) - usual_s) for host in hosts]
