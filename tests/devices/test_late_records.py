"""A home holds at the deadline, follows a record that comes later, and lets go when the interval ends."""

import time
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import GRACE_S, Household
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home.config import load_home
from hushgrid.services.home.home import _Home
from tests.devices.homes import AGENT, PLUGGED_IN, fresh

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


@pytest.mark.parametrize("record_hash", [None, "of a stale record"])
def test_a_command_that_is_renewed_at_the_deadline_lapses_just_after_its_interval(tmp_path, record_hash):
    gate_at = round(time.time()) - 242
    (tmp_path / "node.toml").write_text(f"number = 0\n[timetable]\nfirst_gate_at = {gate_at}\n")
    battery = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5"
    (tmp_path / "home.toml").write_text(f'host = "node.toml"\n[mqtt]\n{battery}\n')
    config = load_home(tmp_path / "home.toml")
    fleet = mock.Mock(limits=(-100, 1000), rating_of=np.full(1, 99.0).take, terms_at=lambda _: NO_TERMS)
    home = _Home(config, mock.Mock(now=time.monotonic, wall=time.time, **{"membership.fleet": fleet}), print)
    home.host = mock.Mock(**{"device.clock.own": time.time, "device.clock.latest_own": time.time})
    home.host.newest_record, home.host.lost_intervals = (None, None), 0
    port = config.devices[0].port
    port.report("power_kw", 0.0)
    port.report("soc_percent", 80.0)

    home.bids(0, AGENT)
    columns = np.array([-5.0]), AGENT + 1, AGENT > 0, np.ones(1)
    home.act(Setpoints(0, record_hash, 80.0, ("battery",), AGENT, AGENT, *columns))
    assert port.command[:2] == (-5, True)
    assert port.command.valid_until == pytest.approx(gate_at + 300 + GRACE_S, abs=2)
