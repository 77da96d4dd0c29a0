"""Settings that are within their ranges, and yet look as if they were written in another unit."""

from collections.abc import Iterator
from typing import NamedTuple

from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model, Numbers
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater

_MOST_HOURS_TO_FILL = 200
_LARGE_KW = 1000
_FRACTION = "is in percent, and looks like a fraction"
_WATTS = "is in kW, and looks like watts"
_PER_KWH = "is per MWh, and looks like a price per kWh"


class Doubt(NamedTuple):
    text: str
    is_sure: bool
    """No real device has that setting, so it is refused. Otherwise its owner is only warned."""


def doubts(model: Model) -> Iterator[Doubt]:
    match model:
        case Battery():
            yield from _of_a_battery(model)
        case Car():
            if model.phases == 3 and model.volts > 300:
                yield _doubt(
                    "volts", model.volts, "is of one phase, and looks like that between two", 3**-0.5
                )
            if model.volts < 1:
                yield _doubt("volts", model.volts, "looks like kV", 1000)
            if model.max_amps >= 1000:
                yield _doubt("max_amps", model.max_amps, "looks like mA", 0.001)
            if model.spare_h >= 10:
                yield _doubt("spare_h", model.spare_h, "is in hours, and looks like minutes", 1 / 60, False)
        case HeatPump():
            if model.cop >= 20:
                yield _doubt("cop", model.cop, "is a ratio, and looks like a percentage", 0.01)
            if model.loss_kw_per_c > max(10, model.max_kw * model.cop):
                yield _doubt("loss_kw_per_c", model.loss_kw_per_c, _WATTS, 0.001)
            if model.mass_kwh_per_c > 1000 * model.loss_kw_per_c:
                yield _doubt(
                    "mass_kwh_per_c", model.mass_kwh_per_c, "is in kWh, and looks like Wh", 0.001, False
                )
            yield from _of_a_size("max_kw", model.max_kw)
        case WaterHeater():
            if model.litres < 5:
                yield _doubt("litres", model.litres, "looks like cubic metres", 1000)
            if model.max_kw > model.litres:
                yield _doubt("max_kw", model.max_kw, _WATTS, 0.001)
            if model.daily_kwh > max(100, 24 * model.max_kw):
                yield _doubt("daily_kwh", model.daily_kwh, "is in kWh, and looks like Wh", 0.001)
        case Solar():
            yield from _of_a_size("peak_kw", model.peak_kw)
            yield from _of_a_price("curtail_below_price", model.curtail_below_price)
        case BaseLoad():
            yield from _of_a_size("max_kw", model.max_kw)
        case Generator():
            yield from _of_a_price("cost.b", model.cost.b) if model.cost else ()
            yield from _of_a_price("the last band's price", model.bands[-1].price) if model.bands else ()


def of_a_fuse(main_fuse_kw: float) -> Iterator[Doubt]:
    return _of_a_size("main_fuse_kw", main_fuse_kw)


def _of_a_battery(battery: Battery) -> Iterator[Doubt]:
    if battery.capacity_kwh > _MOST_HOURS_TO_FILL * battery.max_kw:
        yield _doubt(
            "capacity_kwh", battery.capacity_kwh, "is in kWh, and beside max_kw it looks like Wh", 0.001
        )
    elif battery.max_kw >= max(_LARGE_KW / 10, 20 * battery.capacity_kwh):
        yield _doubt("max_kw", battery.max_kw, _WATTS, 0.001)
    elif battery.max_kw >= _LARGE_KW:
        yield _doubt("capacity_kwh", battery.capacity_kwh, "is in kWh, and looks like Wh", 0.001, False)
        yield from _of_a_size("max_kw", battery.max_kw)
    if 0 < battery.reserve_percent < 1:
        yield _doubt("reserve_percent", battery.reserve_percent, _FRACTION, 100)
    if battery.round_trip_percent <= 1:
        yield _doubt("round_trip_percent", battery.round_trip_percent, _FRACTION, 100)
    yield from _of_a_price("wear_price", battery.wear_price)


def _of_a_size(key: str, size_kw: Numbers) -> Iterator[Doubt]:
    if _LARGE_KW <= size_kw < float("inf"):
        yield _doubt(key, size_kw, _WATTS, 0.001, False)


def _of_a_price(key: str, price: Numbers) -> Iterator[Doubt]:
    if 0 < abs(float(price)) < 1:
        yield _doubt(key, price, _PER_KWH, 1000, False)


def _doubt(key: str, value: Numbers, why: str, factor: float, is_sure: bool = True) -> Doubt:
    return Doubt(f"{key} = {value:g} {why}. Did you mean {value * factor:.3g}?", is_sure)
