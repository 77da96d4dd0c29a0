"""One peak event on real processes: a supplier calls it over OpenADR, and the leader is killed in the middle.

    .venv/bin/pip install -e '.[simbench]'
    .venv/bin/python -m benchmarks.closed_loop.event_on_processes [--period-s 10]      25 minutes

`init` and `enroll` make the deployment: two coordinators with a VEN each, three etcd members, a broker, an
auditor, and two hosts whose equipment is the closed-loop town. An interval of five minutes is played in 10 s.
A killed leader is replaced in about 3 s, so at a period as short as that its interval is stale.
The supplier's server is the tests' stand-in. The meter reads what the devices drew, and a fixed other load.

The event is from 18:00 to 21:00, and is called at noon. Its cap and guard are found as in `event`.
"""

import argparse
import contextlib
import json
import os
import shutil
import tempfile
import time
from pathlib import Path

import httpx
import numpy as np
import tomlkit

from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.street import Street
from benchmarks.closed_loop.week.homes import LIMITS
from benchmarks.closed_loop.week.play import EXPIRE_AFTER, clear
from hushgrid.ledger.source import records_at
from hushgrid.market.bids import Bids
from hushgrid.market.connection import GridBid, Terms
from hushgrid.market.dispatch import dispatch
from hushgrid.market.events import Event, terms_under
from hushgrid.market.outlook import FIRST_OUTLOOK, HOUR, DayAhead, SignedOutlook
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from tests.authority.enrolled import AUDITOR, Enrolled, hushgrid
from tests.console.support import bearer
from tests.console.vtn import serving_vtn, supplier_event
from tests.ledger.support import Cluster
from tests.support import eventually, free_port

_DAY = Day(homes=1000, generators=0)
_START, _END, _LAST = 6 * HOUR, 9 * HOUR, 12 * HOUR
_KILLED_IN = (_START + _END) // 2
_PRICE, _OTHER_KW, _PREMIUM = 60.0, 200.0, 400.0
_TERMS = Terms(1e4, 1e4, 1e4, peak_price=400.0, export_spread=5.0)
_DAY_AHEAD = dict.fromkeys(range(0, 48 * HOUR, HOUR), _PRICE)
_HOSTS, _COORDINATORS = ("host-0", "host-1"), ("coordinator-0", "coordinator-1")


class HostedStreet(Street):
    """The `equipment` that each host's config names. It writes down what its devices have drawn."""

    def __init__(self, config: HostConfig) -> None:
        super().__init__(_DAY, np.split(np.arange(_DAY.homes, dtype=np.int32), len(_HOSTS))[config.number])
        self._signed_outlook = FIRST_OUTLOOK

    def take_outlook(self, outlook: SignedOutlook, _terms: object) -> None:
        self._signed_outlook = outlook

    def signed_outlook(self) -> SignedOutlook:
        return self._signed_outlook

    def unsteered_kw(self, name: str) -> Floats:
        """A setpoint lasts until the host replaces it. With so short a period, its hold may come too late."""
        return self.setpoints_kw.get(name, super().unsteered_kw(name))

    def bids(self, interval: int, agents: Index) -> Bids:
        return super().bids(max(interval, self.next_interval), agents)

    def act(self, setpoints: Setpoints) -> None:
        if setpoints.interval >= self.next_interval:  # or else it only marks the last ones as stale
            super().act(setpoints)
        drawn = {"kw": _drawn_kw(self).tolist(), "worst": self.trace.worst}
        replace_file(Path("drawn.json"), json.dumps(drawn).encode(), durable=False)


class _CentralStreet(Street):
    def day_ahead(self) -> DayAhead:
        return _DAY_AHEAD


def _drawn_kw(street: Street) -> Floats:
    return np.sum([street.trace.sums[name] for name in street.plants], axis=0)


def _means(kw: Floats, intervals: int) -> Floats:
    return kw.reshape(-1, intervals).mean(axis=1)


def _central_import_kw(*events: Event) -> Floats:
    agents = np.arange(_DAY.homes, dtype=np.int32)
    street = _CentralStreet(_DAY, agents)
    street.events = events
    for interval in range(_LAST):
        bids, grid = (
            street.bids(interval, agents),
            GridBid(terms_under(_TERMS, events, interval), _PRICE, _OTHER_KW),
        )
        street.act(
            dispatch(bids, clear(interval, bids, agents[:0], grid), agents[:0], None, LIMITS, EXPIRE_AFTER)
        )
    return _drawn_kw(street) + _OTHER_KW


def _deploy(folder: Path, etcd: Cluster, ven: dict, period_s: int) -> tuple[Enrolled, list[httpx.Client]]:
    """Also returns a client of each console."""
    options = [f"--etcd={url}" for url in etcd.ledger.endpoints] + [f"--etcd-ca={etcd.ledger.ca_file}"]
    options += ["--ledger=etcd", f"--coordinator=127.0.0.1:{free_port()}", f"--period-s={period_s}"]
    options += [f"--first-gate-at={int(time.time()) + 45}", f"--wholesale-price={_PRICE}", "--limit-kw=1e4"]
    site, clients = Enrolled(folder, 0, *options, broker=True, island=False), []
    site.enroll(f"hosts --count {len(_HOSTS)} --homes {_DAY.homes // len(_HOSTS)}")
    site.enroll(f"programme --premium {_PREMIUM} --events-a-month 3 --most-hours 3")
    site.hand_out()
    for name in (AUDITOR, *_COORDINATORS, *_HOSTS):
        site.copy("directory.signed", name)
        path = site.machine(name) / "node.toml"
        config = tomlkit.parse(path.read_text()).unwrap()
        if name in _HOSTS:
            del config["bids"]
            config |= {"equipment": f"{__spec__.name}:{HostedStreet.__name__}", "uses_outlook": True}
        elif name in _COORDINATORS:
            config["http"] = {"listen": f"127.0.0.1:{free_port()}", "ven": ven}
        else:
            config["day_ahead"] = "prices.csv"
            rows = "".join(f"{first},{price}\n" for first, price in _DAY_AHEAD.items())
            path.with_name("prices.csv").write_text(f"interval,price (per MWh)\n{rows}")
        path.write_text(tomlkit.dumps(config))
        if name in _COORDINATORS:
            secret = hushgrid("token", path, "ana", "--role", "operator")[1].split()[0]
            clients.append(
                httpx.Client(base_url=f"http://{config['http']['listen']}/api", headers=bearer(secret))
            )
    for file in etcd.etcd.member_files:
        shutil.copy(site.grid / "coordinators.crt", file.parent)
    return site, clients


def _hosts_say(site: Enrolled) -> list[dict]:
    paths = [site.machine(name) / "drawn.json" for name in _HOSTS]
    return [json.loads(path.read_text()) if path.exists() else {"kw": []} for path in paths]


def _metered_kw(site: Enrolled) -> Floats:
    return np.array(
        [sum(each) + _OTHER_KW for each in zip(*(host["kw"] for host in _hosts_say(site)), strict=False)]
    )


def _play(site: Enrolled, clients: list[httpx.Client]) -> httpx.Client:
    """Posts each interval's reading, and kills the leader at a gate. Returns the console that is left."""
    console, timetable = clients[0], site.config(AUDITOR).timetable
    for interval in range(_LAST):
        if interval == _KILLED_IN:
            leader = [each.get("health").json()["coordinator"]["leading"] for each in clients].index(True)
            time.sleep(max(0.0, timetable.gate_at(interval) + 0.05 - time.time()))
            site.stop(_COORDINATORS[leader])
            console = clients[1 - leader]
        eventually(lambda due=interval: len(_metered_kw(site)) > due)
        reading = {"import_kw": _metered_kw(site)[interval], "interval": interval}
        eventually(lambda to=console, body=reading: to.post("meter", json=body).is_success)
    return console


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--period-s", type=int, default=10)
    period_s = parser.parse_args().period_s
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[2])
    usual_kw = _central_import_kw()
    guard_kw, highest_kw = round(_means(usual_kw, 3).max()), _means(usual_kw[_START:_END], HOUR).max()
    least_kw = _central_import_kw(Event(_START, _END, 0.0, guard_kw, _PREMIUM, 0))[_START:_END].mean()
    cap_kw = round(highest_kw - 0.9 * (highest_kw - least_kw))
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        vtn, etcd = (
            stack.enter_context(serving_vtn()),
            stack.enter_context(contextlib.closing(Cluster(folder))),
        )
        site, clients = _deploy(folder, etcd, vtn.settings | {"guard_kw": guard_kw, "poll_s": 1}, period_s)
        gate_at, hour_s = site.config(AUDITOR).timetable.gate_at, HOUR * period_s
        too_long = supplier_event(gate_at(2 * _LAST), hour_s, *[cap_kw] * 4)
        vtn.events = [supplier_event(gate_at(_START), hour_s, *[cap_kw] * 3), too_long]
        etcd.heal()
        stack.enter_context(site).start()
        console = _play(site, clients)
        metered_kw = _metered_kw(site)[:_LAST]
        records = list(records_at(site.machine(_COORDINATORS[0]) / "node.toml"))[:_LAST]
        outside_kw = np.delete(metered_kw, range(_START, _END))
        found = {
            "period, s": period_s,
            "hours with no event, kW": _means(usual_kw[_START:_END], HOUR).round().tolist(),
            "cap, kW": cap_kw,
            "hours, kW": _means(metered_kw[_START:_END], HOUR).round(1).tolist(),
            "guard, kW": guard_kw,
            "highest other quarter hour, kW": round(_means(outside_kw, 3).max(), 1),
            "limits broken": [
                name for host in _hosts_say(site) for name, by in host["worst"].items() if by > 1e-6
            ],
            "stale": {record.interval: record.reason for record in records if record.status == "stale"},
            "gate to commit as the leader was killed, s": round(
                records[_KILLED_IN].committed_at - gate_at(_KILLED_IN), 2
            ),
            "first record of each leader": {each.coordinator: each.interval for each in reversed(records)},
            "changes": [(change.number, change.by, change.what) for change in records[-1].controls.changes],
            "called in": records[-1].events[0].called_in,
            "alarms": [problem["message"] for problem in console.get("health").json()["problems"]],
            "the console's account": console.get(f"events/{_START}").json(),
        }
        print(json.dumps(found))


if __name__ == "__main__":
    main()
