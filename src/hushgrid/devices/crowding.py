"""How much of a car's stay the heating may take from it, by duties that have yet to begin. No I/O.

Each pump and tank is taken to need all that it may, and all of them at the same time.
Where the home's limits have room for them beside the car, that costs it nothing.
"""

from collections.abc import Sequence
from typing import NamedTuple

from hushgrid.devices.adapters.port import DeviceProblem
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.limits import SAME_KW
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.devices.rooms import Rooms


class _Run(NamedTuple):
    device: Appliance
    hours: float
    kw: float


def crowded_h(car: Appliance, planned_kw: float, devices: Sequence[Appliance], rooms: Rooms) -> float:
    """Returns the hours at its planned power that it may lose."""
    stay_h = max(0.0, car.port.latest("leaves_in_h") or 0.0)
    runs = [run for device in devices for run in _further_runs(device, stay_h)]
    left, power_kw, lost_kwh = rooms.for_cars(devices), planned_kw, 0.0
    for run in sorted(runs, key=lambda each: -each.hours):
        left = left.less(run.device, run.kw)
        room_kw = left.left_for(car).import_kw
        beside_kw = min(power_kw, room_kw) if room_kw >= car.least_on_kw else 0.0
        lost_kwh += run.hours * (power_kw - beside_kw)
        power_kw = beside_kw
    return lost_kwh / max(planned_kw, SAME_KW)


def _further_runs(device: Appliance, stay_h: float) -> list[_Run]:
    """Returns what a pump or a tank may have to draw, beyond its present duty."""
    if not isinstance(model := device.measured_model, HeatPump | WaterHeater):
        return []
    try:
        steady_kw, more_kwh = model.may_need(device.port.last_reading(), stay_h)
    except DeviceProblem:
        return []
    duty_kw, max_kw = max(0.0, device.claim.least_kw), float(model.max_kw)
    flat_out_h = min(stay_h, more_kwh / max(max_kw - steady_kw, SAME_KW))
    runs = (
        _Run(device, stay_h, steady_kw - duty_kw),
        _Run(device, flat_out_h, max_kw - max(steady_kw, duty_kw)),
    )
    return [run for run in runs if run.kw > SAME_KW]
