"""Who attacks. Every coalition includes the operator, and has the auditor's keys.

A *standing* coalition is the same all run. A *targeted* one is built around its victim. Many victims are
attacked at once by the union of their coalitions, which knows more than each, and never takes in a victim or
the one in-neighbour that is meant to stay honest.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from hushgrid.fleet.wiring import Groups
from hushgrid.market.units import Flags, Floats, Ints
from hushgrid_testbed.transcripts.tables import Transcript

OPERATOR = "operator and auditor"
STANDING = {OPERATOR: 0.0, "random 10%": 0.1, "random 30%": 0.3, "random 50%": 0.5}
"""Shares of the fleet. Each of these coalitions contains the smaller ones."""

Circle = tuple[set[int], set[int]]
"""Who colludes, and who must not."""


def ranks(agents: int, seed: int) -> Floats:
    """An agent belongs to a standing coalition if its rank is below that coalition's share."""
    return np.random.default_rng([seed, 7]).permutation(agents) / agents


class Neighbourhoods:
    def __init__(self, transcript: Transcript, seed: int) -> None:
        edges, agents = transcript.edges, len(transcript.agents.agent)
        self._route = transcript.agents.route
        self._edges, self.agents, self._pick = edges, agents, ranks(agents, seed + 1)
        self._out, self._into = Groups(edges.src, agents), Groups(edges.dst, agents)

    def listeners(self, agent: int) -> set[int]:
        return set(self._edges.dst[self._out.of(agent)].tolist())

    def parents(self, agent: int) -> set[int]:
        """In a tree, the one listener that is given its masked input."""
        return {int(self._edges.dst[self._route[agent]])} if self._route[agent] >= 0 else set()

    def speakers(self, agent: int) -> set[int]:
        return set(self._edges.src[self._into.of(agent)].tolist())

    def one_of(self, agents: set[int]) -> set[int]:
        """The same one each interval."""
        return {min(agents, key=lambda agent: float(self._pick[agent]))} if agents else set()


def _one_neighbour(graph: Neighbourhoods, victim: int) -> Circle:
    """A listener that is also given the masked input."""
    return graph.parents(victim) or graph.one_of(graph.listeners(victim)), {victim}


def _all_but_one(graph: Neighbourhoods, victim: int) -> Circle:
    speakers, listeners = graph.speakers(victim), graph.listeners(victim)
    honest = graph.one_of(speakers - listeners or speakers)
    members = speakers.union(listeners, *map(graph.listeners, honest)) - honest - {victim}
    return members, honest.union({victim}, *map(graph.speakers, honest)) - members


def _every_neighbour(graph: Neighbourhoods, victim: int) -> Circle:
    return graph.speakers(victim) | graph.listeners(victim), {victim}


@dataclass(frozen=True)
class Targeted:
    circle: Callable[[Neighbourhoods, int], Circle]
    largest_share: float
    """Of the fleet, that a union may grow to."""

    def unions(self, graph: Neighbourhoods, victims: Ints, most: int) -> Iterator[tuple[Flags, Ints]]:
        """Up to `most` coalitions, each with its victims. Earlier victims get a place first."""
        waiting = victims.tolist()
        for _ in range(most):
            members, spared, taken, passed_over = set[int](), set[int](), [], []
            while waiting and len(members) <= self.largest_share * graph.agents:
                colluding, honest = self.circle(graph, victim := waiting.pop(0))
                if colluding & spared or honest & members:
                    passed_over.append(victim)
                else:
                    members |= colluding
                    spared |= honest
                    taken.append(victim)
            if not taken:
                return
            yield np.isin(np.arange(graph.agents), list(members)), np.array(taken)
            waiting = passed_over + waiting


ONE_NEIGHBOUR, ALL_BUT_ONE, EVERY_NEIGHBOUR = "and one neighbour", "all but one", "every neighbour"
TARGETED = {
    ONE_NEIGHBOUR: Targeted(_one_neighbour, 0.05),
    ALL_BUT_ONE: Targeted(_all_but_one, 0.25),
    EVERY_NEIGHBOUR: Targeted(_every_neighbour, 0.4),
}
ATTACKERS = (OPERATOR, ONE_NEIGHBOUR, ALL_BUT_ONE, *list(STANDING)[1:])
"""Those that the promise covers."""
