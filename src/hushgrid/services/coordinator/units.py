"""Keeps the newest report from each generator's host, which the coordinator passes on to its console."""

from functools import cached_property
from typing import NamedTuple

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Message, Unit, Units
from hushgrid.services.coordinator.coordinator import Coordinator
from hushgrid.system.errors import Rejected


class HeardUnits(NamedTuple):
    at: float
    """Unix seconds, by the coordinator's clock."""
    units: list[Unit]


class CoordinatorWithUnits(Coordinator):
    """The reports never reach its state machine, so none can alter or delay a pass."""

    @cached_property
    def units(self) -> dict[int, HeardUnits]:
        """Returns them by generator."""
        return {}

    def receive(self, peer: Peer, message: Message) -> None:
        if type(message) is not Units:
            return super().receive(peer, message)
        cell = self._membership.fleet.cell(0)
        host = cell.own_host.get(peer.number) if peer.role == "host" else None
        if host is None or len(agents := cell.agents_of(host)) != 1 or not cell.generator[agents[0]]:
            raise Rejected("unexpected_message")
        self.units[int(cell.agent_numbers[agents[0]])] = HeardUnits(self._world.wall(), message.units)
