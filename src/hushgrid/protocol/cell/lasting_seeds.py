"""Which edges keep their seeds from one of a cell's preparations to the next.

An edge does if its ends agreed on it, and both have run on since. This only spares messages: if the cell is
wrong, the two ends give different hashes, and the edge does not count until it has a new seed.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m

MOST_RENEWALS = 288
"""Hosts take turns to draw new seeds, so a stolen one is of use for a day at most."""


class Agreement(NamedTuple):
    fleet: Fleet
    preparation: int
    edges: Edges
    said: Mapping[int, m.Ready]
    """By host. It fills up as they answer."""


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
        keeping = {
            host: said
            for host, said in last.said.items()
            if numbers[host] not in greeted and (host + self._turn) % MOST_RENEWALS and may_keep(host)
        }
        fresh: dict[int, list[int]] = {host: [] for host in keeping}
        for src, dst in last.edges.take(~agreed(last.edges, keeping)).ends():
            fresh.get(src, []).append(dst)
            fresh.get(dst, []).append(src)
        return last.preparation, fresh


def agreed(edges: Edges, ready: Mapping[int, m.Ready]) -> Flags:
    """Returns the edges whose two ends have given the same hash."""
    found = [
        src in ready and dst in ready and ready[src].sent.get(dst, b"") == ready[dst].heard.get(src)
        for src, dst in edges.ends()
    ]
    return np.array(found, np.bool_)
