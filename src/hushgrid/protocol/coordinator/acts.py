"""Which agents have said that they acted on the newest record, by their cells' word."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import agent_runs
from hushgrid.protocol.agent_lists import Runs
from hushgrid.protocol.messages import HostsHealth


class _Said(NamedTuple):
    next_interval: int
    last_word: bytes
    acted: Runs


class Acts:
    """A cell's words add up, since its new concentrator has yet to hear which hosts have acted."""

    def __init__(self) -> None:
        self._by_cell: dict[int, _Said] = {}

    def hear(self, cell: Fleet, health: HostsHealth) -> None:
        """No cell speaks for the agents of another."""
        said = self._by_cell.get(cell.cell_number)
        if said is None or said.next_interval < health.next_interval:
            said = _Said(health.next_interval, b"", agent_runs.NOBODY)
        if said.next_interval == health.next_interval and said.last_word != health.acted:
            named = np.sort(np.frombuffer(health.acted, np.int32, len(health.acted) // 8 * 2))
            acted = agent_runs.where(lambda old, new, own: old | (new & own), said.acted, named, cell.runs)
            self._by_cell[cell.cell_number] = _Said(health.next_interval, health.acted, acted)

    def acted(self, next_interval: int, cells: Iterable[int]) -> Runs:
        """Returns the agents of those cells that have acted on the record before that interval."""
        words = filter(None, map(self._by_cell.get, cells))
        return agent_runs.joined(said.acted for said in words if said.next_interval == next_interval)
