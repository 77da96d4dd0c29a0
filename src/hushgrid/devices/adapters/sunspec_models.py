"""Finds a SunSpec device's models over Modbus TCP, and reads and writes their points. Every call waits.

The scan reads only each model's header, and a read asks only for the points that are wanted. So a model that
is odd, or that the device refuses, costs nothing but itself. The layouts are the SunSpec Alliance's own.
"""

import math
import struct
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

from sunspec2.device import get_model_def
from sunspec2.mb import point_type_info

from hushgrid.devices.adapters.modbus import Modbus, Refused
from hushgrid.devices.adapters.port import DeviceProblem

_BUSY_FOR_S = 0.5
_BASES = (40_000, 0, 50_000)
_MARKER = b"SunS"
_LAST_MODELS = (0xFFFF, 0)
_MAX_MODELS = 64
_MAX_BLOCKS = 32

Values = dict[str, Any]
"""By a point's name: text, or a scaled number. That is NaN if the device marks it as not implemented."""


class _Point(NamedTuple):
    start: int
    end: int
    kind: str
    scale: str | int | None
    """A power of ten, or the name of the point that holds it."""


class _Place(NamedTuple):
    address: int
    length: int
    """In registers, with the header."""


class Models:
    """The models of one unit. Making it scans them, and raises unless there is a SunSpec device."""

    def __init__(self, modbus: Modbus, unit: int) -> None:
        self._modbus, self._unit = modbus, unit
        self.may_be_more = False
        """The scan ended at a refusal, which may not have been meant for good."""
        self._places = self._scan(self._base() + len(_MARKER) // 2)

    def have_moved(self) -> bool:
        """New firmware, or a setting, may change a model's length, and so shift the last one."""
        for number, place in list(self._places.items())[-1:]:
            with suppress(Refused):
                if self._header(place.address) == (number, place):
                    return False
        return True

    def read(self, model: int, *names: str) -> Values:
        """Those of the points that the device has, and lets us read."""
        return self._read(model, _layout(model), names) if model in self._places else {}

    def read_blocks(self, model: int, *names: str) -> list[Values]:
        """The same, for each repeating block of a model, such as an inverter's DC inputs."""
        if model not in self._places:
            return []
        layout, (block, *_) = _layout(model), get_model_def(model)["group"]["groups"]
        start, size = _length(layout), _length(_points(block, 0))
        count = min((self._places[model].length - start) // size, _MAX_BLOCKS)
        return [self._read(model, layout | _points(block, start + size * n), names) for n in range(count)]

    def write(self, model: int, values: dict[str, float], even_if_same: Iterable[str] = ()) -> None:
        """Writes what differs, rounded towards zero. Neighbouring registers go in one request."""
        layout, present = _layout(model), self._read_unscaled(model, _layout(model), values)
        runs: list[tuple[int, bytes]] = []
        for name in sorted(values, key=lambda name: layout[name].start):
            point = layout[name]
            if math.isnan(factor := _factor(point, present)):
                raise DeviceProblem(f"it gives no {point.scale} in model {model}, so it is not steered")
            unscaled = math.trunc(round(values[name] / factor, 6))
            if unscaled == present.get(name) and name not in even_if_same:
                continue
            data = point_type_info[point.kind].to_data(unscaled)
            if runs and runs[-1][0] + len(runs[-1][1]) // 2 == point.start:
                runs[-1] = runs[-1][0], runs[-1][1] + data
            else:
                runs.append((point.start, data))
        for start, data in runs:
            self._modbus.write(self._unit, self._places[model].address + start, data)

    def _scan(self, address: int) -> dict[int, _Place]:
        """Past the last model a device may refuse, keep silent or hang up. But so may one that is only busy.

        So a header that can't be read ends the scan only if it is refused, or fails a second time.
        """
        places: dict[int, _Place] = {}
        with suppress(Exception):
            for _ in range(_MAX_MODELS):
                number, place = self._header_with_patience(address)
                if number in _LAST_MODELS:
                    break
                places.setdefault(number, place)
                address += place.length
        self._base()  # raises if the device has gone, which says nothing of its models
        return places

    def _header_with_patience(self, address: int) -> tuple[int, _Place]:
        try:
            return self._header(address)
        except Refused:
            self.may_be_more = True
            raise
        except Exception:
            if (end := (self._unit, address)) in self._modbus.dead_ends:
                raise
        time.sleep(_BUSY_FOR_S)
        self._modbus.dead_ends.add(end)
        header = self._header(address)
        self._modbus.dead_ends.discard(end)
        return header

    def _header(self, address: int) -> tuple[int, _Place]:
        number, length = struct.unpack(">HH", self._modbus.read(self._unit, address, 2))
        return number, _Place(address, length + 2)

    def _base(self) -> int:
        for base in _BASES:
            with suppress(Refused):
                if self._modbus.read(self._unit, base, len(_MARKER) // 2) == _MARKER:
                    return base
        raise Refused(f"unit {self._unit} has no SunSpec registers")

    def _read(self, model: int, layout: dict[str, _Point], names: Iterable[str]) -> Values:
        found = self._read_unscaled(model, layout, names)
        return {
            name: found[name] if layout[name].scale is None else found[name] * _factor(layout[name], found)
            for name in names
            if name in found
        }

    def _read_unscaled(self, model: int, layout: dict[str, _Point], names: Iterable[str]) -> Values:
        """With their scale factors, which may change, so in one request if the device allows that."""
        place = self._places[model]
        wanted = {*names, *(layout[name].scale for name in names)}
        points = {name: each for name, each in layout.items() if name in wanted and each.end <= place.length}
        with suppress(Refused):
            return self._read_together(place, points) if points else {}
        found: Values = {}
        for name, point in points.items():
            with suppress(Refused):
                found |= self._read_together(place, {name: point})
        return found

    def _read_together(self, place: _Place, points: dict[str, _Point]) -> Values:
        first = min(point.start for point in points.values())
        data = self._modbus.read(self._unit, place.address + first, _length(points) - first)
        return {
            name: _decode(point, data[2 * (point.start - first) : 2 * (point.end - first)])
            for name, point in points.items()
        }


def in_short(error: Exception) -> str:
    return str(error).partition("\n")[0].strip(". ") or type(error).__name__


@cache
def _layout(model: int) -> dict[str, _Point]:
    return _points(get_model_def(model)["group"], 0)


def _points(group: dict[str, Any], start: int) -> dict[str, _Point]:
    points = {}
    for point in group["points"]:
        points[point["name"]] = _Point(start, start + point["size"], point["type"], point.get("sf"))
        start += point["size"]
    return points


def _length(points: dict[str, _Point]) -> int:
    return max(point.end for point in points.values())


def _decode(point: _Point, data: bytes) -> float | str:
    if point.kind == "string":
        return data.partition(b"\0")[0].decode("latin-1")
    kind = point_type_info[point.kind]
    value = kind.data_to(data)
    return value if kind.is_impl(value) else math.nan


def _factor(point: _Point, unscaled: Values) -> float:
    exponent = unscaled.get(point.scale, math.nan) if isinstance(point.scale, str) else point.scale or 0
    return float(10.0**exponent) if abs(exponent) <= 10 else math.nan
