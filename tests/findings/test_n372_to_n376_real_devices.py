"""A car that came back (N372), solar's room (N373), a lone generator's envelope (N374).

Also a car's share of the time (N375), and relays that opened by themselves (N376).
"""

import asyncio
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.adapters import mqtt
from hushgrid.devices.adapters.port import Command
from hushgrid.devices.adapters.settings import MqttConfig
from hushgrid.devices.adapters.time_share import TimeShare
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.sunspec import SimulatedInverter
from tests.devices.chargers import Garage
from tests.devices.homes import AGENT, Agent, fresh
from tests.devices.test_adapters import command
from tests.devices.test_sg_ready import pump
from tests.devices.test_sunspec import connected, hurry, reads  # noqa: F401
from tests.support import eventually


@pytest.fixture
def garage(monkeypatch):
    return Garage(monkeypatch)


def test_a_charger_that_keeps_its_transaction_may_say_that_the_car_has_left(garage):
    garage.charge(5)
    garage.say("SuspendedEV", info="EV side disconnected")
    assert garage.needed_kwh == 0
    garage.say("SuspendedEVSE", after_s=10)
    assert garage.needed_kwh == 20


@pytest.mark.parametrize("back_as", ["SuspendedEVSE", "Charging"])
@pytest.mark.parametrize(
    ("had_kwh", "leaves_after_h", "away_s", "needed_kwh"),
    [(20, 10, 10, 20), (20, 1, 1800, 20), (5, 10, 36_000, 20), (20, 1, 10, 0), (5, 1, 1800, 15)],
    ids=["after its departure", "an errand", "was short", "only slow to stop", "only paused"],
)
def test_if_it_does_not_a_car_that_stirs_may_be_another(
    garage, back_as, had_kwh, leaves_after_h, away_s, needed_kwh
):
    garage.charge(had_kwh)
    garage.say("SuspendedEV", after_s=3600 * leaves_after_h)
    garage.say("SuspendedEV", after_s=away_s)
    garage.say(back_as)
    garage.session.read_register(50 + had_kwh)
    garage.say(back_as)
    assert garage.needed_kwh == needed_kwh


def test_an_inverter_gives_up_the_room_that_a_battery_takes_back():
    with SimulatedInverter(sun_kw=0.8) as inverter, connected(inverter.port) as device:
        reads(device, "available_kw", 0.8)
        device.port.spare_kw, device.port.command = 3.2, command(-0.8)
        eventually(lambda: inverter.setpoint_kw == pytest.approx(-4, abs=0.02))
        device.port.spare_kw = 0.2
        eventually(lambda: inverter.setpoint_kw == pytest.approx(-1, abs=0.02))


UNIT = "[devices.generator]\nmax_kw = 80\nramp_kw_per_min = 150\nbands = [{ up_to_kw = 80, price = 30 }]\n"
EXPORT_20_KW = NO_TERMS.with_envelopes(np.array([20.0]), np.array([20.0]))


def test_a_home_with_only_a_generator_keeps_its_envelope_when_a_shortage_outlasts_its_hold(tmp_path):
    agent = Agent(tmp_path, UNIT.replace("150", "3"), EXPORT_20_KW)
    held, power_kw = fresh(generator=-20), -10.0
    expired = replace(held, stale_for=held.stale_for + 13, expired=~held.expired, imbalance_kw=900.0)
    for interval in range(10):
        agent.report("generator", power_kw=power_kw)
        agent.home.bids(interval, AGENT)
        agent.home.act(replace(expired, interval=interval))
        if told := agent.ports["generator"].command:
            power_kw = told.setpoint_kw
    assert power_kw == pytest.approx(-20)


def test_and_when_it_takes_up_a_setpoint(tmp_path):
    agent = Agent(tmp_path, UNIT, EXPORT_20_KW)
    agent.home.resume_saved(fresh(generator=-50))
    agent.report("generator", power_kw=-20)
    assert agent.ports["generator"].command[:2] == (pytest.approx(-20), True)


@pytest.mark.parametrize(
    ("shares", "reconnects_at", "on_s"),
    [
        ({0: 0.5}, None, 150),
        ({0: 0.5, 160: 0.501}, None, 150),
        ({0: 0.5, 100: 0.25}, None, 100),
        ({0: 0.25, 100: 0.5}, None, 125),
        ({0: 0.0, 100: 0.5}, None, 100),
        ({0: 1.0, 100: 0.5}, None, 200),
        ({0: 0.5, 200: 0.5}, 210, 150),
    ],
)
def test_a_car_below_its_least_current_has_its_share_of_an_interval_once(garage, shares, reconnects_at, on_s):
    assert garage.seconds_on(shares, reconnects_at=reconnects_at) == pytest.approx(on_s, abs=1)
    assert garage.seconds_on({0: 0.2}) == pytest.approx(60, abs=1)


def test_also_if_the_hold_and_the_record_go_by_clocks_that_differ():
    time_share = TimeShare()
    assert time_share.follow(0.5, now_s=0, left_s=300) == 150
    assert time_share.follow(0.5, now_s=160, left_s=137) == 0


@pytest.mark.parametrize(("outage_s", "stays_on"), [(15, True), (35, False), (700, True)])
def test_a_pump_whose_relays_opened_for_want_of_a_broker_has_its_rest(monkeypatch, outage_s, stays_on):
    clock = mock.Mock()
    monkeypatch.setattr(mqtt, "time", clock)
    monkeypatch.setattr(mqtt, "uptime", clock.monotonic)
    device, client = pump(), mock.AsyncMock()
    bridge = mqtt.Bridge(MqttConfig(), [device], bytes)

    def is_on_at(now_s):
        clock.monotonic.return_value = clock.time.return_value = now_s
        device.port.command = Command(3, False, now_s + 300, now_s + 320)
        asyncio.run(bridge._switch(client, switched := {}))
        return switched["two"] == "on"

    assert is_on_at(0) and is_on_at(10)
    assert is_on_at(10 + outage_s) == stays_on
    if not stays_on:
        assert [is_on_at(now_s) for now_s in range(50, 660, 10)] == [False] * 59 + [True] * 2
