"""Panels that are steered over MQTT take their setpoint as a ceiling, so it must rise with their sun."""

import math

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.market.reliefs import Relief
from hushgrid.market.relieving import relieved
from hushgrid.market.terms import NO_TERMS
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.adapters import command, running
from tests.devices.homes import LIMITS, envelope
from tests.devices.simulated_home import CHEAP, NEGATIVE, Device, SimulatedHome
from tests.devices.support import mosquitto
from tests.support import eventually, free_port


class Panels(Device):
    def step(self, port, left_s):
        told, _ = port.ceiling_and_left_s()
        self.power_kw = max(-self.readings["available_kw"], told.setpoint_kw if told else -math.inf)


@pytest.mark.parametrize(
    ("price", "terms", "fuse_kw", "given_kw"),
    [
        (CHEAP, NO_TERMS, math.inf, 5.5),
        (CHEAP, NO_TERMS, 9.2, 5.5),
        (CHEAP, NO_TERMS, 3.0, 3.5),
        (CHEAP, envelope(4.0), 9.2, 4),
        (NEGATIVE, NO_TERMS, 9.2, 0),
    ],
)
def test_they_give_more_sun_than_the_gate_saw_as_far_as_price_and_limits_let_them(
    price, terms, fuse_kw, given_kw
):
    panels = Panels({"kind": "solar", "peak_kw": 6}, {"available_kw": 1.0})
    home = SimulatedHome(0.5, fuse_kw, terms, includes=[], solar=panels)
    (interval,) = home.run(price, at={20: lambda: panels.readings.update(available_kw=5.5)})
    assert interval.devices_kw[21:] == pytest.approx([-given_kw] * 39)
    home.run(price, 3)
    assert "does not follow" not in home.shown("solar")


@pytest.mark.parametrize(("bid_at", "given_kw"), [(NEGATIVE, 0), (CHEAP, 5.5)])
def test_under_a_relief_they_rise_only_if_the_record_counts_on_all_their_sun(bid_at, given_kw):
    panels = Panels({"kind": "solar", "peak_kw": 6}, {"available_kw": 1.0})
    home = SimulatedHome(includes=[], solar=panels)
    home.household.is_bid_fixed = True
    home.rewrite = lambda bids: relieved(
        bids, bids.agent == 0, Relief(1, 1, 0, 1, 1.0, 400.0), bid_at, None, LIMITS
    )
    (interval,) = home.run(CHEAP, at={20: lambda: panels.readings.update(available_kw=5.5)})
    assert interval.devices_kw[21:] == pytest.approx([-given_kw] * 39)


def test_they_rise_no_further_than_their_homes_rating():
    panels = Panels({"kind": "solar", "peak_kw": 10}, {"available_kw": 10.0})
    home = SimulatedHome(includes=[], solar=panels)
    home.household._rating_of = np.full(1, 6.0).take
    assert all(interval.error_kw < 0.01 and interval.house_kw[-1] == -6 for interval in home.run(CHEAP, 2))


def test_with_no_word_of_their_sun_they_stay_within_the_envelope():
    panels = Panels({"kind": "solar", "peak_kw": 10}, {"available_kw": 9.0})
    home = SimulatedHome(terms=envelope(4.0), includes=[], solar=panels)
    home.run(CHEAP)
    report = home.ports["solar"].report
    home.ports["solar"].report = lambda name, value: name == "available_kw" or report(name, value)
    assert min(kw for interval in home.run(CHEAP, 13) for kw in interval.devices_kw) == pytest.approx(-4)


@pytest.mark.processes
def test_the_broker_hears_of_each_rise_and_of_each_limit(tmp_path):
    device, port, topic = parse_device("solar", {"peak_kw": 6}, "test"), free_port(), "hushgrid/home/solar"
    with mosquitto(tmp_path, port), MqttPeer(port) as peer, running(device, port):
        device.port.command = command(-1)
        for sun_kw, spare_kw, told_kw in (1, math.inf, -1), (5.5, math.inf, -5.5), (5.5, 2, -3):
            peer.readings[f"{topic}/available_kw"], device.port.spare_kw = sun_kw, spare_kw
            eventually(lambda kw=told_kw: peer.last_json(f"{topic}/setpoint").get("setpoint_kw") == kw)
