"""What a cell remembers of its hosts' lines, seeds and directories. A new cell starts with nothing."""

from collections.abc import Iterable

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.lasting_seeds import LastingSeeds
from hushgrid.protocol.cell.trips import Trips


class History:
    """Hosts have their numbers in the whole fleet."""

    def __init__(self) -> None:
        self.trips = Trips()
        self.seeds = LastingSeeds()
        self._adopting: dict[int, tuple[int, float]] = {}
        """By host: the newest version of the directory that it was sent, and until when that excuses it."""

    def note_directory_sent(self, hosts: Iterable[int], version: int, now: float) -> None:
        """Each version excuses a host once, however often it says that it lacks it."""
        for host in hosts:
            if host not in self._adopting or self._adopting[host][0] < version:
                self._adopting[host] = version, now + timeouts.ADOPTING_S + timeouts.SILENCE_S

    def note_directory_held(self, host: int, version: int, now: float) -> None:
        """Its answers to whatever it was asked meanwhile come a moment later."""
        if host in self._adopting and version >= self._adopting[host][0]:
            sent, until = self._adopting[host]
            self._adopting[host] = sent, min(until, now + timeouts.SILENCE_S)

    def may_be_adopting(self, host: int, now: float) -> bool:
        return host in self._adopting and now < self._adopting[host][1]
