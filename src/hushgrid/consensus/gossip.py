"""Ratio consensus by gossip, at one host. Its mass over its weight tends to the mean of all the hosts'.

In each round it splits what it holds evenly with `fanout` of its out-neighbours, which take turns. A message
holds the running sum of all that its edge has carried, and the receiver keeps the newest. So loss,
duplication and reordering can't create or destroy mass: they only leave some on the edge for a while.
"""

from collections.abc import Iterator, Sequence

from hushgrid.consensus.ratio import Mass

USUAL_FANOUT = 2  # the cheapest in bytes and in CPU: see journal/design/cheaper-gossip.md
_ROUNDS_AHEAD = 8
WEIGHT_A_HOST = 1 << 120
"""It is as large as a masked row, so that rounding disturbs the weight no more than the mass."""


class PushSum:
    def __init__(self, mass: Mass, out: Sequence[int], into: Sequence[int], fanout: int) -> None:
        self.round = 0
        """The next that it will play."""
        self.given = Mass(0, 0, 0)
        """All that it sent along the edges that have been closed, less all that it heard along them."""
        self._closed: set[int] = set()
        self._mass = mass
        self._fanout = min(fanout, len(out))
        self._sent = dict.fromkeys(out, Mass(0, 0, 0))
        self._heard = dict.fromkeys(into, (-1, Mass(0, 0, 0)))
        self._due = dict.fromkeys(into, 0)
        """By in-neighbour: the round of its next message."""

    @property
    def has_heard_enough(self) -> bool:
        """Whether the messages of the earlier rounds have come, but for one neighbour's last few."""
        if not self._due:
            return not self._sent  # a host that only sends has no such sign
        behind = [self.round - due for due in self._due.values() if due < self.round]
        return not behind or (len(behind) == 1 < len(self._due) and behind[0] <= _ROUNDS_AHEAD)

    @property
    def late(self) -> list[int]:
        """The in-neighbours that are so far behind that they may be setting its pace."""
        return [neighbour for neighbour, due in self._due.items() if 2 * (self.round - due) > _ROUNDS_AHEAD]

    def add(self, mass: Mass) -> None:
        self._mass = Mass.sum([self._mass, mass])

    def keep_only(self, out: Sequence[int], into: Sequence[int]) -> None:
        """Closes its other edges for good."""
        closing, unheard = self._sent.keys() - out - self._closed, self._heard.keys() - into
        heard = [self._heard.pop(neighbour)[1] for neighbour in unheard]
        self.given = Mass.sum([self.given, *(self._sent[neighbour] for neighbour in closing)], heard)
        self._closed |= closing
        self._due = {neighbour: due for neighbour, due in self._due.items() if neighbour in self._heard}

    def total(self, hosts: int) -> Mass:
        """Returns its estimate of the sum of so many hosts' masses."""
        return self._mass.scaled_to(hosts * WEIGHT_A_HOST)

    def play(self) -> Iterator[tuple[int, int, Mass]]:
        """Plays a round. Yields each neighbour to send to, that edge's next round, and its running sum."""
        neighbours = [*self._sent]
        still_open = (at for at, neighbour in enumerate(neighbours) if neighbour not in self._closed)
        places = [at for at in still_open if self._has_its_turn(at, self.round)]
        share = Mass(*(number // (len(places) + 1) for number in self._mass))
        self._mass = Mass.sum([self._mass], [share] * len(places))
        self.round += 1
        for at in places:
            self._sent[neighbours[at]] = running_sum = Mass.sum([self._sent[neighbours[at]], share])
            rounds = range(self.round, self.round + len(neighbours))
            yield neighbours[at], next(each for each in rounds if self._has_its_turn(at, each)), running_sum

    def hear(self, neighbour: int, round_number: int, next_round: int, running_sum: Mass) -> None:
        if neighbour in self._heard and round_number > self._heard[neighbour][0]:
            self._mass = Mass.sum([self._mass, running_sum], [self._heard[neighbour][1]])
            self._heard[neighbour] = round_number, running_sum
            self._due[neighbour] = next_round

    def _has_its_turn(self, place: int, round_number: int) -> bool:
        """Every edge has a turn in the first round, so that its receiver learns of the next."""
        return not round_number or (place - round_number * self._fanout) % len(self._sent) < self._fanout
