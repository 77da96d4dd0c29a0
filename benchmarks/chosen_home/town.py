"""A small deployment: a crowd on a few hosts, and the victim, whose readings come from a real MQTT broker."""

import contextlib
import json
import os
import secrets
import subprocess
import sys
from pathlib import Path

import numpy as np

from hushgrid.devices.models.base_load import BaseLoad
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Outlook, Segment, to_bids
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid_testbed.cluster import tether
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.devices.support import mosquitto

LIMITS = -1000.0, 17500.0
GENERATOR, VICTIM_AGENT = 120, 121
"""The agents before them are the crowd."""
VICTIM, OPERATOR, AUDITOR = Peer("host", 0), Peer("coordinator", 0), Peer("auditor", 0)

_ROOT = Path(__file__).parents[2]
_INTERVAL_H = 1 / 12
_HOME = """host = "node.toml"
mqtt = {{ port = {port} }}
main_fuse = {{ amps = 200, phases = 3 }}
devices.base = {{ includes = [] }}
devices.battery = {{ capacity_kwh = 13.5, max_kw = 5 }}
devices.heat_pump = {{ max_kw = 3 }}
devices.car = {{}}
"""
_READINGS = {
    "base/power_kw": 0.6,
    "battery/power_kw": 0,
    "battery/soc_percent": 30,
    "heat_pump/power_kw": 0,
    "heat_pump/indoor_c": 19.5,
    "heat_pump/outdoor_c": 5,
    "car/power_kw": 0,
    "car/needed_kwh": 20,
    "car/leaves_in_h": 4,
}


class Crowd:
    """Equipment: homes with the victim's devices, each in a state of its own that never changes."""

    def __init__(self, config: HostConfig) -> None:
        self._folder, self._seed = config.keys, config.number

    def take_outlook(self, signed, _terms) -> None:
        self._outlook = Outlook(_INTERVAL_H, signed.usual_price, signed.spread)

    def bids(self, interval: int, agents: Index) -> Bids:
        homes, random = agents[agents != GENERATOR], np.random.default_rng(self._seed)
        soc, room, needed = random.uniform((20, 19, 0), (100, 22, 27), (len(homes), 3)).T
        devices = {
            "base": (BaseLoad(), {"power_kw": 3.0}),
            "battery": (Battery(13.5, 5), {"soc_percent": soc}),
            "heat_pump": (HeatPump(3), {"indoor_c": room, "outdoor_c": 5}),
            "car": (Car(), {"needed_kwh": needed, "leaves_in_h": 4}),
        }
        rows = [(name, homes, model.bid(state, self._outlook)) for name, (model, state) in devices.items()]
        bids = to_bids([*rows, ("unit", agents[agents == GENERATOR], [Segment(0, -4000, 50, 70)])])
        replace_file(self._folder / "bids", bids.to_bytes(), durable=False)
        replace_file(self._folder / "outlook", json.dumps(self._outlook).encode(), durable=False)
        replace_file(self._folder / "interval", str(interval).encode(), durable=False)
        return bids

    def act(self, setpoints: Setpoints) -> None:
        pass


class Town(contextlib.ExitStack):
    """Gates are back to back. Nothing runs until it is started, and all that was is killed at the end."""

    def __init__(self, folder: Path, crowd_hosts: int, silence_s: float = 5.0) -> None:
        """`silence_s` scales every wait for a home that sits out."""
        super().__init__()
        self._folder, self._silence_s = folder, silence_s
        self.crowd = [Peer("host", 1 + number) for number in range(crowd_hosts)]
        ports = self.enter_context(contextlib.closing(Ports()))
        provision(folder, _fleet(crowd_hosts), [(f"127.0.0.1:{ports.reserve()}", c) for c in self._configs()])
        port = ports.reserve()
        self.path(VICTIM, "home.toml").write_text(_HOME.format(port=port))
        self.enter_context(mosquitto(folder, port))
        self._devices = self.enter_context(MqttPeer(port))
        self.report(_READINGS)

    def path(self, node: Peer, name: str) -> Path:
        return self._folder / peer_name(node) / name

    def report(self, readings: dict[str, float]) -> None:
        self._devices.readings |= {f"hushgrid/home/{name}": value for name, value in readings.items()}

    def start(self, node: Peer, *arguments: object) -> None:
        """The product's own program, unless Python is given other arguments."""
        if node == VICTIM:
            usual = "-m", "hushgrid.cli", "home", self.path(node, "home.toml")
        else:
            usual = "-m", "hushgrid.cli", node.role, self.path(node, "node.toml")
        command = [sys.executable, *map(str, arguments or usual)]
        tethered = [sys.executable, "-I", "-S", tether.__file__, str(os.getpid()), *command]
        log = self.enter_context(self.path(node, "log").open("ab"))
        self.callback(self.enter_context(subprocess.Popen(tethered, cwd=_ROOT, stdout=log, stderr=log)).kill)

    def status(self) -> dict:
        """What the victim's owner sees."""
        path = self.path(VICTIM, "data/home.json")
        return json.loads(path.read_text()) if path.exists() else {"household": {"devices": {}}}

    def victims_bid(self) -> Bids | None:
        """Once all of its devices have been heard."""
        devices = self.status()["household"]["devices"]
        if not devices or any(device["problem"] or not device["bid"] for device in devices.values()):
            return None
        agent = np.array([VICTIM_AGENT], np.int32)
        return to_bids((name, agent, device["bid"]) for name, device in devices.items())

    def shares_the_crowds_outlook(self) -> bool:
        """Judged by the bid of the victim's battery."""
        outlook = Outlook(*json.loads(self.path(self.crowd[0], "outlook").read_text()))
        bid = Battery(13.5, 5).bid({"soc_percent": _READINGS["battery/soc_percent"]}, outlook)
        return np.allclose(bid, self.status()["household"]["devices"]["battery"]["bid"])

    def _configs(self) -> list:
        timetable = Timetable(period_s=None)
        hosted = {"equipment": f"{__name__}:{Crowd.__name__}", "uses_outlook": True}
        ledger, audit_log = (LedgerConfig(path=Path("data", name)) for name in ("ledger.db", "log.db"))
        wait_s = self._silence_s / 5
        tuning = Tuning(silence_s=self._silence_s, start_s=10.0, delivery_s=wait_s, rejoin_s=wait_s)
        return [
            HostConfig(number=VICTIM.number, timetable=timetable),
            *(HostConfig(number=host.number, timetable=timetable, **hosted) for host in self.crowd),
            AuditorConfig(number=0, timetable=timetable, log=audit_log),
            CoordinatorConfig(number=0, timetable=timetable, ledger=ledger, tuning=tuning),
        ]


def _fleet(crowd_hosts: int) -> Fleet:
    agent = np.arange(VICTIM_AGENT + 1, dtype=np.int32)
    return Fleet(
        version=1,
        seed=secrets.token_bytes(32),
        price_floor=LIMITS[0],
        price_cap=LIMITS[1],
        min_homes=100,
        hosts=1 + crowd_hosts,
        host=np.where(agent == VICTIM_AGENT, VICTIM.number, 1 + agent % crowd_hosts).astype(np.int32),
        generator=agent == GENERATOR,
        active=np.ones(len(agent), np.bool_),
        cohort=np.zeros(len(agent), np.int32),
        rating_kw=np.where(agent == GENERATOR, 4000.0, 100.0),
    )
