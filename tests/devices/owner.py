"""A home with one device of each common kind, whose owner makes choices."""

import datetime
import math

import numpy as np

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.choices import Choices
from hushgrid.devices.household import Household
from hushgrid.market.setpoints import Setpoints

AGENT = np.zeros(1, np.int32)
EVENING = datetime.datetime(2030, 1, 31, 20).timestamp()
TABLES = {"base": {}, "car": {}, "battery": {"capacity_kwh": 10, "max_kw": 5}, "heat_pump": {"max_kw": 3}}
CHARGER = {"id": "garage", "password": "x" * 16, "energy_kwh": 20, "departure": "07:00:00"}
READINGS = {
    "power_kw": 1.0, "needed_kwh": 20, "leaves_in_h": 12, "soc_percent": 50, "indoor_c": 20.5, "outdoor_c": 5,
}  # fmt: skip


class Home:
    def __init__(self, folder, tables=TABLES, main_fuse_kw=math.inf, spares=()):
        self.devices = [parse_device(name, table, "test") for name, table in tables.items()]
        self.ports = {device.name: device.port for device in self.devices}
        for port in self.ports.values():
            for name in port.ranges:
                port.report(name, READINGS[name])
        self.choices = Choices(self.devices, folder / "choices.json", spares)
        self.household = Household(self.ports, 300, main_fuse_kw=main_fuse_kw)

    def must_kw(self, wall_s=EVENING):
        """What each device bids to draw at any price."""
        self.choices.tick(wall_s)
        bids = self.household.bids(0, AGENT)
        return dict(zip(self.ports, np.bincount(bids.device, bids.p_min_kw).round(2).tolist(), strict=True))

    def act(self, battery_kw):
        columns = [0], [battery_kw], [0], [False], [1.0]
        self.household.act(Setpoints(0, "hash", 80.0, ("battery",), AGENT, *map(np.array, columns)))
