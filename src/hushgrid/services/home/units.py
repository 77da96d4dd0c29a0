"""What a public generator tells the operator of its units. A home tells nothing of the kind."""

import math
from collections.abc import Mapping

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.reports import GeneratorStatus, HouseholdStatus
from hushgrid.protocol.messages import Unit, Units

LOOK_EVERY_S = 1.0
_REPEAT_S = 5.0
_LONGEST_RAMP_S = 86_400.0


class UnitReports:
    def __init__(self, ports: Mapping[str, Port]) -> None:
        self._ports = ports
        self._states: list[str] = []
        self._sent_at = -math.inf

    def due(self, household: HouseholdStatus, now: float) -> Units | None:
        """Returns a report every few seconds, and at once if a unit's state has changed."""
        statuses = {name: each.generator for name, each in household.devices.items() if each.generator}
        states: list[str] = [status.state for status in statuses.values()]
        if states == self._states and now < self._sent_at + _REPEAT_S:
            return None
        self._states, self._sent_at = states, now
        return Units([_unit(name, status, self._ports[name]) for name, status in statuses.items()])


def _unit(name: str, status: GeneratorStatus, port: Port) -> Unit:
    model, power_kw = port.model, None if port.cut_off else port.latest("power_kw")
    assert isinstance(model, Generator)
    output_kw = None if power_kw is None else max(0.0, -power_kw)
    headroom_kw = 0.0 if output_kw is None else max(0.0, status.most_kw - output_kw)
    ramp_down_s = min(60 * float(model.max_kw / model.down_kw_per_min), _LONGEST_RAMP_S)
    return Unit(name, status.state, output_kw, headroom_kw, ramp_down_s, status.free_from)
