"""What a coordinator lends to each of its spells as leader."""

from collections.abc import Callable
from dataclasses import dataclass

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Graph
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.coordinator.handover import Handover
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership


@dataclass(frozen=True)
class Office:
    context: Context
    number: int
    membership: Membership
    timetable: Timetable
    tuning: Tuning
    graphs: Callable[[Fleet, tuple[int, ...]], Graph]
    """Given the hosts that backup neighbours step over."""
    handover: Handover
    auditor: AuditorLink
    connected: set[int]
    listening_since: float
