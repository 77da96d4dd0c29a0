"""How long the `closing` rule waits for a host. It follows from the directory, ladder and round trip."""

from typing import NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.closing import FEW_HOSTS, Patience

_TRIPS, _MOST_TRIPS = 1.5, 4.5

# A host's *weight* is how many of a home's patiences it gets.
USUAL = 1.0
"""In a look, or in gossip."""
MUCH_AT_STAKE = timeouts.SHORT_SILENCE / timeouts.A_HOMES_SILENCE
"""Its place in a total."""
_MOVES_THE_PRICE = 12.5


class Pace(NamedTuple):
    silence_s: float
    """The tuning's. It scales every patience."""
    spare_s: float
    """The most that the deadline leaves for any one wait, beyond a single home's."""

    @property
    def usual_s(self) -> float:
        """The patience for one near home."""
        return timeouts.A_HOMES_SILENCE * self.silence_s

    def patience(
        self, cell: Fleet, host: int, weight: float, trip_s: float = 0.0, probes: int = 0, rows: int = 0
    ) -> Patience:
        """Returns that of a host whose round trip is `trip_s` longer, and which may be sending some `rows`.

        A trip that would use up the host's time for work earns it nothing.
        """
        agents = cell.host_sizes.item(host)
        generators = agents - cell.host_homes.item(host)
        is_large = agents > 1 or generators > 0
        work_s = min(timeouts.A_LARGE_HOSTS_WORK_S, self.spare_s) if is_large else timeouts.A_HOMES_WORK_S
        most_for_trips_s = max(work_s, timeouts.A_HOMES_WORK_S)
        trip_s *= trip_s + timeouts.A_HOMES_SILENCE < most_for_trips_s
        usual_s = self.usual_s
        for_trips_s = min(min(weight * _TRIPS, _MOST_TRIPS) * trip_s, most_for_trips_s)
        sending_s = rows * probes * timeouts.SENDING_S_A_PROBE
        least_s = sending_s + max(usual_s + trip_s, min(_TRIPS * trip_s, most_for_trips_s))
        silence_s = max(least_s, for_trips_s, min(weight * usual_s, self.spare_s))
        work_s += probes * (agents * timeouts.WORK_S_AN_AGENT + (1 + generators) * timeouts.WORK_S_A_PROOF)
        return Patience(silence_s, max(silence_s, work_s + usual_s + trip_s + sending_s), trip_s)


def weight_of(cell: Fleet, host: int, is_a_look: bool = False) -> float:
    if (agents := cell.host_sizes.item(host)) > cell.host_homes.item(host):
        return _MOVES_THE_PRICE
    return USUAL if is_a_look and agents == 1 else MUCH_AT_STAKE


def is_a_crowd(hosts: int, among: int) -> bool:
    """Returns whether so many hosts are more likely to share a cause than to have failed one by one."""
    return hosts > max(FEW_HOSTS, among / 3)
