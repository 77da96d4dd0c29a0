"""The outside clients. They send bids and readings, and write down all that they get back."""

import base64
import contextlib
import functools
import http.client
import json
import os
import random
import re
import subprocess
import time
import zlib

import internals
import psutil
from market import HEADER, as_csv, bids, meter, sealed, unscheduled

HTTP, ETCD, MQTT = 22580, 22510, 22883
UNREACHABLE = (
    OSError,
    http.client.HTTPException,
)  # Anything else is a bug here, or a changed interface, and must not pass.
now = time.time


def b64(text):
    return base64.b64encode(text.encode()).decode()


class Clients:
    def __init__(self, rig):
        self.rig, self.history, self.records, self.done, self.mqtt = rig, rig.history, {}, False, None
        self.newest = {}
        if any(host.real for host in rig.H):
            self._start_mqtt()
            rig.spawn(self._watch_saved_bids)
        for work in (self._feed_bids, self._watch_setpoints, self._read_audit, self._watch_load):
            rig.spawn(work)
        if self.history["connection"]:
            rig.spawn(self._post_readings)
        for member in rig.M + rig.E:
            rig.spawn(self._read_member, member)
        for coordinator in rig.C:
            rig.spawn(self._poll_console, coordinator)
            rig.spawn(self._follow_stream, coordinator)

    def stop(self):
        self.done = True
        time.sleep(0.3)
        if self.mqtt:
            self.mqtt.loop_stop()
            self.mosquitto.kill()

    def _watch_load(self):
        """Seconds in which the cores had no time to spare.

        Nothing is held to a time limit after a few of those.
        """
        cores = sorted(os.sched_getaffinity(0))
        while not self.done:
            times = psutil.cpu_times_percent(1, percpu=True)
            if sum(times[core].idle + times[core].iowait for core in cores) < 2 * len(cores):
                self.history["overloaded"].append(now())

    # Equipment.

    def _start_mqtt(self):
        import paho.mqtt.client as paho

        config = self.rig.out / "mosquitto.conf"
        config.write_text(
            f"listener {MQTT} 10.99.0.1\nallow_anonymous true\nuser root\nset_tcp_nodelay true\n"
        )
        self.mosquitto = subprocess.Popen(["mosquitto", "-c", config], stderr=subprocess.DEVNULL)
        time.sleep(1)
        self.mqtt = paho.Client(paho.CallbackAPIVersion.VERSION2)
        topics = [(f"hushgrid/+/{topic}", 1) for topic in ("+/setpoint", "status", "availability")]
        self.mqtt.on_connect = lambda *_: self.mqtt.subscribe(topics)
        self.mqtt.on_message = self._hear
        self.mqtt.connect("10.99.0.1", MQTT)
        self.mqtt.loop_start()

    def _hear(self, _, __, message):
        self.newest[message.topic] = message.payload
        self.history["mqtt"].append((now(), message.topic, message.payload))
        name = message.topic.split("/")[1]
        is_plain = all(house.host.name != name for house in self.rig.equipment)
        if is_plain and message.topic.endswith(("solar/setpoint", "battery/setpoint")):
            self._send_readings(name, self._powers(name))

    def _powers(self, name):
        """A plain home's solar and battery do as they were last told, and solar has 2 kW of sun."""
        solar_kw, battery_kw = (
            json.loads(self.newest.get(f"hushgrid/{name}/{device}/setpoint") or "{}").get("setpoint_kw")
            for device in ("solar", "battery")
        )
        return {
            "solar/power_kw": -2 if solar_kw is None else max(solar_kw, -2),
            "battery/power_kw": battery_kw or 0,
        }

    def _send_readings(self, name, readings):
        for topic, value in readings.items():
            self.mqtt.publish(f"hushgrid/{name}/{topic}", str(value))

    def _feed_bids(self):
        """A `window` file holds the intervals around this one, `next` only the coming gate's, and
        `standing` names none. `spoil` is the gateway's own mistake, and `damage` comes after it has sealed.
        """
        rig, fed, readings_at = self.rig, {}, 0.0
        text = functools.lru_cache(400)(
            lambda i, n: as_csv(bids(rig.seed, i, self.history["hosts"][i], n), n)
        )
        while not self.done:
            repeat, readings_at = (True, now()) if now() > readings_at + 1 else (False, readings_at)
            for host in list(rig.H):
                n = max(0, int((now() - rig.t0) / rig.period + (0.6 if host.feed == "next" else 0.15)))
                if any(house.host is host for house in rig.equipment):
                    pass  # it sends its own readings
                elif host.real and (fed.get(host) != n or repeat):
                    readings = {
                        "base/power_kw": meter(host.i, n),
                        "solar/available_kw": 2,
                        "battery/soc_percent": 60,
                    }
                    self._send_readings(host.name, readings | self._powers(host.name))
                elif fed.get(host) != n:
                    window = (
                        range(max(0, n - 3 - int(rig.deadline / rig.period)), n + 2)
                        if host.feed == "window"
                        else [n]
                    )
                    body = HEADER + "".join(text(host.i, k) for k in window)
                    body = re.sub(r"(?m)^[^,]*,", "", body) if host.feed == "standing" else body
                    draft = rig.out / "feeds/draft"
                    body = host.spoil(body) if host.spoil else body
                    body = sealed(body) if host.seals else body
                    draft.write_text(host.damage(body) if host.damage else body)
                    draft.replace(rig.out / "feeds" / f"{host.name}.csv")
                if fed.get(host) != n:
                    self.history["feeds"].setdefault(host.i, []).append((now(), n))
                fed[host] = n
            time.sleep(0.05)

    def _post_readings(self):
        """The connection's meter."""
        while not self.done:
            if record := self.records.get(n := self.rig.interval()):
                scheduled = record["homes_kw"] + record["generators_kw"]
                reading = json.dumps({"interval": n, "import_kw": scheduled + unscheduled(n)})
                status, text = self.get(random.choice(self.rig.C), "/api/meter", body=reading)
                assert status == 424 or not 400 <= status < 429, text  # 424 says to send it again
            time.sleep(2)

    def _watch_setpoints(self):
        last, confirmed, looked_at = {}, set(), 0.0
        while not self.done:
            before, looked_at = looked_at, now()
            for host in list(self.rig.H):
                try:
                    found = (host.dir / "bids/setpoints.csv").stat()
                    if last.get(host, (0, 0))[0] == (found.st_ino, found.st_mtime_ns):
                        continue
                    with (host.dir / "bids/setpoints.csv").open("rb") as file:
                        found, data = os.fstat(file.fileno()), file.read()
                except OSError:
                    continue
                last[host] = (found.st_ino, found.st_mtime_ns), data
                cells = ([*data[:400].decode(errors="replace").split("\n"), ""])[1].split(",")
                if self.rig.M and len(cells) >= 8 and cells[7] and cells[7] not in confirmed:
                    confirmed.add(cells[7])
                    self.rig.spawn(self._confirm, int(cells[0]), cells[7])
                rewound = found.st_mtime < before - 1  # an older file came back after a power cut
                self.history["acts"].append(
                    (now() if rewound else found.st_mtime, host.i, zlib.compress(data, 1), rewound)
                )
            time.sleep(0.015)

    def _watch_saved_bids(self):
        """A real home that is hit just after a gate may never publish that gate's bid."""
        seen = set()
        while not self.done:
            n = self.rig.interval()
            for host in (host for host in list(self.rig.H) if host.real):
                with contextlib.suppress(OSError), internals.saved_bid_file(host.data, n).open("rb") as file:
                    if (version := (os.fstat(file.fileno()).st_mtime, host.i, n)) not in seen:
                        self.history["saved_bids"].append((*version, file.read()))
                        seen.add(version)
            time.sleep(0.05)

    # etcd, by its own API.

    def dial(self, member, timeout=1.0):
        return http.client.HTTPSConnection(
            member.ip, ETCD, context=self.rig.tls[member.role], timeout=timeout
        )

    def call(self, link, path, body):
        link.request("POST", f"/v3/{path}", json.dumps(body))
        reply = link.getresponse()
        data = reply.read()
        if reply.status != 200:
            raise OSError(data[:100])
        return json.loads(data)

    def hashes(self, link, first=0, **more):
        body = dict(key=b64(internals.record_key(first)), range_end=b64(internals.RECORDS_END), **more)
        rows = self.call(link, "kv/range", body).get("kvs", [])
        return {
            int(base64.b64decode(r["key"]).rsplit(b"/")[-1]): internals.record_hash(
                base64.b64decode(r["value"])
            )
            for r in rows
        }

    def stored_hashes(self):
        stored = {}
        for member in self.rig.M:
            with contextlib.suppress(*UNREACHABLE):
                stored[member.name] = self.hashes(self.dial(member, 10))
        return stored

    def raft_leader(self, members):
        for member in members:
            with contextlib.suppress(*UNREACHABLE):
                status = self.call(self.dial(member, 0.3), "maintenance/status", {})
                if status.get("leader") == status["header"]["member_id"]:
                    return member
        return members[0]

    def _confirm(self, interval, digest):
        """A linearizable read that begins after a device has acted must find the record."""
        for member in (m for m in random.sample(self.rig.M, 3) if not m.is_rotten):
            with contextlib.suppress(*UNREACHABLE):
                found = self.hashes(self.dial(member), interval, limit=1).get(interval)
                return self.history["confirms"].append((now(), interval, digest, found))

    def _read_member(self, member):
        link, first = None, 0
        while not self.done:
            try:
                link, began = link or self.dial(member), now()
                found = self.hashes(link, first) or self.hashes(link)
                member.serving_at, first = now(), max(found, default=0)
                if member.role == "m" and not member.is_rotten:  # no client of hushgrid reads it unchecked
                    self.history["reads"].append((began, now(), member.name, max(found, default=-1)))
                    for each in found.items():
                        self.history["seen"].setdefault(each, now())
            except UNREACHABLE:
                link = None
            time.sleep(0.25)

    def await_opening(self, interval, limit_s):
        """Until the auditor's page of this interval is written for the second time."""
        rig, link, pages = self.rig, None, set()
        while now() < rig.gate(interval) + limit_s:
            try:
                if rig.E:
                    link = link or self.dial(max(rig.E, key=lambda e: e.serving_at))
                    rows = self.call(
                        link, "kv/range", {"key": b64(internals.AUDIT_PAGE % interval), "keys_only": True}
                    ).get("kvs")
                    if rows and int(rows[0]["version"]) > 1:
                        return True
                elif page := internals.lone_auditor_page(rig.A[0].data, interval):
                    pages.add(page)
                    if len(pages) > 1:
                        return True
            except (*UNREACHABLE, internals.sqlite3.Error):
                link = None
            time.sleep(0.003)
        return False

    # Consoles.

    def get(self, node, path, token=..., body=None):
        token = node.token if token is ... else token
        try:
            with contextlib.closing(http.client.HTTPConnection(node.ip, HTTP, timeout=2)) as link:
                headers = {"Authorization": f"Bearer {token}"} if token else {}
                if body:
                    headers["Content-Type"] = "application/json"
                link.request("POST" if body else "GET", path, body, headers)
                reply = link.getresponse()
                return reply.status, reply.read().decode(errors="replace") if "stream" not in path else ""
        except UNREACHABLE:
            return 0, ""

    def ask(self, node, path):
        began = now()
        status, text = self.get(node, path)
        self.history["api"].append((began, node.name, path, status, text))
        return text if status == 200 else None

    def problems(self):
        text = self.ask(self.rig.leader, "/api/health")
        return [p["message"][:170] for p in json.loads(text)["problems"]] if text else None

    def _poll_console(self, node):
        turn = 0
        while not self.done:
            turn += 1
            if text := self.ask(node, "/api/schedule"):
                newest = json.loads(text)
                missed = [n for n in range(newest["interval"]) if n not in self.records][-20:]
                for record in (
                    []
                    if newest["hash"] is None
                    else [
                        *map(
                            json.loads, filter(None, (self.ask(node, f"/api/schedule/{n}") for n in missed))
                        ),
                        newest,
                    ]
                ):
                    self.records[record["interval"]] = record
                    self.history["seen"].setdefault((record["interval"], record["hash"]), now())
            self.ask(
                node,
                (
                    "/api/health",
                    "/metrics",
                    "/api/health",
                    "/api/history?limit=3",
                    "/openadr3/events?limit=2",
                )[turn % 5],
            )
            time.sleep(0.5)

    def _follow_stream(self, node):
        while not self.done:
            with (
                contextlib.suppress(*UNREACHABLE),
                contextlib.closing(http.client.HTTPConnection(node.ip, HTTP, timeout=30)) as link,
            ):
                link.request("GET", "/api/stream", headers={"Authorization": f"Bearer {node.token}"})
                event = b""
                for line in link.getresponse():
                    if line.startswith(b"event:"):
                        event = line[6:].strip()
                    elif (
                        line.startswith(b"data:")
                        and line.endswith(b"\n")
                        and event == b"record"
                        and not self.done
                    ):
                        self.history["api"].append((now(), node.name, "/api/stream", 200, line[5:].decode()))
            time.sleep(1)

    def _read_audit(self):
        """Every version of the members' log that is ever served."""
        seen = set()
        while not self.done:
            status, text = self.get(self.rig.A[0], f"/api/log?first={max(0, self.rig.interval() - 8)}")
            for line in text.splitlines() if status == 200 else ():
                if line not in seen:
                    seen.add(line)
                    self.history["audit"].append((now(), json.loads(line)))
            time.sleep(1)
