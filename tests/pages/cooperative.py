"""A small real deployment with all three pages, and a home that has joined it by invitation.

Thirty homes draw 2 kW each. A generator offers 100 kW at up to 100 per MWh, and the grid sells at 355.
"""

import contextlib
import datetime
import functools
import json
import math
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import httpx
import tomli_w

from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.wallbox import Wallbox
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.authority.joining import Board
from tests.console.support import answers, bearer
from tests.devices.support import listening, mosquitto
from tests.pages.support import LAPTOP, Screen
from tests.support import PATIENCE_S, eventually, free_port

HOME, GENERATORS_HOST = "home", "host-0"
SERVERS = ("broker-0", AUDITOR, COORDINATOR)
PERIOD_S = 3
_NAMES = {"market": "Valley Energy", "generator-5": "Mill Lane hydro"}
_OPTIONS = f"--period-s {PERIOD_S} --currency eur --limit-kw 150 --export-limit-kw 0 --wholesale-price 355"
_TOPIC = "hushgrid/home"


def change_config(path: Path, **tables: object) -> None:
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | tables))


def start_with_a_console(market: Enrolled, **http: object) -> tuple[str, str]:
    """Starts a market that may have events. Returns its console's address, and an operator's token."""
    market.enroll("programme --premium 400 --events-a-month 9")
    for name in COORDINATOR, AUDITOR:
        market.copy("directory.signed", name)
    config, address = market.machine(COORDINATOR) / "node.toml", f"127.0.0.1:{free_port()}"
    change_config(config, http={"listen": address, **http})
    token = hushgrid("token", config, "ana", "--role", "operator")[1].split()[0]
    market.start()
    eventually(lambda: answers(f"http://{address}"))
    return f"http://{address}", token


def signed_in(browser, url: str, token: str) -> Screen:
    page = Screen(browser, url, LAPTOP)
    page.type("token", f"{token}\n")
    page.shows("header", "ana (operator)")
    return page


class Cooperative:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.market = market = stack.enter_context(
            Board(folder, 6, *_OPTIONS.split(), broker=True, island=False)
        )
        ports = {name: free_port() for name in ("console", "members", "page", "mqtt", "ocpp")}
        self.console_url, self.home_url = (f"http://127.0.0.1:{ports[name]}" for name in ("console", "page"))
        self._auditor_url, self._page_port = f"http://127.0.0.1:{ports['members']}", ports["page"]
        self.members_url = f"{self._auditor_url}/members"
        self._set_up_servers(ports)
        market.start()
        market.serve()
        self._join(ports)
        stack.enter_context(mosquitto(folder, ports["mqtt"]))
        self.mqtt = stack.enter_context(MqttPeer(ports["mqtt"]))
        self.mqtt.readings |= {
            f"{_TOPIC}/base/power_kw": 0.42,
            f"{_TOPIC}/battery/soc_percent": 55,
            f"{_TOPIC}/old_battery/soc_percent": 40,
            f"{_TOPIC}/water_heater/water_c": 55,
            f"{_TOPIC}/cooler/indoor_c": 27,
            f"{_TOPIC}/cooler/outdoor_c": 33,
        }
        for device in ("battery", "old_battery", "water_heater", "cooler"):
            self.mqtt.readings[f"{_TOPIC}/{device}/power_kw"] = functools.partial(self._told_kw, device)
        self.charger = stack.enter_context(Wallbox(ports["ocpp"], "garage", self.password))
        self.start_home()
        self.await_servers()
        closed = threading.Event()
        threading.Thread(target=self._post_readings, args=(closed,), daemon=True).start()
        stack.callback(closed.set)

    def start_home(self) -> None:
        self.market.run(HOME, "home", "home.toml")
        eventually(lambda: listening(self._page_port))

    def await_servers(self) -> None:
        eventually(lambda: answers(self.console_url) and answers(self._auditor_url))

    def call_an_event(self) -> None:
        """It is so far ahead that no device plans for it yet."""
        timetable = self.market.config(COORDINATOR).timetable
        first = (timetable.interval_at(time.time()) // 12 + 100) * 12
        times = {"starts_at": timetable.gate_at(first), "ends_at": timetable.gate_at(first + 36)}
        event = times | {"cap_kw": 50, "guard_kw": 150}
        reply = httpx.post(
            f"{self.console_url}/api/events", json=event, headers=bearer(self.token), timeout=PATIENCE_S
        )
        assert reply.is_success, reply.text

    def reasons_given(self) -> list[str]:
        """Returns all that the home has ever said of why it has no price."""
        return [json.loads(status)["reason"] or "" for status in self.mqtt.heard[f"{_TOPIC}/status"]]

    def _set_up_servers(self, ports: dict[str, int]) -> None:
        self.market.enroll("programme --premium 300 --events-a-month 4")
        for name in (COORDINATOR, AUDITOR):
            self.market.copy("directory.signed", name)
        console, auditor = (self.market.machine(name) / "node.toml" for name in (COORDINATOR, AUDITOR))
        change_config(console, http={"listen": f"127.0.0.1:{ports['console']}", "names": _NAMES})
        printed = hushgrid("token", console, "ana", "--role", "operator")[1]
        self.token = next(word for word in printed.split() if word.startswith("hg_"))
        http = {"listen": f"127.0.0.1:{ports['members']}", "names": _NAMES, "members_page": True}
        change_config(auditor, http=http, day_ahead="prices.csv")
        first_gate_at, rows = (
            self.market.config(AUDITOR).timetable.first_gate_at,
            ["starts_at,price (per MWh)"],
        )
        for hour in range(1000):  # each of 12 intervals
            starts_at = datetime.datetime.fromtimestamp(first_gate_at + 12 * PERIOD_S * hour, datetime.UTC)
            rows.append(f"{starts_at.isoformat()},{100 - 70 * math.sin(hour * math.pi / 12):.1f}")
        auditor.with_name("prices.csv").write_text("\n".join([*rows, ""]))

    def _join(self, ports: dict[str, int]) -> None:
        folder, page = self.market.machine(HOME), f"127.0.0.1:{ports['page']}"
        options = "--dir", folder, "--page", page, "--wait-s", PATIENCE_S
        code, printed = hushgrid("join", self.market.invite()[0], *options)
        assert code == 0, printed
        self.password = tomllib.loads((folder / "home.toml").read_text())["page"]["password"]
        departure = (
            (datetime.datetime.now() + datetime.timedelta(hours=20)).time().replace(second=0, microsecond=0)
        )
        charger = {"id": "garage", "password": self.password, "energy_kwh": 10, "departure": departure}
        devices = {
            "base": {"includes": []},
            "car": {"ocpp": charger},
            "battery": {"capacity_kwh": 13.5, "max_kw": 5},
            "old_battery": {
                "kind": "battery",
                "capacity_kwh": 5,
                "max_kw": 2,
                "modes": ["charge", "hold", "normal"],
            },
            "water_heater": {"max_kw": 3, "litres": 200},
            "cooler": {"kind": "heat_pump", "cooling": True, "max_kw": 2, "min_c": 23, "max_c": 26},
        }
        links = {name: {"port": ports[name]} for name in ("mqtt", "ocpp")}
        change_config(folder / "home.toml", main_fuse={"amps": 200, "phases": 3}, devices=devices, **links)

    def _told_kw(self, device: str) -> float:
        command = self.mqtt.last_json(f"{_TOPIC}/{device}/setpoint")
        return command["setpoint_kw"] if time.time() < command.get("valid_until", 0) else 0.0

    def _post_readings(self, closed: threading.Event) -> None:
        """The grid's meter reads just what was scheduled."""
        with httpx.Client(base_url=self.console_url, headers=bearer(self.token)) as client:
            while not closed.wait(PERIOD_S / 4):
                with contextlib.suppress(httpx.TransportError):
                    import_kw = client.get("/api/schedule?agents=false").json().get("import_kw")
                    client.post("/api/meter", json={"import_kw": import_kw or 0.0})


@contextlib.contextmanager
def running(folder: Path) -> Iterator[Cooperative]:
    with contextlib.ExitStack() as stack:
        yield Cooperative(folder, stack)
