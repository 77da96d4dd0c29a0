"""Which edges keep their seeds from one of a cell's preparations to the next.

An edge does if its ends agreed on it, and both have run on since. This only spares messages: if the cell is
wrong, the two ends give different hashes, and the edge does not count until it has a new seed.
"""

from collections.abc import Callable, Collection, Mapping

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m

MOST_RENEWALS = 288
"""Hosts take turns to draw new seeds, so a stolen one is of use for a day at most."""


class Agreement:
    """Knows on which of a preparation's edges the two ends have given the same hash."""

    def __init__(self, fleet: Fleet, preparation: int, edges: Edges, said: Mapping[int, m.Ready]) -> None:
        self.fleet = fleet
        self.preparation = preparation
        self.edges = edges
        self.said = said
        """By host. It fills up as they answer."""
        self._compared: dict[int, m.Ready] = {}
        self._is_agreed = np.zeros(len(edges.src), np.bool_)
        """By edge, as the answers in `_compared` have it."""

    def among(self, hosts: Collection[int]) -> Flags:
        """Returns the agreed edges between these hosts. It compares only those that have a new answer."""
        edges, said, compared = self.edges, self.said, self._compared
        is_new = self._flags([host for host, ready in said.items() if compared.get(host) is not ready])
        self._compared = {**said}
        stale = is_new[edges.src] | is_new[edges.dst]
        self._is_agreed[stale] = [
            src in said and dst in said and said[src].sent.get(dst, b"") == said[dst].heard.get(src)
            for src, dst in edges.take(stale).ends()
        ]
        is_in = self._flags(hosts)
        return self._is_agreed & is_in[edges.src] & is_in[edges.dst]

    def _flags(self, hosts: Collection[int]) -> Flags:
        flags = np.zeros(self.fleet.hosts, np.bool_)
        flags[[*hosts]] = True
        return flags


class LastingSeeds:
    def __init__(self) -> None:
        self._last: Agreement | None = None
        self._turn = 0
        self._greeted: set[int] = set()
        """Those that may have restarted since the last preparation began, by their numbers in the fleet."""

    def note_hello(self, host: int) -> None:
        self._greeted.add(host)

    def go_on_to(self, new: Agreement, may_keep: Callable[[int], bool]) -> tuple[int, dict[int, list[int]]]:
        """Returns the last preparation, and the hosts that keep its seeds.

        Each has the neighbours with which it does not.
        """
        last, greeted, numbers = self._last, self._greeted, new.fleet.host_numbers
        self._last, self._greeted, self._turn = new, set(), self._turn + 1
        if last is None or last.fleet is not new.fleet:
            return 0, {}
        fresh: dict[int, list[int]] = {
            host: []
            for host in last.said
            if numbers[host] not in greeted and (host + self._turn) % MOST_RENEWALS and may_keep(host)
        }
        for src, dst in last.edges.take(~last.among(fresh)).ends():
            fresh.get(src, []).append(dst)
            fresh.get(dst, []).append(src)
        return last.preparation, fresh
