"""The market's time: the middle of the leader's clock, the auditor's and the hosts'.

A record for an interval that is still to come can't be undone. So of two clocks the earlier counts, and one
alone closes no gate. The hosts' clock is the time that hosts with most of the enrolled agents have reached.

The leader and the auditor are only two machines, and may share a wrong source of time. So they never take the
market ahead of the fleet on their word alone. It gets there only by running on, on the leader's monotonic
clock, from a moment at which the fleet agreed: then it is the hosts' clocks that have gone back.
If too few hosts have ever answered for such a moment, it goes no further than the latest of their clocks.

Each other clock is kept as an *offset* from the leader's monotonic clock. A reading may have been slow on its
way but never early, so it errs towards the past. Hosts give theirs with each `Hello` and `Acted`.
The auditor is asked only when the leader and the hosts differ, so the time costs no message in peace.
"""

import math
import statistics
from collections.abc import Iterable
from itertools import pairwise

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership


class MarketTime:
    def __init__(self, context: Context, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._agreed_offset_s = -math.inf
        """The market's, when the fleet last agreed with it. It outlasts a term as leader."""
        self.begin_term()

    def begin_term(self) -> None:
        self.hosts_offset_s: float | None = None
        self.fleets_offset_s: float | None = None
        """Of the latest time that the fleet bears out: see `Delivery.fleets_offset_s`."""
        self._latest_offset_s = -math.inf
        """Of any host's clock, in this term."""
        self._began_at = self._context.now()
        self._ask_at = -math.inf
        self._replicas: dict[int, tuple[float, float]] = {}
        """When each was asked, and its offset."""
        self._offset_s = self._context.wall() - self._context.now()
        self.is_known = False
        """There are at least two clocks. While there are not, the time runs on from when there were."""
        self.is_agreed = False
        """Two clocks are near each other."""
        self.problem: str | None = None

    @property
    def offset_s(self) -> float:
        return self._offset_s

    @property
    def auditors(self) -> list[Peer]:
        return [Peer("auditor", replica) for replica in range(self._membership.auditors)]

    def read(self) -> float:
        """Unix seconds."""
        return self._context.now() + self._offset_s

    def hear_auditor(self, replica: int, time: m.Time) -> None:
        self._replicas[replica] = time.asked_at, time.clock - self._context.now()

    def hear_hosts(self, offsets_s: Iterable[float]) -> None:
        self._latest_offset_s = max([self._latest_offset_s, *offsets_s])

    def tick(self) -> None:
        now = self._context.now()
        own_s = self._context.wall() - now
        if now >= self._ask_at and self._needs_the_auditors(own_s):
            self._ask_at = now + timeouts.ASK_THE_TIME_EVERY_S
            self._context.send(self.auditors, m.AskTime(now))
        self._choose(own_s, self._auditors_offset_s(), self.hosts_offset_s)

    def _needs_the_auditors(self, own_s: float) -> bool:
        """Two clocks that agree are the middle, whatever the third says. Hosts get a moment to speak."""
        if self.hosts_offset_s is None:
            return self._context.now() >= self._began_at + timeouts.ASK_THE_TIME_EVERY_S
        return abs(own_s - self.hosts_offset_s) > timeouts.READING_LAG_S

    def _choose(self, own_s: float, *others_s: float | None) -> None:
        offsets_s = sorted(offset_s for offset_s in (own_s, *others_s) if offset_s is not None)
        self.is_known = len(offsets_s) > 1
        self.is_agreed = any(late - early <= timeouts.CLOCK_SLACK_S for early, late in pairwise(offsets_s))
        if not self.is_known:
            self.problem = (
                "it hears neither the auditor nor the hosts of most agents, so it can't tell the time"
            )
            return
        middle_s = statistics.median_low(offsets_s)
        self._offset_s = own_s if abs(own_s - middle_s) <= timeouts.READING_LAG_S else middle_s
        if self._hold_back():
            self.is_agreed = False
            self.problem = "its clock and the auditor's are ahead of the hosts'; using the earlier; set them"
        elif not self.is_agreed:
            self.problem = "its clock, the auditor's and the hosts' all disagree, or one is missing; set them"
        elif abs(own_s - middle_s) > timeouts.CLOCK_SLACK_S:
            self.problem = "this machine's clock disagrees with the hosts' and the auditor's; using theirs"
        else:
            self.problem = None

    def _hold_back(self) -> bool:
        """Returns whether the time had to be."""
        fleets_s = -math.inf if self.fleets_offset_s is None else self.fleets_offset_s
        if self._offset_s <= fleets_s + timeouts.CLOCK_SLACK_S:
            self._agreed_offset_s = self._offset_s
            return False
        known_s = max(fleets_s, self._agreed_offset_s)
        if known_s == -math.inf:
            if is_ahead := -math.inf < self._latest_offset_s < self._offset_s - timeouts.CLOCK_SLACK_S:
                self._offset_s = self._latest_offset_s
            return is_ahead
        if self._offset_s <= self._agreed_offset_s + timeouts.LEAST_CLOCK_SLACK_S:
            return False
        self._offset_s = self._agreed_offset_s = known_s
        return True

    def _auditors_offset_s(self) -> float | None:
        oldest_at = self._context.now() - timeouts.TIME_STANDS_S
        offsets_s = [offset_s for asked_at, offset_s in self._replicas.values() if asked_at >= oldest_at]
        return statistics.median_low(offsets_s) if offsets_s else None
