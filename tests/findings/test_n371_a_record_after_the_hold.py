"""N371: a record that came after the deadline's hold was cut to a second bid, and called fresh."""

from dataclasses import replace

import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from tests.devices.homes import AGENT, fresh
from tests.findings.test_n130_to_n133_taking_up_a_setpoint import PLUGGED_IN

TABLES = {"base": {}, "solar": {"peak_kw": 6}, "car": {}, "battery": {"capacity_kwh": 10, "max_kw": 5}}
SCHEDULED_KW = {"base": 0.5, "solar": -5.0, "car": 0.0, "battery": -5.0}


class Home:
    def __init__(self, **options):
        self.now_s = 0.0
        self.ports = {name: parse_device(name, table, "test").port for name, table in TABLES.items()}
        clocks = {"now": lambda: self.now_s, "wall": lambda: self.now_s}
        self.household = Household(
            self.ports, 300, since_gate_s=lambda _: self.now_s % 300, **clocks, **options
        )
        self.report("base", power_kw=0.5)
        self.report("solar", power_kw=-5, available_kw=5)
        self.report("car", **PLUGGED_IN)
        self.report("battery", power_kw=0, soc_percent=80)

    def report(self, device, **readings):
        for name, value in readings.items():
            self.ports[device].report(name, value)

    def hold_after_much_has_changed(self):
        self.now_s += 60
        self.report("base", power_kw=3)
        self.report("solar", power_kw=-2, available_kw=2)
        self.report("car", leaves_in_h=0.1)
        self.report("battery", soc_percent=21)
        self.household.bids(0, AGENT)
        held = fresh(**SCHEDULED_KW)
        self.household.act(replace(held, hash=None, stale_for=held.stale_for + 1))

    def follow(self, **powers_kw):
        self.household.act(fresh(**SCHEDULED_KW | powers_kw))
        return {name: port.command and port.command[:2] for name, port in self.ports.items()}


def test_a_late_record_is_followed_as_if_it_had_been_on_time():
    home = Home()
    home.household.bids(0, AGENT)
    at_the_gate = {name: device.bid for name, device in home.household.status().devices.items()}
    home.hold_after_much_has_changed()
    assert home.ports["car"].command.setpoint_kw > 0
    assert home.follow() == {name: (power_kw, False) for name, power_kw in SCHEDULED_KW.items()}
    status = home.household.status()
    assert status.stale_for == 0 and sum(segment[1] for segment in status.devices["solar"].bid) == -5
    assert {name: device.bid for name, device in status.devices.items()} == at_the_gate


def test_after_a_restart_the_gates_bid_is_gone_so_what_is_cut_is_stale():
    home = Home()
    home.hold_after_much_has_changed()
    told = home.follow()
    assert (told["base"], told["solar"]) == ((0.5, False), (-5, False))
    assert told["battery"][0] > -2 and told["battery"][1] and told["car"][0] > 0 and told["car"][1]
    assert home.household.status().stale_for == 1


@pytest.mark.parametrize("is_back", [False, True])
def test_a_device_that_failed_meanwhile_gets_nothing_until_it_has_bid_again(is_back):
    home = Home()
    home.household.bids(0, AGENT)
    home.ports["car"].fault = "broken"
    home.hold_after_much_has_changed()
    home.ports["car"].fault = None if is_back else "broken"
    told = home.follow()
    assert (told["car"], told["solar"], told["battery"]) == (None, (-5, False), (-5, False))


def test_a_bid_does_not_come_back_once_its_period_is_over():
    home = Home()
    home.household.bids(0, AGENT)
    home.now_s = 300
    home.hold_after_much_has_changed()
    setpoint_kw, is_stale = home.follow()["battery"]
    assert setpoint_kw > -2 and is_stale
