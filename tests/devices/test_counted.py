"""The standing check of each adapter: the ledger counts what the home really draws, though devices misbehave.

Where a quirk is from a bug report, its test names that. `test_measured_bids` has more, in simulated time.
"""

import math

import pytest

from hushgrid_testbed.sunspec import SimulatedBattery, SimulatedInverter
from hushgrid_testbed.wallbox import Wallbox
from tests.devices.homes import FUSE
from tests.devices.site import CHEAP, DEAR, NEGATIVE, PASSWORD, TOPIC, Site, car, sunspec
from tests.support import eventually

pytestmark = pytest.mark.processes(minutes=3)

DOES_NOT_FOLLOW = "PROBLEM: does not follow its setpoint"


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as site:
        yield site


class Charger(Wallbox):
    """Of 16 A. Its car uses so many phases, and it never goes below `least_amps`."""

    DEFAULT_AMPS = 16.0

    def __init__(self, site, phases=1, least_amps=0):
        super().__init__(site.ocpp_port, "garage", PASSWORD)
        self.phases, self.least_amps = phases, least_amps
        site.enter_context(self)

    def amps(self, wall_s=None):
        return self.phases * max(self.least_amps, super().amps(wall_s))

    def kw(self):
        return 0.23 * self.amps()


def test_mqtt_with_odd_messages_and_a_battery_that_takes_half(site):
    """A bare nan (arendst/Tasmota#4147), a key with dots (arachnetech/homebridge-mqttthing#616), and a meter
    that shows -2 W at rest (home-assistant/core#80724)."""
    site.readings |= {
        "meter": '{"DHT11":{"Temperature":nan},"1.8.0":"512000","16.7.0":"910"}',
        "pump/power": lambda: 1000 * site.told_kw("heat_pump") or -2,
        f"{TOPIC}/heat_pump/indoor_c": 20,
        f"{TOPIC}/heat_pump/outdoor_c": 3,
        f"{TOPIC}/battery/power_kw": lambda: site.told_kw("battery") / 2,
        f"{TOPIC}/battery/soc_percent": 50,
    }
    pump = '[devices.heat_pump]\nmax_kw = 3\ntopics.power_kw = { topic = "pump/power", unit = "W" }\n'
    meter = 'includes = []\ntopics.power_kw = { topic = "meter", path = "16.7.0", unit = "W" }'
    site.start(CHEAP, f"{pump}[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5", meter)
    site.expect(0.91 + 3 + 2.5)
    assert (site.told_kw("heat_pump"), site.told_kw("battery")) == pytest.approx((3, 5))
    assert site.status().count("PROBLEM") == 1 and DOES_NOT_FOLLOW in site.status()


def test_sg_ready_with_a_pump_that_draws_less_than_its_rating(site):
    def pump_kw():
        return 1.8 * (site.mqtt.last("two") == b"on")

    readings = {"power_kw": pump_kw, "indoor_c": 20, "outdoor_c": 3}
    site.readings |= {f"{TOPIC}/heat_pump/{name}": value for name, value in readings.items()}
    site.start(CHEAP, '[devices.heat_pump]\nmax_kw = 3\nsg_ready.relays = ["one", "two"]', "includes = []")
    site.expect(0.5 + 1.8)
    assert pump_kw() == 1.8 and DOES_NOT_FOLLOW in site.status()


def test_ocpp_with_a_car_on_one_phase_of_three_that_is_behind_the_houses_meter(site):
    """evcc-io/evcc#29147 and springfall2008/batpred#1359. The file says nothing of its one phase."""
    charger = Charger(site)
    site.readings[f"{TOPIC}/base/power_kw"] = lambda: 0.5 + charger.kw()
    site.start(CHEAP, car(phases=3), 'includes = ["car"]', FUSE)
    site.expect(0.5 + 3.68)
    assert charger.kw() == pytest.approx(3.68) and DOES_NOT_FOLLOW in site.status()
    site.set_price(DEAR)
    site.expect(0.5)
    assert charger.kw() == 0


def test_ocpp_with_a_charger_that_does_not_stop(site):
    """ConnectorIO/connectorio-addons#160."""
    charger = Charger(site, least_amps=6)
    site.start(DEAR, car(), "includes = []", FUSE)
    eventually(lambda: charger.profile)
    site.expect(0.5 + 1.38)
    assert DOES_NOT_FOLLOW in site.status()


def test_ocpp_with_a_late_car_behind_a_meter_and_a_fuse(site):
    """It must not stop in every other interval (davidusb-geek/emhass#596), nor pass the fuse."""
    charger, house_kw, lowest_kw = Charger(site, phases=3), 0.5, math.inf
    site.readings[f"{TOPIC}/base/power_kw"] = lambda: house_kw + charger.kw()

    def true_kw():
        nonlocal lowest_kw
        lowest_kw = min(lowest_kw, charger.kw())
        return house_kw + charger.kw()

    site.start(DEAR, car(3, hours=2, energy_kwh=20), 'includes = ["car"]', f"{FUSE}\nmain_fuse_kw = 14")
    eventually(lambda: charger.profile)
    site.expect(true_kw, intervals=8)
    assert lowest_kw == pytest.approx(11.04) and "late" not in site.status()
    for house_kw, car_kw in (9, 4.968), (12, 0):
        eventually(lambda car_kw=car_kw: charger.kw() == pytest.approx(car_kw))
        site.expect(house_kw + car_kw)
        assert "NOTE: as things stand it will be late" in site.status() and "it will be late" in site.log()


class WeakBattery(SimulatedBattery):
    def _put_output(self, output_kw):
        super()._put_output(max(output_kw, -0.5))


def test_sunspec_with_a_battery_that_takes_only_500_w(site):
    """redpomodoro/fronius_modbus#87."""
    battery = site.enter_context(WeakBattery(series=100))
    site.start(CHEAP, sunspec("battery", "capacity_kwh = 10\nmax_kw = 5", battery), "includes = []")
    site.expect(0.5 + 0.5)
    assert battery.setpoint_kw >= 0.5 and DOES_NOT_FOLLOW in site.status()


def test_sunspec_with_panels_that_are_held_at_zero_while_their_sun_changes(site):
    panels = site.enter_context(SimulatedInverter(sun_kw=5))
    site.start(NEGATIVE, sunspec("solar", "peak_kw = 6", panels), "includes = []")
    site.expect(0.5)
    eventually(lambda: panels.setpoint_kw == 0 and "falling to -5.00 kW" in site.status())
    panels.sun_kw = 2
    eventually(lambda: "falling to -2.00 kW" in site.status())
    site.set_price(CHEAP)
    site.expect(0.5 - 2)
    assert panels.setpoint_kw is None and "PROBLEM" not in site.status()
