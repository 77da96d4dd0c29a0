"""What a cell remembers of its hosts from earlier passes. A new cell starts with nothing."""

from collections.abc import Iterable

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.lasting_seeds import LastingSeeds
from hushgrid.protocol.cell.patience import Missed
from hushgrid.protocol.cell.trips import Trips


class History:
    """Hosts have their numbers in the whole fleet."""

    def __init__(self) -> None:
        self.given_up: set[int] = set()
        """The hosts that were waited for in vain, and have neither answered a pass nor said hello since."""
        self.lost: set[int] = set()
        """Those that a plan of this interval has lost."""
        self.still_silent: set[int] = set()
        """Those of them that were silent, and have not been ready since."""
        self.trips = Trips()
        self.seeds = LastingSeeds()
        self._answered: set[int] = set()
        """The hosts that answered their last plan within a few seconds."""
        self._planned_at = 0.0
        self._interval = 0
        self._adopting: dict[int, tuple[int, float]] = {}
        """By host: the newest version of the directory that it was sent, and until when that excuses it."""

    def begin(self, interval: int) -> None:
        if interval != self._interval:
            self.trips.doubt(self.lost)
            self.lost, self.still_silent = set(), set()
        self._interval = interval

    def note_a_plan(self, hosts: set[int], now: float) -> None:
        self._answered -= hosts
        self._planned_at = now

    def note_hand_in(self, host: int, now: float) -> None:
        if now < self._planned_at + timeouts.A_HOMES_WORK_S:
            self._answered.add(host)

    def missed(self, host: int) -> Missed:
        """Returns how a host that was given up has missed its last pass."""
        return "narrowly" if host in self._answered else "wholly"

    def note_hello(self, host: int) -> None:
        self.given_up.discard(host)
        self.seeds.note_hello(host)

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
