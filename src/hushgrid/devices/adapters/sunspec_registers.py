"""What a SunSpec device's registers say of a battery, of solar panels and of a meter. Every call waits.

There are two series of models: 700, for IEEE 1547-2018, and the older 100. We use the newer if a device has
both. SunSpec counts output as positive, where we count consumption. A hybrid is an inverter that has both a
battery and panels, and its output is that of the two together.
"""

import math
import re
from collections.abc import Iterator

from hushgrid.devices.adapters.port import DeviceProblem
from hushgrid.devices.adapters.sunspec_models import Models

Point = tuple[int, str]
"""A model's number, and a name in it."""

_AC_OUTPUT = [(model, "W") for model in (701, 101, 102, 103, 111, 112, 113)]
_METERED = [(model, "W") for model in (201, 202, 203, 204, 211, 212, 213, 214)]
_ON_ITS_ONE_PHASE = [(201, "A"), (211, "A")]
_SLEEPING = {"InvSt": 1, "St": 2}
"""The state of an inverter that has too little light to run: in model 701, and in the older ones."""
_STORAGE = {713: ("SoC", "WHRtg"), 124: ("ChaState", "WChaMax"), 802: ("SoC", "WHRtg")}
"""The models of a battery: the point that holds its charge, and one that holds a rating."""
_CHARGE = [(model, charge) for model, (charge, _) in _STORAGE.items()]
_CAPACITY = [(713, "WHRtg"), (802, "WHRtg"), (120, "WHRtg")]
_MOST_OUTPUT = [(702, "WMax"), (702, "WMaxRtg"), (121, "WMax"), (120, "WRtg")]
_FULL_RATE = [(124, "WChaMax")]
_BATTERY_RATINGS = [
    *((702, name) for name in ("WChaRteMaxRtg", "WDisChaRteMaxRtg")),
    *((802, name) for name in ("WChaRteMax", "WDisChaRteMax")),
    *((120, name) for name in ("MaxChaRte", "MaxDisChaRte")),
]
_STILL_W = 50
_MOST_READS = 3
_PANEL_PORT, _BATTERY_PORT = 0, 1
_CHARGING_INPUT = re.compile("stcha", re.IGNORECASE)
_BATTERY_INPUT = re.compile("stcha|stdischa|bat", re.IGNORECASE)
"""Model 160 has no types, so a battery's inputs are known only by their labels."""


class Registers:
    """Raises `DeviceProblem` for what the device does not report, or else the connection's errors."""

    def __init__(self, models: Models, was_hybrid: bool = False) -> None:
        self.models = models
        self._was_hybrid = was_hybrid

    def has_battery(self) -> bool:
        return any(map(self._describes_a_battery, _STORAGE))

    def has_inverter(self) -> bool:
        return bool(list(self._each(_AC_OUTPUT)))

    def has_meter(self) -> bool:
        return bool(list(self._each(_METERED)))

    def is_hybrid(self) -> bool:
        """A battery may start later than its inverter. So it is looked for until it has once been seen."""
        self._was_hybrid = self._was_hybrid or (self.has_battery() and bool(self._inputs_w()[1]))
        return self._was_hybrid

    def capacity_kwh(self) -> float:
        return self._ratings(_CAPACITY)[0] / 1000

    def most_output_kw(self) -> float:
        return self._ratings(_MOST_OUTPUT)[0] / 1000

    def full_rate_kw(self) -> float:
        """What model 124's rates are percentages of. It may be far more than the inverter can carry."""
        return self._ratings(_FULL_RATE + _BATTERY_RATINGS + _MOST_OUTPUT)[0] / 1000

    def most_battery_kw(self) -> float:
        return min(self._ratings(_FULL_RATE + _BATTERY_RATINGS + _MOST_OUTPUT)) / 1000

    def soc_percent(self) -> float:
        return _first_reading(self._present(_CHARGE))

    def battery_kw(self) -> float:
        """As it is measured at the battery. If it is not, it is the output that the panels don't explain."""
        for watts in self._each([(802, "W")]):
            if not math.isnan(watts) and (watts or self._describes_a_battery(802)):
                return -watts / 1000
        battery_w, panels_w = self._inputs_w()
        return (-sum(battery_w) if battery_w else sum(panels_w) - self._output_w()) / 1000

    def hybrids_battery_kw(self) -> float:
        """Without sun to bear a hybrid's losses, its battery gives no more than its output."""
        return max(self.battery_kw(), -self._output_w() / 1000)

    def panels_kw(self, is_hybrid: bool) -> float:
        """A hybrid's losses are put down to its panels, so that they and its battery add up to its output.

        Those two take separate requests. A step of the battery between them would pass for sun, so they are
        read again until the output has stood still.
        """
        output_w = self._output_w()
        if not is_hybrid:
            return 0.0 - output_w / 1000
        for _ in range(_MOST_READS):
            before_w, battery_kw, output_w = output_w, self.battery_kw(), self._output_w()
            if abs(output_w - before_w) <= _STILL_W:
                break
        return min(0.0, -output_w / 1000 - battery_kw)

    def metered_kw(self) -> float:
        """With the meter's own sign."""
        return _first_reading(self._present(_METERED)) / 1000

    def metered_amps(self) -> list[float]:
        """On each of three phases. NaN for one that the meter does not report."""
        names = "AphA", "AphB", "AphC"
        models = [self.models.read(model, *names) for model, _ in _METERED]
        models += [{"AphA": amps} for amps in self._each(_ON_ITS_ONE_PHASE)]
        return [_first_reading([values.get(name, math.nan) for values in models]) for name in names]

    def meter_sign(self) -> int:
        """SolarEdge counts export as positive, and other makers count import."""
        return -1 if "solaredge" in self.models.read(1, "Mn").get("Mn", "").lower() else 1

    def is_asleep(self) -> bool:
        """Off and standby don't count, since a limit of zero may cause them."""
        states = ((model, "InvSt" if model == 701 else "St") for model, _ in _AC_OUTPUT)
        return any(self.models.read(model, name).get(name) == _SLEEPING[name] for model, name in states)

    def _output_w(self) -> float:
        """An inverter that is shut down for the night marks its output as not implemented."""
        watts = _first_reading(self._present(_AC_OUTPUT))
        return 0.0 if math.isnan(watts) else watts

    def _describes_a_battery(self, model: int) -> bool:
        """An inverter that could take a battery, and has none, fills that model with zeros."""
        return any(value > 0 for value in self.models.read(model, *_STORAGE[model]).values())

    def _inputs_w(self) -> tuple[list[float], list[float]]:
        """What each DC input gives to the inverter: those of the battery, and those of the panels."""
        inputs = [
            (port.get("PrtTyp"), port.get("DCW", math.nan))
            for port in self.models.read_blocks(714, "PrtTyp", "DCW")
        ] or [
            _labelled_input(module.get("IDStr", ""), module.get("DCW", math.nan))
            for module in self.models.read_blocks(160, "IDStr", "DCW")
        ]
        battery_w = [watts for kind, watts in inputs if kind == _BATTERY_PORT and not math.isnan(watts)]
        panels_w = [watts if watts > 0 else 0.0 for kind, watts in inputs if kind == _PANEL_PORT]
        return battery_w, panels_w

    def _ratings(self, points: list[Point]) -> list[float]:
        return [each for each in self._each(points) if each > 0] or _missing(points)

    def _present(self, points: list[Point]) -> list[float]:
        return list(self._each(points)) or _missing(points)

    def _each(self, points: list[Point]) -> Iterator[float]:
        for model, name in points:
            yield from self.models.read(model, name).values()


def _first_reading(values: list[float]) -> float:
    """A model that a device lists and does not use holds zeros, so any other number comes before those."""
    return min(values, key=lambda value: (math.isnan(value), value == 0))


def _labelled_input(label: str, watts: float) -> tuple[int, float]:
    """Its power has no sign. So a battery's counts only if the label says which way it flows."""
    if not _BATTERY_INPUT.search(label):
        return _PANEL_PORT, watts
    if _CHARGING_INPUT.search(label):
        return _BATTERY_PORT, -watts
    return _BATTERY_PORT, watts if "discha" in label.lower() else math.nan


def _missing(points: list[Point]) -> list[float]:
    model, name = points[0]
    raise DeviceProblem(f"it does not report {name}, of model {model} or its like")
