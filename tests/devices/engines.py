"""An engine's household on a simulated machine, one interval at a time."""

from dataclasses import replace

import numpy as np

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import HOUR, SignedOutlook
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.engine import Machine
from tests.devices.homes import AGENT, LIMITS

PERIOD_S = 300
MUST_RUN = {
    "kind": "generator",
    "max_kw": 5000,
    "min_kw": 2000,
    "ramp_kw_per_min": 600,
    "ramp_down_kw_per_min": 300,
    "cost": {"a": 0, "b": 120},
}
ENGINE = MUST_RUN | {"start_cost": 300, "start_min": 10, "least_run_min": 60, "least_rest_min": 30}
SHORTAGE = "shortage"


class Plant:
    """`hours` are the forecast's first prices. Its last goes on for the rest of the day."""

    def __init__(self, *hours, table=ENGINE, **changes):
        self.table = table = table | changes
        self.machine = Machine(
            table["ramp_kw_per_min"], table["ramp_down_kw_per_min"], table.get("start_min", 0)
        )
        self.forecast = (*hours, *[hours[-1]] * (24 - len(hours)))
        self.interval, self.kept, self._last = -1, {}, None
        self.states, self.scheduled_kw, self.alarms = [], [], []
        self.restart()

    def restart(self):
        """Only what the port keeps is left."""
        now = lambda: self.machine.now_s  # noqa: E731
        self.port = Port(parse_device("it", self.table, "test").port.model, 600, now=now)
        self.port.kept = self.kept
        self.household = Household({"it": self.port}, PERIOD_S, now, limits=LIMITS)
        self.household.take_outlook(SignedOutlook(0, 100.0, 50.0, "", self.forecast), NO_TERMS)
        self.port.report("power_kw", -self.machine.output_kw)

    def run(self, intervals, price="forecast", is_out=False):
        """Returns its states. A price of None is an outage of the market."""
        for _ in range(intervals):
            self.interval += 1
            self._interval(
                self.forecast[self.interval // HOUR % 24] if price == "forecast" else price, is_out
            )
        return self.states[-intervals:]

    def _interval(self, price, is_out):
        self.bids = self.household.bids(self.interval, AGENT)
        assert not len(self.bids.unsound_agents())
        is_fresh = price not in (None, SHORTAGE) and not is_out
        prices = (price, price) if is_fresh else None
        schedule = Schedule(self.interval, "hash", price if is_fresh else None, prices, 0.0, (0,) * is_out)
        setpoints = dispatch(self.bids, schedule, AGENT[:0], self._last, LIMITS, 12)
        self._last = replace(
            setpoints, acted_at=np.ones(1), imbalance_kw=900.0 if price == SHORTAGE else None
        )
        self.household.act(self._last)
        self.states.append(self.household.status().devices["it"].generator.state)
        self.scheduled_kw.append(round(-setpoints.setpoint_kw.sum()))
        self.alarms.append(self.household.has_a_failing_generator)
        for _ in range(10):
            if command := self.port.command:
                self.machine.step(command.run is not False, -command.setpoint_kw, PERIOD_S / 10)
            else:
                self.machine.step(self.machine.is_turning, self.machine.output_kw, PERIOD_S / 10)
            self.port.report("power_kw", -self.machine.output_kw)


def registers(port):
    """Returns the `modbus` table of the testbed's controller."""
    return {
        "host": "127.0.0.1",
        "port": port,
        "output": {"address": 100, "type": "int32", "unit": "W", "input": True},
        "setpoint": {"address": 200, "type": "uint16", "unit": "kW"},
        "run": 201,
        "heartbeat": 202,
    }
