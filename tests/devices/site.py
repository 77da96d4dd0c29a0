"""A small real market with one `hushgrid home`, reached only by commands, files and sockets."""

import contextlib
import datetime
import subprocess
import sys
import time
from pathlib import Path

import httpx
import pytest
import tomlkit

from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.authority.enrolled import give_standing_bids, hushgrid
from tests.devices.support import mosquitto
from tests.support import PATIENCE_S, free_port

CHEAP, DEAR, NEGATIVE = 5, 600, -200
"""At the first outlook, everything charges at the first price, and waits at the second."""
PASSWORD = "sixteen-or-more-letters"
TOPIC = "hushgrid/home"
PERIOD_S = 2
_OTHERS_KW = 10


def car(phases: int = 1, hours: float = 20, energy_kwh: float = 10) -> str:
    """The table of a 16 A charger."""
    departure = datetime.datetime.now() + datetime.timedelta(hours=hours)
    ocpp = f'id = "garage", password = "{PASSWORD}", energy_kwh = {energy_kwh}, departure = {departure:%T}'
    return f"[devices.car]\nmax_amps = 16\nphases = {phases}\nocpp = {{ {ocpp} }}\n"


def sunspec(name: str, settings: str, device) -> str:
    return f'[devices.{name}]\n{settings}\nsunspec = {{ host = "127.0.0.1", port = {device.port} }}\n'


class Site(contextlib.ExitStack):
    """Five other homes draw 2 kW each, and the grid connection sets the price."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self._nodes = folder, folder / "grid/nodes"
        self.mqtt_port, self.ocpp_port = free_port(), free_port()
        self.enter_context(mosquitto(folder, self.mqtt_port))
        self.mqtt = self.enter_context(MqttPeer(self.mqtt_port, {f"{TOPIC}/base/power_kw": 0.5}))
        self.readings = self.mqtt.readings

    def start(self, price: float, devices: str, base: str = "", top: str = "") -> None:
        """`base` and `top` are more keys for the meter's table and for the top of the home's file."""
        self._enrol(price)
        file = self.folder / "home.toml"
        file.write_text(
            f'host = "grid/nodes/host-1/node.toml"\n{top}\nmqtt.port = {self.mqtt_port}\n'
            f"ocpp.port = {self.ocpp_port}\n[devices.base]\n{base}\n{devices}"
        )
        for role in "auditor", "coordinator", "host":
            self._run(role, self._nodes / f"{role}-0/node.toml")
        self._run("home", file)

    def set_price(self, price: float) -> None:
        body = {
            "first_interval": self._record()["interval"] + 1,
            "step_s": 3600,
            "prices": [price],
            "per": "MWh",
        }
        for _ in range(5):
            answer = self._api.post("/api/prices", json=body)
            if "closed as these prices were stored" not in answer.text:
                break
        answer.raise_for_status()

    def told_kw(self, device: str) -> float:
        return self.mqtt.last_json(f"{TOPIC}/{device}/setpoint").get("setpoint_kw") or 0.0

    def status(self) -> str:
        return hushgrid("home", self.folder / "home.toml", "--status")[1].partition("Left the house")[0]

    def log(self) -> str:
        return (self.folder / "home.log").read_text()

    def expect(self, true_kw, intervals: int = 4) -> None:
        """The ledger must come to count what the home really draws, in that many records running."""
        give_up_at, agreed, seen = time.monotonic() + PATIENCE_S, set(), None
        while len(agreed) < intervals:
            if time.monotonic() > give_up_at:
                pytest.fail(f"the ledger and the home have {seen} kW\n{self.status()}")
            record = self._record()
            if record.get("status") == "fresh" and record["homes"] == 6:
                seen = record["homes_kw"] - _OTHERS_KW, true_kw() if callable(true_kw) else true_kw
                agreed = agreed | {record["interval"]} if abs(seen[0] - seen[1]) < 0.1 else set()
            time.sleep(0.2)

    def _record(self) -> dict:
        with contextlib.suppress(httpx.TransportError):
            if (reply := self._api.get("/api/schedule")).status_code == 200:
                return reply.json() or {}
        return {}

    def _enrol(self, price: float) -> None:
        grid, console = self.folder / "grid", f"127.0.0.1:{free_port()}"
        servers = f"--coordinator 127.0.0.1:{free_port()} --auditor 127.0.0.1:{free_port()}"
        commands = [
            f"init {grid} --direct --min-homes 5 --rating-kw 100 "
            f"--period-s {PERIOD_S} --wholesale-price={price} {servers}"
        ]
        commands += [f"enroll {grid} host --address 127.0.0.1:{free_port()} --homes {n}" for n in (5, 1)]
        for command in commands:
            code, printed = hushgrid(*command.split())
            assert code == 0, printed
        give_standing_bids(self._nodes / "host-0", (f"{n},base,2,2,0,0" for n in range(5)))
        config = self._nodes / "coordinator-0/node.toml"
        config.write_text(
            tomlkit.dumps(tomlkit.parse(config.read_text()).unwrap() | {"http": {"listen": console}})
        )
        token = hushgrid("token", config, "tester", "--role", "operator")[1].split()[0]
        headers = {"Authorization": f"Bearer {token}"}
        client = httpx.Client(
            base_url=f"http://{console}", headers=headers, trust_env=False, timeout=PATIENCE_S
        )
        self._api = self.enter_context(client)

    def _run(self, role: str, config: Path) -> None:
        log = self.enter_context((self.folder / f"{role}.log").open("w"))
        program = Path(sys.executable).with_name("hushgrid")
        process = self.enter_context(subprocess.Popen([program, role, config], stdout=log, stderr=log))
        self.callback(process.kill)
