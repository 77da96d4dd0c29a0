"""A small real deployment around one home, with a car, a battery and a page. It has a fee on imports."""

import contextlib
import datetime
import shutil
import tempfile
import time
from pathlib import Path
from unittest import mock

import httpx

from hushgrid.market.outlook import HOUR
from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.wallbox import Wallbox
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.console.support import answers, bearer
from tests.devices.support import listening, mosquitto
from tests.pages.cooperative import change_config
from tests.services.page.support import PASSWORD
from tests.support import PATIENCE_S, eventually, free_port

HOME = "host-2"
METER = "hushgrid/home/base/power_kw"
_BATTERY = "hushgrid/home/battery"
_OPTIONS = "--period-s 3 --currency eur --limit-kw 1000 --export-limit-kw 1000 --wholesale-price 150"


class OneHome:
    """The departure in its file passes soon after the start."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        ports = {name: free_port() for name in ("mqtt", "ocpp", "page", "console")}
        self.url, self._page_port = f"http://127.0.0.1:{ports['page']}", ports["page"]
        self.market = market = stack.enter_context(
            Enrolled(folder, 2, *_OPTIONS.split(), broker=True, island=False)
        )
        market.enroll("host --homes 1")
        market.enroll("programme --premium 400 --events-a-month 9")
        self.timetable = market.config(COORDINATOR).timetable
        # Terms that are signed after the first gate would wait for midnight.
        with mock.patch("time.time", return_value=self.timetable.first_gate_at - 1):
            market.enroll("terms --fee 150 --trust-clock")
        market.copy("directory.signed", COORDINATOR)
        config, console = market.machine(COORDINATOR) / "node.toml", f"127.0.0.1:{ports['console']}"
        change_config(config, http={"listen": console})
        token = hushgrid("token", config, "ana", "--role", "operator")[1].split()[0]
        self._console = stack.enter_context(
            httpx.Client(base_url=f"http://{console}/api", headers=bearer(token), timeout=PATIENCE_S)
        )
        market.start()
        self.folder = shutil.copytree(market.grid / "nodes" / HOME, market.machine(HOME))
        change_config(self.folder / "node.toml", expire_after=1000)  # so that no outage lets its devices go
        self.leaves_at = datetime.datetime.now().replace(microsecond=0) + datetime.timedelta(seconds=30)
        self._describe(ports)
        stack.enter_context(mosquitto(folder, ports["mqtt"]))
        self.mqtt = stack.enter_context(MqttPeer(ports["mqtt"], {METER: 0.4, f"{_BATTERY}/soc_percent": 98}))
        self.mqtt.readings[f"{_BATTERY}/power_kw"] = lambda: self.battery_told_kw() or 0.0
        self.charger = Wallbox(ports["ocpp"], "garage", PASSWORD)
        self.charger.keeps_its_transaction = True
        stack.enter_context(self.charger)
        self.start()
        eventually(lambda: answers(f"http://{console}"))

    def start(self) -> None:
        self.market.run(HOME, "home", "home.toml")
        eventually(lambda: listening(self._page_port))

    def boot(self) -> None:
        """Starts the agent without the files that it kept in memory."""
        with mock.patch.dict("os.environ", RUNTIME_DIRECTORY=tempfile.mkdtemp(dir=self.market.grid.parent)):
            self.start()

    def battery_told_kw(self) -> float | None:
        return self.mqtt.last_json(f"{_BATTERY}/setpoint").get("setpoint_kw")

    def status(self) -> dict:
        return eventually(lambda: self.mqtt.last_json("hushgrid/home/status"))

    def call_an_event(self, in_hours: int) -> int:
        """Calls one of four hours, and returns its first interval."""

        def called() -> int | None:
            first = HOUR * ((self.timetable.interval_at(time.time()) + 3) // HOUR + in_hours)
            starts_at, ends_at = map(self.timetable.gate_at, (first, first + 4 * HOUR))
            event = {"starts_at": starts_at, "ends_at": ends_at, "cap_kw": 900, "guard_kw": 1000}
            reply = self._console.post("/events", json=event)
            assert reply.is_success or "a gate to come" in reply.text, reply.text
            return first if reply.is_success else None

        return eventually(called)

    def cancel_the_event(self, first: int) -> None:
        self._console.delete(f"/events/{first}").raise_for_status()

    def _describe(self, ports: dict[str, int]) -> None:
        charger = {"id": "garage", "password": PASSWORD, "energy_kwh": 20, "departure": self.leaves_at.time()}
        battery = {"capacity_kwh": 50, "max_kw": 10, "round_trip_percent": 100, "wear_price": 0}
        (file := self.folder / "home.toml").write_text('host = "node.toml"')
        change_config(
            file,
            main_fuse={"amps": 200, "phases": 3},
            mqtt={"host": "127.0.0.1", "port": ports["mqtt"]},
            ocpp={"host": "127.0.0.1", "port": ports["ocpp"]},
            page={"listen": f"127.0.0.1:{ports['page']}", "password": PASSWORD},
            devices={
                "base": {"includes": []},
                "car": {"ocpp": charger},
                "battery": battery,
                "heat_pump": {"max_kw": 3},
            },
        )
