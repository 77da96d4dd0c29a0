"""A home's traits, from the models of its devices."""

from collections.abc import Sequence

from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Model
from hushgrid.devices.models.solar import Solar
from hushgrid.devices.models.water_heater import WaterHeater
from hushgrid.market.traits import Traits

_BY_MODEL: dict[type, Traits] = {
    BaseLoad: Traits.METER,
    Battery: Traits.BATTERY,
    Car: Traits.CAR,
    HeatPump: Traits.HEAT_PUMP,
    WaterHeater: Traits.WATER_HEATER,
    Solar: Traits.SOLAR,
}


def traits_of(models: Sequence[Model]) -> Traits:
    owned = (trait for kind, trait in _BY_MODEL.items() if any(isinstance(each, kind) for each in models))
    traits = Traits(sum(owned))
    return traits if Traits.METER in traits else traits | Traits.NO_METER
