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
SHORTAGE, SURPLUS = "shortage", "surplus"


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
        self.at_the_gate = []
        """What it was told once it had bid, and before any record."""
        self.most_kw = np.inf
        """Its controller holds it to this."""
        self.needed_kw = 0.0
        """So much of the market's load has no other supply."""
        self.restart()

    @property
    def told(self):
        """Returns the output and the `run` that an adapter would write."""
        command = self.port.ceiling_and_left_s()[0]
        return command and (round(-command.setpoint_kw), command.run)

    def restart(self):
        """Only what the port keeps is left."""
        now = lambda: self.machine.now_s  # noqa: E731
        self.port = Port(parse_device("it", self.table, "test").port.model, 600, now=now)
        self.port.kept = self.kept
        self.household = Household({"it": self.port}, PERIOD_S, now, limits=LIMITS)
        self.household.take_outlook(SignedOutlook(0, 100.0, 50.0, "", self.forecast), NO_TERMS)
        self.port.report("power_kw", -self.machine.output_kw)

    def restart_and_take_up(self, left_s=100):
        out_from = self.household.generators.out_from
        self.restart()
        self.household.generators.out_from = out_from
        self.household.resume(self._last, left_s)

    def act(self, setpoints):
        self.household.act(setpoints)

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
        imbalance_kw = {SHORTAGE: 900.0, SURPLUS: -900.0}.get(price)
        is_fresh = price is not None and not imbalance_kw and not is_out
        prices = (price, price) if is_fresh else None
        schedule = Schedule(self.interval, "hash", price if is_fresh else None, prices, 0.0, (0,) * is_out)
        schedule = replace(schedule, imbalance_kw=imbalance_kw or 0.0)
        if is_fresh and self.needed_kw:
            schedule = replace(schedule, **self._clearing(price))
        self.at_the_gate.append(self.told)
        setpoints = dispatch(self.bids, schedule, AGENT[:0], self._last, LIMITS, 12)
        self._last = replace(setpoints, acted_at=np.ones(1), imbalance_kw=imbalance_kw)
        self.act(self._last)
        self.states.append(self.household.status().devices["it"].generator.state)
        self.scheduled_kw.append(round(-setpoints.setpoint_kw.sum()))
        self.alarms.append(self.household.generators.are_failing)
        for _ in range(10):
            if command := self.port.command:
                self.machine.step(
                    command.run is not False, min(self.most_kw, -command.setpoint_kw), PERIOD_S / 10
                )
            else:
                self.machine.step(self.machine.is_turning, self.machine.output_kw, PERIOD_S / 10)
            self.port.report("power_kw", -self.machine.output_kw)

    def _clearing(self, price):
        """The price rises until the plant gives what is needed of it."""

        def output_kw(at):
            return -self.bids.power_kw(at, LIMITS).sum()

        assert output_kw(np.inf) >= self.needed_kw, "a shortage"
        if output_kw(price) >= self.needed_kw:
            return {}
        low = max(at for at in self.bids.price_lo if output_kw(at) < self.needed_kw)
        fill = (self.needed_kw - output_kw(low)) / (output_kw(low + 1e-6) - output_kw(low))
        return {"price": low, "prices": (low, low + 1e-6), "fill": fill}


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
