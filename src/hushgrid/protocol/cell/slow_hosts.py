"""Which hosts are worth more time than `wait` gives, from what they did before.

A host on a slow line and one that has stalled look alike until the reply comes. So the first is left out
once, and known by its late reply from then on. A single home has some more time even if unknown, and is known
once it has used that. Hosts have their numbers in the whole fleet.

Links that lose packets stall any host now and then, until TCP has sent them again. Most such stalls end in
time, so once many hosts have had one, all get more time, except those that have just been given up on.
"""

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts


class SlowHosts:
    """Lasts for one leader's spell."""

    def __init__(self) -> None:
        self.slow: set[int] = set()
        self.reported: set[int] = set()
        """Hosts with generators, once they have sent a `Report` in time."""
        self.stalled_in: dict[int, int] = {}
        """By host: the last interval in which a reply of its was well overdue, and yet in time."""
        self.silent: set[int] = set()
        """Hosts that were given up on, and have not sent a `Report` in time since."""
        self._owed: dict[int, tuple[int, int, float]] = {}
        """By host that was given up on: the request's pass and turn, and until when a reply makes it slow."""

    def are_lossy(self, interval: int, hosts: int) -> bool:
        """Whether their links seem to be. It takes a third of them, so no few can slow the rest."""
        stalled = sum(interval - last <= timeouts.STALLS_COUNT_FOR for last in self.stalled_in.values())
        return 3 * stalled >= hosts and stalled >= timeouts.FEWEST_STALLED

    def give_up(self, host: int, request: m.Request, until: float, had_more_time: bool) -> None:
        self._owed[host] = request.pass_id, request.turn, until
        self.silent.add(host)
        if had_more_time:
            self.slow.discard(host)
            self.reported.discard(host)

    def hear(self, host: int, reply: m.Reply, now: float) -> None:
        pass_id, turn, until = self._owed.get(host, (0, 0, -1.0))
        if (pass_id, turn) == (reply.pass_id, reply.turn) and now < until:
            self.slow.add(host)
