"""Puts a meter's power and its phases together as one reading, although each comes by itself. No I/O.

A step shows in one of them first. Held against the others, it would seem to be other load, or give a current
the wrong sign. So after a step the last whole reading stands, until all have come again or have had time to.
"""

from itertools import product
from typing import NamedTuple

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.model import METER_SLACK
from hushgrid.devices.trace import Sample

NOISE_KW = 0.5
_ALL_COME_WITHIN_S = 2.0
_AT_ONCE_S = 0.02


class Whole(NamedTuple):
    total: Sample
    phases: list[Sample]
    """In kW, as they were read."""

    @property
    def signed(self) -> list[Sample] | None:
        """Returns the phases, or None if they are too small to make up the total.

        Most meters give a current no sign. So the signs are those with which they come nearest to the total.
        """
        total_kw = self.total.value
        if METER_SLACK * sum(abs(phase.value) for phase in self.phases) + NOISE_KW < abs(total_kw):
            return None
        choices = product(*((phase, phase._replace(value=-phase.value)) for phase in self.phases))
        return list(min(choices, key=lambda choice: abs(sum(phase.value for phase in choice) - total_kw)))


class PhaseReadings:
    def __init__(self, port: Port) -> None:
        self._port = port
        self._whole: Whole | None = None
        self._stepped_at: float | None = None

    @property
    def awaits_the_rest(self) -> bool:
        return self._stepped_at is not None

    @property
    def is_behind(self) -> bool:
        """Says whether the power has stepped, and the phases are late to show it."""
        return self._stepped_at is not None and self._port.age_s(self._stepped_at) > _ALL_COME_WITHIN_S

    def whole(self, phases: list[Sample] | None) -> Whole | None:
        """Call often, with the newest readings of the phases."""
        total = self._port.powers.last
        if phases is None or total is None or self._port.latest("power_kw") is None:
            self._whole = self._stepped_at = None
            return None
        if last := self._whole:
            pairs = list(zip([total, *phases], [last.total, *last.phases], strict=True))
            steps = [new for new, old in pairs if abs(new.value - old.value) > NOISE_KW]
            if steps and self._stepped_at is None:
                self._stepped_at = min(step.at for step in steps)
            if steps and self._stepped_at is not None:
                have_all_come = min(new.at for new, _ in pairs) >= self._stepped_at - _AT_ONCE_S
                has_a_phase_stepped = any(step is not total for step in steps)
                if not (have_all_come or (has_a_phase_stepped and self.is_behind)):
                    return last
        self._whole, self._stepped_at = Whole(total, phases), None
        return self._whole
