"""Who attacks. Every coalition is some hosts and the operator. All but one have the auditor's keys.

A *standing* coalition is the same all run. A *targeted* one is built around its victim. Many victims are
attacked at once by the union of their coalitions, which knows more than each, and never takes in a victim or
the one in-neighbour that is meant to stay honest.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from hushgrid.market.units import Floats, Ints
from hushgrid_testbed.attack.view import Coalition
from hushgrid_testbed.transcripts.tables import Transcript

OPERATOR = "operator and auditor"
STANDING = {OPERATOR: 0.0, "random 10%": 0.1, "random 30%": 0.3, "random 50%": 0.5}
"""Shares of the hosts. Each of these coalitions contains the smaller ones."""

Circle = tuple[set[int], set[int]]
"""Who colludes, and who must not."""


def ranks(hosts: int, seed: int) -> Floats:
    """A host belongs to a standing coalition if its rank is below that coalition's share."""
    return np.random.default_rng([seed, 7]).permutation(hosts) / hosts


class Neighbourhoods:
    """The graph between hosts, over all the plans of a pass."""

    def __init__(self, transcript: Transcript, seed: int) -> None:
        self.host = np.array([agent.host for agent in transcript.agents])
        self.hosts = int(self.host.max()) + 1
        self.listeners: dict[int, set[int]] = defaultdict(set)
        self.speakers: dict[int, set[int]] = defaultdict(set)
        self.parents: dict[int, set[int]] = defaultdict(set)
        self._pick = ranks(self.hosts, seed + 1)
        for edge in transcript.edges:
            self.listeners[edge.src].add(edge.dst)
            self.speakers[edge.dst].add(edge.src)
        for branch in transcript.branches:
            self.parents[branch.src] |= {branch.dst} & self.listeners[branch.src]

    def one_of(self, hosts: set[int]) -> set[int]:
        """Returns the same one each interval."""
        return {min(hosts, key=self._pick.item)} if hosts else set()


def _one_neighbour(graph: Neighbourhoods, victim: int) -> Circle:
    """It is the victim's parent, if it has one."""
    return graph.one_of(graph.parents[victim] or graph.listeners[victim]), {victim}


def _all_but_one(graph: Neighbourhoods, victim: int) -> Circle:
    """The honest in-neighbour's other listeners collude too."""
    speakers, listeners = graph.speakers[victim], graph.listeners[victim]
    honest = graph.one_of(speakers - listeners or speakers)
    members = speakers.union(listeners, *(graph.listeners[host] for host in honest)) - honest - {victim}
    return members, honest.union({victim}, *(graph.speakers[host] for host in honest)) - members


def _every_neighbour(graph: Neighbourhoods, victim: int) -> Circle:
    return graph.speakers[victim] | graph.listeners[victim], {victim}


@dataclass(frozen=True)
class Targeted:
    circle: Callable[[Neighbourhoods, int], Circle]
    largest_share: float
    """Of the hosts, that a union may grow to."""
    has_the_auditor: bool = True

    def unions(self, graph: Neighbourhoods, victims: Ints, most: int) -> Iterator[tuple[Coalition, Ints]]:
        """Yields up to `most` coalitions, each with its victims. Earlier victims get a place first."""
        waiting = [*dict.fromkeys(graph.host[victims].tolist())]
        for _ in range(most):
            members, spared, taken, passed_over = set[int](), set[int](), [], []
            while waiting and len(members) <= self.largest_share * graph.hosts:
                colluding, honest = self.circle(graph, victim := waiting.pop(0))
                if colluding & spared or honest & members:
                    passed_over.append(victim)
                else:
                    members |= colluding
                    spared |= honest
                    taken.append(victim)
            if not taken:
                return
            coalition = Coalition(np.isin(np.arange(graph.hosts), [*members]), self.has_the_auditor)
            yield coalition, victims[np.isin(graph.host[victims], taken)]
            waiting = passed_over + waiting


ONE_NEIGHBOUR, ALL_BUT_ONE, EVERY_NEIGHBOUR = "and one neighbour", "all but one", "every neighbour"
NO_AUDITOR = "every neighbour, no auditor"
TARGETED = {
    NO_AUDITOR: Targeted(_every_neighbour, 0.4, has_the_auditor=False),
    ONE_NEIGHBOUR: Targeted(_one_neighbour, 0.05),
    ALL_BUT_ONE: Targeted(_all_but_one, 0.25),
    EVERY_NEIGHBOUR: Targeted(_every_neighbour, 0.4),
}
ATTACKERS = (NO_AUDITOR, OPERATOR, ONE_NEIGHBOUR, ALL_BUT_ONE, *list(STANDING)[1:])
"""Those that the promise covers."""
