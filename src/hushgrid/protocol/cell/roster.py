"""Which of a cell's agents may still take part in one interval, and why hosts have lost their place.

A host that was silent or cut off may come back. One that has refused or lied is out for the interval. So is a
home that was missing from a set that the auditor has opened, since sets only shrink.
"""

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.market.units import Flags, Ints
from hushgrid.proof import Member
from hushgrid.protocol import messages as m


class Roster:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.complaints: dict[int, m.Complaint] = {}
        self.barred: set[int] = set()
        """The hosts that have no masked row any more. Their generators may still take part."""
        self.has_one_home = np.zeros(fleet.hosts, np.bool_)
        """By host: whether its bid has shown that its other homes are down. The last needs cover."""
        self._excluded = ~fleet.active
        self._allowed = fleet.active

    @property
    def eligible(self) -> Flags:
        return self._allowed & ~self._excluded

    def _by_host(self, agents: Flags) -> Ints:
        return np.bincount(self.fleet.host[agents], minlength=self.fleet.hosts)

    def hosts(self) -> set[int]:
        """Returns those that have an eligible agent."""
        return {*np.flatnonzero(self._by_host(self.eligible)).tolist()}

    def shut_out(self) -> set[int]:
        """Returns the hosts that have no eligible agent, by the leader's word alone."""
        return {*np.flatnonzero(self._by_host(~self._excluded)).tolist()} - self.hosts()

    def homes(self) -> Ints:
        """Returns, by host, how many are eligible."""
        homes = self._by_host(self.eligible & self.fleet.homes)
        return np.where(self.has_one_home, np.minimum(homes, 1), homes)

    def hosts_with_generators(self) -> set[int]:
        return {*self.fleet.host[self.eligible & self.fleet.generator].tolist()}

    def withouts(self) -> dict[int, bytes]:
        """Returns, by host, a bitmap of its agents that are not eligible. A host with none is not listed."""
        fleet, out = self.fleet, self.fleet.active & ~self.eligible
        return {host: to_bitmap(out[fleet.agents_of(host)]) for host in np.unique(fleet.host[out]).tolist()}

    def obey(self, request: m.Sum) -> None:
        fleet = self.fleet
        taken_out = fleet.generator & np.isin(fleet.agent_numbers, request.generators_out)
        self._allowed = ~taken_out & ~from_bitmap(request.too_late, fleet.agents)

    def note(self, host: int, complaint: m.Complaint) -> None:
        if self.complaints.get(host) not in m.PROVEN:
            self.complaints[host] = complaint

    def welcome(self, hosts: set[int]) -> None:
        """They are in a new plan, so it no longer matters that they were missing from another."""
        for host in hosts & self.complaints.keys():
            if self.complaints[host] in (*m.TOO_SLOW, "disconnected"):
                del self.complaints[host]

    def exclude(self, host: int, complaint: m.Complaint) -> None:
        self.note(host, complaint)
        self._excluded[self.fleet.agents_of(host)] = True

    def bar(self, host: int, complaint: m.Complaint) -> None:
        agents = self.fleet.agents_of(host)
        self.note(host, complaint)
        self.barred.add(host)
        self._excluded[agents[~self.fleet.generator[agents]]] = True

    def exclude_generator(self, host: int, generator: Member, complaint: m.Complaint) -> None:
        self.note(host, complaint)
        self._excluded[np.searchsorted(self.fleet.agent_numbers, generator.number)] = True
