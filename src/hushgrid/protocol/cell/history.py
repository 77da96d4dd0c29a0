"""What a cell remembers of its hosts from earlier passes, and what that does to their patience.

- A host that fell silent in a pass, and then went on with it, has *stalled*, as TCP does when it loses
  packets. It may do so again for longer, so it gets the time for four losses running. All hosts get that
  once a crowd has stalled. One that was waited for in vain does not, and a large one then has less than
  usual, until it has taken part again.
- A host that answered, but had not bid when its time was up, has *overrun*. For some intervals it gets only
  twice the time that its last bid took. Then it has its full time once more, in case it has become slower.

A generator moves the price, so its host's patience is never cut.
"""

from collections.abc import Iterable
from typing import NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.debtors import Pace, Patience, is_a_crowd


class _Overrun(NamedTuple):
    interval: int
    """The last in which it had its full time."""
    hurried_for: int
    """How many intervals after that one."""


class History:
    """Hosts have their numbers in the whole fleet. A new leader starts with none."""

    def __init__(self) -> None:
        self.given_up: set[int] = set()
        """The hosts that were waited for in vain, and have neither answered a pass nor said hello since."""
        self.lost: set[int] = set()
        """Those that a plan of this interval has lost."""
        self.still_silent: set[int] = set()
        """Those of them that were silent, and have not been ready since."""
        self._interval = 0
        self._silent: dict[int, tuple[int, float]] = {}
        """By host: the plan in which it has fallen silent, and when."""
        self._stalled_in: dict[int, int] = {}
        self._came_back: set[int] = set()
        """Those whose last silence in an earlier interval was a stall."""
        self._overruns: dict[int, _Overrun] = {}
        self._bid_took_s: dict[int, float] = {}
        self._adopting: dict[int, tuple[int, float]] = {}
        """By host: the newest version of the directory that it was sent, and until when that excuses it."""

    def begin(self, interval: int) -> None:
        if interval != self._interval:
            self.lost, self.still_silent = set(), set()
        self._interval = interval
        oldest = interval - timeouts.STALLS_COUNT_FOR
        self._stalled_in = {host: last for host, last in self._stalled_in.items() if last >= oldest}
        self._came_back = self._stalled_in.keys() - self._silent.keys()

    def note_hello(self, host: int) -> None:
        self.given_up.discard(host)
        self._overruns.pop(host, None)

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

    def note_silence(self, hosts: Iterable[int], plan: int, now: float) -> None:
        for host in hosts:
            if host not in self._silent or self._silent[host][0] != plan:
                self._silent[host] = plan, now

    def note_hand_in(self, host: int, plan: int, now: float) -> None:
        """It counts even if the pass has gone on without that host."""
        silent_in, since = self._silent.pop(host, (None, now))
        if silent_in == plan and now <= since + timeouts.FOUR_LOSSES_S:
            self._stalled_in[host] = self._interval

    def note_bid(self, host: int, took_s: float) -> None:
        self._bid_took_s[host] = took_s
        self._overruns.pop(host, None)

    def note_act(self, host: int) -> None:
        """Its disk works again. If no bid of its has been timed, nothing shows that it needs less time."""
        if host not in self._bid_took_s:
            self._overruns.pop(host, None)

    def note_overrun(self, host: int, was_at_work: bool) -> None:
        if not was_at_work:
            self._bid_took_s.setdefault(host, 0.0)
        if not self._is_hurried(host):
            before = self._overruns[host].hurried_for if host in self._overruns else 1
            self._overruns[host] = _Overrun(self._interval, min(2 * before, timeouts.MOST_HURRIED_FOR))

    def patience(self, usual: Patience, cell: Fleet, own_host: int, pace: Pace) -> Patience:
        """Returns that of the host which has this number in its cell."""
        host, (silence_s, work_s, least_s) = cell.host_numbers[own_host], usual
        has_only_homes = cell.host_sizes[own_host] == cell.host_homes[own_host]
        is_lossy = host not in self.given_up and is_a_crowd(len(self._stalled_in), len(cell.carrying))
        if is_lossy or host in self._came_back:
            for_losses_s = timeouts.FOUR_LOSSES_S + timeouts.A_HOMES_SILENCE * pace.silence_s
            silence_s = max(silence_s, min(for_losses_s, pace.spare_s))
        elif has_only_homes and host in self.given_up and cell.host_sizes[own_host] > 1:
            for_its_size_s = (timeouts.A_LARGE_HOSTS_SILENCE - 1) * pace.silence_s
            silence_s = max(silence_s - for_its_size_s, pace.silence_s)
        if has_only_homes and self._is_hurried(host):
            work_s = min(work_s, 2 * self._bid_took_s.get(host, 0.0))
        return Patience(silence_s, work_s, least_s)

    def _is_hurried(self, host: int) -> bool:
        overrun = self._overruns.get(host)
        return overrun is not None and 0 < self._interval - overrun.interval <= overrun.hurried_for
