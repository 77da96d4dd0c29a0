"""Simulated equipment for real `hushgrid home` agents, which follows its commands as docs/home.md says.

Stores of energy are tiny, so that they fill and empty within a few periods.
"""

import collections
import contextlib
import datetime
import json
import os
import queue
import subprocess
import time
from pathlib import Path

from clients import MQTT
from market import meter

now = time.time
TICK_S = 0.2
LAG_S = 1.5  # A limit may be passed by so long at full power: readings and commands take time.
PASSWORD = "sixteen or more characters"


FUSE = "main_fuse = { amps = 200, phases = 3 }\n"  # which a car requires, and no load here reaches


class House:
    """A meter. Subclasses add devices."""

    is_generator, devices = False, "[devices.base]\n"

    def __init__(self):
        self.spoiled = {}
        """For a topic: what to send in place of its reading, or None for nothing."""

    def install(self, rig, host):
        self.rig, self.host = rig, host
        self.write_config()

    def write_config(self):
        fuse = FUSE if "[devices.car]" in self.devices else ""
        (self.host.dir / "home.toml").write_text(
            f'host = "node.toml"\n{fuse}[mqtt]\nhost = "10.99.0.1"\nport = {MQTT}\n'
            f'home = "{self.host.name}"\n{self.devices}'
        )

    def heard(self, topic):
        return self.rig.clients.newest.get(f"hushgrid/{self.host.name}/{topic}")

    def command(self, device):
        """The setpoint, if home.md's three rules hold."""
        command = json.loads(self.heard(f"{device}/setpoint") or '{"setpoint_kw": null}')
        holds = self.heard("availability") == b"online" and now() < command.get("valid_until", 0)
        return command["setpoint_kw"] if holds else None

    def shown(self, device):
        return json.loads(self.heard("status"))["household"]["devices"][device]

    def send(self, topic, value, retain=False):
        self.rig.clients.mqtt.publish(f"hushgrid/{self.host.name}/{topic}", str(value), retain=retain)

    def keeps(self, holds, what):
        """home.md leaves a frozen agent's last command to the device's own protections."""
        if not any(
            self.host.i in f["stalled"] and now() < f["healed"] + LAG_S for f in self.rig.history["faults"]
        ):
            self.rig.expect("D29", holds, what)

    def step(self, hours):
        return {}

    def run(self):
        was = now()
        while not self.rig.clients.done:
            time.sleep(TICK_S)
            readings, was = self.step((now() - was) / 3600), now()
            if not self.is_generator:
                n = max(0, int((now() - self.rig.t0) / self.rig.period + 0.15))
                readings["base/power_kw"] = meter(self.host.i, n)
            for topic, value in (readings | self.spoiled).items():
                if value is not None:
                    self.send(topic, value)


class FullHouse(House):
    devices = """[devices.base]
includes = []
[devices.battery]
capacity_kwh = 0.06
max_kw = 5
reserve_percent = 30
round_trip_percent = 81
silent_after_s = 12
[devices.heat_pump]
max_kw = 3
min_c = 19.5
max_c = 22
mass_kwh_per_c = 0.02
silent_after_s = 12
[devices.car]
max_amps = 32
spare_h = 0.01
silent_after_s = 12
"""
    CAR_KW, STAY_S = 7.36, 100

    def __init__(self):
        super().__init__()
        self.soc, self.reserve, self.indoor_c, self.needed_kwh, self.leaves_at = 60.0, 30, 20.5, 0.0, None

    def step(self, hours):
        return self.battery(hours) | self.heat_pump(hours) | self.car(hours)

    def battery(self, hours):
        kw, slack = self.command("battery") or 0.0, 100 * 5 / 0.9 * LAG_S / 3600 / 0.06
        self.soc += 100 * (kw * 0.9 if kw > 0 else kw / 0.9) * hours / 0.06
        text = f"{kw:.2f} kW at {self.soc:.1f}%"
        self.keeps(kw >= -0.01 or self.soc >= self.reserve - slack, f"a battery keeps its reserve: {text}")
        self.keeps(kw <= 0.01 or self.soc <= 100 + slack, f"a full battery is not charged: {text}")
        self.rig.history["ranges"]["soc_percent"].append(self.soc)
        return {"battery/power_kw": kw, "battery/soc_percent": min(max(self.soc, 0), 100)}

    def heat_pump(self, hours):
        told, steady_kw = self.command("heat_pump"), 0.2 * (self.indoor_c - 2) / 3
        kw = 3.0 * (self.indoor_c < 20.5) if told is None else told
        self.indoor_c += 3 * (kw - steady_kw) * hours / 0.02
        too_cold, too_warm = self.indoor_c < 19.5 and kw < steady_kw, self.indoor_c > 22 and kw > steady_kw
        self.keeps(not (too_cold or too_warm), f"a room keeps its band: {kw:.2f} kW at {self.indoor_c:.2f}")
        self.rig.history["ranges"]["indoor_c"].append(self.indoor_c)
        return {"heat_pump/power_kw": kw, "heat_pump/indoor_c": self.indoor_c, "heat_pump/outdoor_c": 2}

    def car(self, hours):
        if self.leaves_at and now() >= self.leaves_at:
            self.rig.expect("D29", self.needed_kwh <= 0, f"a car is ready: {self.needed_kwh} kWh short")
        if now() >= (self.leaves_at or self.rig.t0):
            self.needed_kwh, self.leaves_at = self.CAR_KW * 30 / 3600, now() + self.STAY_S
        told = self.command("car")
        kw = (self.CAR_KW if told is None else told) * (self.needed_kwh > 0)
        self.needed_kwh = max(0.0, round(self.needed_kwh - kw * hours, 6))
        leaves_in_h = ((self.leaves_at or now()) - now()) / 3600
        return {"car/power_kw": kw, "car/needed_kwh": self.needed_kwh, "car/leaves_in_h": leaves_in_h}


class Plant(House):
    is_generator = True
    devices = """[devices.unit]
kind = "generator"
min_kw = 5
max_kw = 60
ramp_kw_per_min = 60
bands = [{ up_to_kw = 30, price = 60 }, { up_to_kw = 60, price = 140 }]
"""

    def __init__(self):
        super().__init__()
        self.kw, self.outputs = -20.0, collections.deque(maxlen=400)

    def step(self, hours):
        told, gate = self.command("unit"), self.rig.gate((now() - LAG_S - self.rig.t0) // self.rig.period)
        self.outputs.append((now(), self.kw))
        if told is not None:
            self.kw += min(max(told - self.kw, -3600 * hours), 3600 * hours)
            jump = min(abs(told - kw) for at, kw in self.outputs if at >= gate - LAG_S)
            is_possible = jump <= self.rig.period + 1e-3 and -60 - 1e-3 <= told <= -5 + 1e-3
            self.keeps(is_possible, f"a generator keeps its ramp and range: {told:.1f} at {self.kw:.1f} kW")
        self.rig.history["ranges"]["unit_kw"].append(self.kw)
        return {"unit/power_kw": self.kw}


def seconds(stamp):
    return datetime.datetime.fromisoformat(stamp).timestamp()


def stamp():
    return datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Garage(House):
    """An OCPP charger. With no profile in force it gives its full current."""

    AMPS, KW_PER_AMP = 16, 0.69
    ENERGY_KWH = AMPS * KW_PER_AMP * 30 / 3600

    def __init__(self):
        super().__init__()
        self.leaves_at, self.spare_s, self.profiles, self.outbox = now(), 35, {}, collections.deque()
        self.register_kwh, self.delivered_kwh, self.amps = 500.0, 0.0, 0.0
        self.plugged_at, self.transaction, self.link, self.is_online, self.must_boot = (
            None,
            0,
            None,
            True,
            True,
        )

    @property
    def devices(self):
        departure = time.strftime("%H:%M:%S", time.localtime(self.leaves_at))
        return f"""[ocpp]
host = "{self.host.ip}"
[devices.base]
includes = []
[devices.car]
max_amps = {self.AMPS}
phases = 3
spare_h = {self.spare_s / 3600}
ocpp = {{ id = "garage", password = "{PASSWORD}", energy_kwh = {self.ENERGY_KWH}, departure = {departure} }}
"""

    # What people do.

    def plug_in(self):
        self.delivered_kwh = 0.0
        self._start()

    def unplug(self):
        self._stop("EVDisconnected")

    def reboot(self, clears_register):
        self._stop("Reboot")
        self.profiles, self.must_boot = {}, True
        self.register_kwh *= not clears_register
        self.link.kill()
        self._start()

    def _start(self):
        self.plugged_at = now()
        start = {"connectorId": 1, "idTag": "me", "meterStart": self._wh(), "timestamp": stamp()}
        self.outbox.append(("StartTransaction", start))

    def _stop(self, reason):
        self.plugged_at = None
        self.profiles = {k: p for k, p in self.profiles.items() if p["chargingProfilePurpose"] != "TxProfile"}
        self.outbox.append(
            ("StopTransaction", {"meterStop": self._wh(), "timestamp": stamp(), "reason": reason})
        )

    def _wh(self):
        return int(1000 * self.register_kwh)

    # The current.

    def span(self, profile):
        schedule, begins = profile["chargingSchedule"], self.plugged_at or now()
        if profile["chargingProfileKind"] == "Absolute" and "startSchedule" in schedule:
            begins = seconds(schedule["startSchedule"])
        ends = seconds(profile["validTo"]) if "validTo" in profile else 9e18
        return begins, min(ends, begins + schedule.get("duration", 9e18))

    def limit(self):
        """Amps by the profile that is in force, or None."""
        ranked = sorted(
            self.profiles.values(),
            key=lambda p: (p["chargingProfilePurpose"] == "TxProfile", p["stackLevel"]),
        )
        for profile in reversed(ranked):
            begins, ends = self.span(profile)
            if max(begins, seconds(profile.get("validFrom", "2000-01-01"))) <= now() < ends:
                periods = profile["chargingSchedule"]["chargingSchedulePeriod"]
                return [p["limit"] for p in periods if begins + p["startPeriod"] <= now()][-1]
        return None

    def step(self, hours):
        limit = self.limit()
        self.amps = (self.AMPS if limit is None else limit * (limit >= 6)) * bool(self.plugged_at)
        self.register_kwh += self.amps * self.KW_PER_AMP * hours
        self.delivered_kwh += self.amps * self.KW_PER_AMP * hours
        return {}

    # The link.

    def dial(self, password):
        return subprocess.Popen(
            [
                "node",
                Path(__file__).with_name("ocpp_link.js"),
                f"ws://{self.host.ip}:9000",
                "garage",
                password,
            ],
            env=os.environ | {"NODE_PATH": str(self.rig.repo / "tests/devices/ocpp_peer/node_modules")},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def run(self):
        self.rig.spawn(super().run)
        while not self.rig.clients.done:
            if self.is_online:
                self.link, answers = self.dial(PASSWORD), queue.Queue()
                if self.link.stdout.readline():
                    self.rig.spawn(self._listen, self.link, answers)
                    with contextlib.suppress(OSError, queue.Empty):
                        self._talk(answers)
                self.link.kill()
                self.link.wait()
            time.sleep(1)

    def _talk(self, answers):
        def call(method, params):
            self.link.stdin.write(json.dumps([method, params]).encode() + b"\n")
            if (answer := answers.get(timeout=10)) is None:
                raise OSError("closed")
            return answer

        if self.must_boot:
            call("BootNotification", {"chargePointVendor": "outside", "chargePointModel": "check"})
        self.must_boot, told = False, None
        while self.is_online:
            while self.outbox:
                method, params = self.outbox[0]
                if method == "StopTransaction":
                    call(method, params | {"transactionId": self.transaction})
                else:
                    self.transaction = call(method, params)["transactionId"]
                self.outbox.popleft()
            status = ("Charging" if self.amps else "SuspendedEVSE") if self.plugged_at else "Available"
            if status != told:
                call("StatusNotification", {"connectorId": 1, "errorCode": "NoError", "status": status})
            told, watts = status, 1000 * self.amps * self.KW_PER_AMP
            samples = [
                {"value": str(self._wh())},
                {"value": f"{watts:.0f}", "measurand": "Power.Active.Import", "unit": "W"},
            ]
            values = {"connectorId": 1, "meterValue": [{"timestamp": stamp(), "sampledValue": samples}]}
            if not self.outbox:
                call("MeterValues", values | ({"transactionId": self.transaction} if self.plugged_at else {}))
            time.sleep(0.5)

    def _listen(self, link, answers):
        for what, params in map(json.loads, link.stdout):
            if what == "answer":
                answers.put(params)
                continue
            with (self.rig.out / "logs" / f"charger-{self.host.name}").open("a") as log:
                print(f"[{(now() - self.rig.t0) / self.rig.period:.3f}]", what, params, file=log)
            self.rig.expect("D33", what != "unlawful", f"every message is lawful: {params}")
            if what == "SetChargingProfile":
                new = params["csChargingProfiles"]
                self.profiles = {
                    k: p
                    for k, p in self.profiles.items()
                    if any(p[key] != new[key] for key in ("chargingProfilePurpose", "stackLevel"))
                } | {new["chargingProfileId"]: new}
                life_s = self.span(new)[1] - now()
                self.rig.expect("D30", life_s <= self.rig.period + 21, f"a profile lapses: in {life_s:.1f} s")
            elif what == "ClearChargingProfile":
                self.profiles = {k: p for k, p in self.profiles.items() if k != params.get("id", k)}
        answers.put(None)
