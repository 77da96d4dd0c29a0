"""A stand-in for evcc with one battery. It does no I/O: its user brings the messages and the time.

It follows evcc's MQTT reference and its source at bf828a75 (server/mqtt.go, core/site_api.go and
core/site_battery.go). No real evcc was run beside it.

- `site/batteryMode/set` takes a mode's name in any case, or a word for none. Anything else is ignored.
- A change is published at once on `site/batteryModeExternal`. Everything that it publishes is retained.
- An update, every 30 s by default, reads the meters and only then applies the mode.
- The first update over a minute after the last message goes back to normal.
- A mode that the battery lacks becomes the nearest that it has, and a full or empty battery is held.
- Before 7ae9deb2, `holddischarge` was called `hold`.
- Powers are in watts, and the battery's is positive while it discharges.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

MODE_TOPIC = "evcc/site/batteryMode/set"
UPDATE_S = 30

_NONE = "-", "nil", "null", "none", "unknown"


@dataclass
class SimulatedEvcc:
    publish: Callable[[str, str], object]
    capacity_kwh: float = 10.0
    max_kw: float = 5.0
    round_trip_percent: float = 90.0
    soc_percent: float = 50.0
    least_percent: float = 5.0
    """The inverter's own reserve."""
    charge_kw: float = math.inf
    """The inverter's own setting for a forced charge."""
    hold: str = "holddischarge"
    can_discharge: bool = True
    can_be_controlled: bool = True
    home_kw: float = 0.5
    sun_kw: float = 0.0
    applied: str = "normal"
    writes: int = 0
    """How often it has changed the inverter's mode."""
    _external: str = "unknown"
    _set_at: float = -math.inf

    @property
    def power_kw(self) -> float:
        """Returns what the battery draws."""
        wanted_kw = {"charge": self.charge_kw, "discharge": -math.inf}.get(
            self.applied, self.sun_kw - self.home_kw
        )
        may_give = self.soc_percent > self.least_percent and self.applied != self.hold
        return min(max(wanted_kw, -self.max_kw * may_give), self.max_kw * (self.soc_percent < 100))

    def hear(self, payload: str, now_s: float) -> None:
        """Takes a message on `MODE_TOPIC`."""
        names = "normal", self.hold, "charge", "holdcharge", "discharge"
        if self.can_be_controlled and (payload.lower() in names or payload in _NONE):
            self._set_external("unknown" if payload in _NONE else payload.lower())
            self._set_at = now_s

    def run_for(self, seconds: float) -> float:
        """Returns the kWh that the battery draws in that time."""
        stored_share = math.pow(self.round_trip_percent / 100, math.copysign(0.5, self.power_kw))
        percent_a_kwh, before = 100 * stored_share / self.capacity_kwh, self.soc_percent
        self.soc_percent = min(100.0, before + self.power_kw * seconds / 3600 * percent_a_kwh)
        return (self.soc_percent - before) / percent_a_kwh

    def update(self, now_s: float) -> None:
        watts = {"pvPower": self.sun_kw, "battery/power": -self.power_kw, "homePower": self.home_kw}
        for key, kw in watts.items():
            self.publish(f"evcc/site/{key}", f"{1000 * kw:.3f}".rstrip("0").rstrip("."))
        self.publish("evcc/site/battery/soc", f"{self.soc_percent:.1f}")
        if now_s > self._set_at + 60:
            self._set_external("unknown")
        mode = self._external
        if {"charge": self.soc_percent >= 100, "discharge": self.soc_percent <= self.least_percent}.get(mode):
            mode = self.hold
        if mode in ("unknown", "holdcharge") or (mode == "discharge" and not self.can_discharge):
            mode = "normal"
        self.writes += mode != self.applied
        self.applied = mode

    def _set_external(self, mode: str) -> None:
        if mode != self._external:
            self._external = mode
            self.publish("evcc/site/batteryModeExternal", mode)
