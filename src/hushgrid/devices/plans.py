"""What a device would do if the forecast came true, to show to its owner. No bid depends on it.

It plays the device's own bids forward, an hour at a time. The home is taken to import, and the weather to
stay as it is.
"""

import math
from functools import partial

from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Hour, Model, Outlook, Reading, power_at
from hushgrid.devices.models.water_heater import WaterHeater

_BURSTS = 4

_Store = Battery | Car | HeatPump | WaterHeater


def plan_kw(model: Model, reading: Reading, outlook: Outlook) -> list[float]:
    """The mean power in each hour of the forecast. Empty for a device that stores nothing."""
    if not isinstance(model, _Store):
        return []
    # A pump that is only on or off modulates too, over an hour.
    bid_from = partial(HeatPump.bid, model) if isinstance(model, HeatPump) else model.bid
    plan = []
    for place, hour in enumerate(outlook.forecast):
        ahead = (each._replace(starts_in_h=each.starts_in_h - hour.starts_in_h) for each in outlook.forecast)
        later = outlook._replace(interval_h=hour.lasts_h, forecast=tuple(ahead)[place:])
        power_kw = power_at(bid_from(reading, later), hour.price + outlook.fee)
        if isinstance(model, Car):  # it may be done within the hour
            power_kw = min(power_kw, float(reading["needed_kwh"]) / hour.lasts_h)
        if isinstance(model, WaterHeater):
            power_kw = _in_bursts_kw(model, reading, later._replace(interval_h=outlook.interval_h), hour)
        plan.append(round(power_kw, 2))
        reading = {**reading, **_after(model, reading, power_kw, hour.lasts_h)}
    return plan


def _in_bursts_kw(heater: WaterHeater, reading: Reading, outlook: Outlook, hour: Hour) -> float:
    """A whole hour would overheat the tank, so this plays it in parts."""
    part_h, used_kwh = hour.lasts_h / _BURSTS, 0.0
    for _ in range(_BURSTS):
        power_kw = power_at(heater.bid(reading, outlook), hour.price + outlook.fee)
        reading, used_kwh = _after(heater, reading, power_kw, part_h), used_kwh + power_kw * part_h
    return used_kwh / hour.lasts_h


def _after(model: _Store, reading: Reading, power_kw: float, hours: float) -> Reading:
    match model:
        case Battery():
            one_way = math.sqrt(model.round_trip_percent / 100)
            stored_kwh = power_kw * hours * (one_way if power_kw > 0 else 1 / one_way)
            return {"soc_percent": reading["soc_percent"] + 100 * stored_kwh / model.capacity_kwh}
        case Car():
            needed_kwh = max(0.0, float(reading["needed_kwh"]) - power_kw * hours)
            return {"needed_kwh": needed_kwh, "leaves_in_h": reading["leaves_in_h"] - hours}
        case WaterHeater():
            gained_kwh = (power_kw - model.daily_kwh / 24) * hours
            return {"water_c": reading["water_c"] + gained_kwh / model.kwh_per_c}
        case HeatPump():
            heat_kw = power_kw * (-model.cop if model.cooling else model.cop)
            steady_c = reading["outdoor_c"] + heat_kw / model.loss_kw_per_c
            kept = math.exp(-hours * model.loss_kw_per_c / model.mass_kwh_per_c)
            return {"indoor_c": steady_c + (reading["indoor_c"] - steady_c) * kept}
