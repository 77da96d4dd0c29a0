"""What a device would do if the forecast came true, to show to its owner. No bid depends on it.

It plays the device's own bids forward, an hour at a time. The home is taken to import, and the weather to
stay as it is.
"""

import math
from functools import partial

from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model, Outlook, Reading, power_at


def plan_kw(model: Model, reading: Reading, outlook: Outlook) -> list[float]:
    """The mean power in each hour of the forecast. Empty for a device that stores nothing."""
    if not isinstance(model, Battery | Car | HeatPump):
        return []
    # A pump that is only on or off modulates too, over an hour.
    bid_from = partial(HeatPump.bid, model) if isinstance(model, HeatPump) else model.bid
    plan = []
    for place, hour in enumerate(outlook.forecast):
        ahead = (each._replace(starts_in_h=each.starts_in_h - hour.starts_in_h) for each in outlook.forecast)
        bid = bid_from(reading, outlook._replace(interval_h=hour.lasts_h, forecast=tuple(ahead)[place:]))
        power_kw = power_at(bid, hour.price + outlook.fee)
        if isinstance(model, Car):  # it may be done within the hour
            power_kw = min(power_kw, float(reading["needed_kwh"]) / hour.lasts_h)
        plan.append(round(power_kw, 2))
        reading = {**reading, **_after(model, reading, power_kw, hour.lasts_h)}
    return plan


def _after(model: Battery | Car | HeatPump, reading: Reading, power_kw: float, hours: float) -> Reading:
    match model:
        case Battery():
            one_way = math.sqrt(model.round_trip_percent / 100)
            stored_kwh = power_kw * hours * (one_way if power_kw > 0 else 1 / one_way)
            return {"soc_percent": reading["soc_percent"] + 100 * stored_kwh / model.capacity_kwh}
        case Car():
            needed_kwh = max(0.0, float(reading["needed_kwh"]) - power_kw * hours)
            return {"needed_kwh": needed_kwh, "leaves_in_h": reading["leaves_in_h"] - hours}
        case HeatPump():
            steady_c = reading["outdoor_c"] + power_kw * model.cop / model.loss_kw_per_c
            kept = math.exp(-hours * model.loss_kw_per_c / model.mass_kwh_per_c)
            return {"indoor_c": steady_c + (reading["indoor_c"] - steady_c) * kept}
