"""Who has spoiled a pass of this interval, and is kept out of its later ones. Each interval starts afresh.

A dispute is one word against another, so it costs the link between the two, and nobody's place. A host is
left out once it is in dispute with as many as most of those that it sends to, so a few liars can't frame it.
"""

from collections import defaultdict

import numpy as np

from hushgrid.consensus.inspection import Blame
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags
from hushgrid.protocol.coordinator.health import Complaint
from hushgrid.protocol.coordinator.neighbourhood import receivers_of


class Offenders:
    def __init__(self, fleet: Fleet) -> None:
        self.excluded: Flags = np.zeros(fleet.agents, np.bool_)
        self.guilty: Flags = np.zeros(fleet.agents, np.bool_)
        """Those of the excluded that are shown to have lied. The others only fell silent."""
        self.disputants: Flags = np.zeros(fleet.agents, np.bool_)
        self.banned: set[int] = set()
        """Whole hosts."""
        self.complaints: dict[int, Complaint] = {}
        self._fleet = fleet
        self._void_links: set[tuple[int, int]] = set()
        self._disputes: defaultdict[int, set[int]] = defaultdict(set)

    def note(self, graph: Graph, blame: Blame) -> None:
        host = self._fleet.host
        before = np.bincount(host[self.guilty], minlength=self._fleet.hosts)
        now = np.bincount(host[blame.guilty], minlength=self._fleet.hosts)
        self.guilty |= blame.guilty
        self.excluded |= blame.guilty | blame.silent
        for liar in np.flatnonzero(now).tolist():
            self.complaints[liar] = "spoiled_the_total"
            if before[liar] or 2 * now[liar] > self._fleet.host_sizes[liar]:
                self._ban(liar)
        self.disputants[graph.src[blame.disputed]] = self.disputants[graph.dst[blame.disputed]] = True
        ends = host[graph.src[blame.disputed]].tolist(), host[graph.dst[blame.disputed]].tolist()
        links = set(zip(*ends, strict=True))
        self._void_links |= links
        for one, other in links | {link[::-1] for link in links}:
            self._disputes[one].add(other)
        for party, others in self._disputes.items():
            if party in others or len(others) > max(1, len(receivers_of(graph, party)) // 2):
                self._ban(party)
        for party, others in self._disputes.items():
            if not others <= self.banned:
                self.complaints.setdefault(party, "disputed_a_sum")
            elif self.complaints.get(party) == "disputed_a_sum":
                del self.complaints[party]

    def void_disputed(self, graph: Graph, heard: np.ndarray) -> None:
        """`heard` is by edge, as the roll call takes it."""
        for sender, receiver in self._void_links:
            edges = graph.out_of_host.of(sender)
            heard[edges[self._fleet.host[graph.dst[edges]] == receiver]] = -1

    def _ban(self, host: int) -> None:
        self.banned.add(host)
        self.complaints[host] = "spoiled_the_total"
        self.guilty[self._fleet.agents_of(host)] = True
        self.excluded |= self.guilty
