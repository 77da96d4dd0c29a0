"""A real market, a real home, an OCPP charger and a browser."""

import contextlib
import datetime
import json
import shutil
import time
from pathlib import Path

import psutil
import pytest

from hushgrid.devices.household import GRACE_S
from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.wallbox import Wallbox
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.console.browser import open_browser
from tests.devices.support import listening, mosquitto
from tests.services.page.support import PASSWORD, Phone
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes

HOME = "host-6"
STATUS = "hushgrid/home/status"
FULL_KW = pytest.approx(32 * 0.23)
READINGS = {"evcc/site/homePower": 420, "evcc/site/battery/power": -1500, "evcc/site/battery/soc": 55}
CONFIG = """
host = "node.toml"
mqtt.port = {mqtt}
ocpp.port = {ocpp}
page = {{ listen = "127.0.0.1:{page}", password = "{password}" }}
main_fuse = {{ amps = 63, phases = 3 }}
devices.base = {{ preset = "evcc", includes = [] }}
devices.car.ocpp = {{ id = "garage", password = "{password}", energy_kwh = 10, departure = {departure:%T} }}
devices.battery = {{ capacity_kwh = 13.5, max_kw = 5, preset = "evcc" }}
"""


class Charger(Wallbox):
    """It remembers the first profile for full power."""

    first_charging: dict | None = None

    def __setattr__(self, name: str, value) -> None:
        if name == "profile" and value and self.first_charging is None:
            periods = value["charging_schedule"]["charging_schedule_period"]
            self.first_charging = value if float(periods[0]["limit"]) == 32 else None
        super().__setattr__(name, value)


class RealHome:
    """Its car has 20 hours to charge in, and so finds the price too high."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        options = "--period-s", 2, "--deadline-s", 1.8
        self.market = market = stack.enter_context(Enrolled(folder, 6, *options, broker=True))
        market.enroll("host --homes 1")
        market.copy("directory.signed", COORDINATOR)
        market.start()
        ports = {name: free_port() for name in ("mqtt", "ocpp", "page")}
        self.page_port = ports["page"]
        self.config = shutil.copytree(market.grid / "nodes" / HOME, market.machine(HOME)) / "home.toml"
        departure = datetime.datetime.now() + datetime.timedelta(hours=20)
        self.config.write_text(CONFIG.format(**ports, password=PASSWORD, departure=departure))
        stack.enter_context(mosquitto(folder, ports["mqtt"]))
        self.mqtt = stack.enter_context(MqttPeer(ports["mqtt"], READINGS))
        self.charger = stack.enter_context(Charger(ports["ocpp"], "garage", PASSWORD))
        self.timetable = market.config(HOME).timetable
        self.start()

    def start(self) -> None:
        self.market.run(HOME, "home", "home.toml")
        eventually(lambda: listening(self.page_port))

    def next_fresh(self) -> dict:
        """Its status in the first fresh interval whose gate has yet to close."""
        present = self.timetable.interval_at(time.time())

        def is_next(status: dict) -> bool:
            return (status["household"]["interval"] or 0) > present and not status["household"]["stale_for"]

        return eventually(
            lambda: next(filter(is_next, map(json.loads, self.mqtt.heard.get(STATUS, []))), None)
        )

    def await_reason(self, text: str) -> None:
        eventually(lambda: text in hushgrid("home", self.config, "--status")[1])


@pytest.fixture
def home(tmp_path):
    with contextlib.ExitStack() as stack:
        yield RealHome(tmp_path, stack)


def setpoint_kw(status: dict, device: str) -> float | None:
    return status["household"]["devices"][device]["setpoint_kw"]


def await_full_power(phone: Phone) -> None:
    for text in ('You chose "Charge now"', "Charging at 7.4 kW"):
        phone.await_text(text, "#device-car")


def test_charge_now_pressed_on_a_phone_reaches_the_charger_in_the_next_interval(home):
    with open_browser() as browser:
        phone = Phone(browser, home.page_port)
        phone.type("password", "not the password")
        phone.await_text("Wrong password")
        assert phone.fits()
        phone.type("password", PASSWORD)
        phone.await_text("Waiting to charge", "#device-car")
        phone.await_text("waiting for cheaper power", "#device-car")
        eventually(lambda: home.charger.limit_amps(time.time()) == 0)
        for text in (
            "Smart control is on",
            "Using 0.4 kW",
            "Charging at 1.5 kW",
            "55% full",
            "agrees with it",
        ):
            phone.await_text(text)
        assert phone.fits()

        home.charger.first_charging = None
        phone.press("Charge now")
        phone.await_text("Saved", "#device-car")
        status = home.next_fresh()
        assert setpoint_kw(status, "car") == FULL_KW
        profile = eventually(lambda: home.charger.first_charging)
        ends_at = datetime.datetime.fromisoformat(profile["valid_to"]).timestamp() - GRACE_S
        assert ends_at <= home.timetable.gate_at(status["household"]["interval"] + 1) + 0.5
        await_full_power(phone)
        assert phone.fits()

        phone.type("battery/reserve_percent", "60")
        phone.await_text("Saved", "#device-battery")
        process = psutil.Process(home.market._running[HOME].pid)
        assert process.memory_info().rss < 120e6
        assert [each["message"] for each in browser.get_log("browser") if "403" not in each["message"]] == []

        home.market.stop(HOME)
        phone.await_text("The home does not answer")
        home.start()
        phone.await_text("Sign in")
        phone.type("password", PASSWORD)
        await_full_power(phone)
        status = home.next_fresh()
        assert status["choices"]["battery/reserve_percent"] == 60 and status["costs"]["today"]["cost"] > 0
        assert sum(segment[1] for segment in status["household"]["devices"]["battery"]["bid"]) == 0

        home.mqtt.client.publish("hushgrid/home/pause/set", "ON")
        phone.await_text("You have paused it")
        eventually(lambda: home.charger.limit_amps(time.time()) is None)
        phone.press("Resume smart control")
        eventually(lambda: home.charger.limit_amps(time.time()) == 32)

        home.market.enroll(f"retire {HOME}")
        home.market.copy("directory.signed", COORDINATOR)
        phone.await_text("The cooperative has retired this home")


def test_a_home_says_why_it_is_not_taking_part(home):
    market = home.market
    eventually(lambda: home.next_fresh()["reason"] is None)
    market.stop(AUDITOR)
    home.await_reason("the board's auditor is down")
    market.enroll(f"revoke {HOME}")
    market.copy("directory.signed", COORDINATOR)
    home.await_reason("refuses this home's token")
    market.stop("broker-0")
    home.await_reason("cooperative can't be reached")
    market.start("broker-0")
    home.await_reason("refuses this home's token")
