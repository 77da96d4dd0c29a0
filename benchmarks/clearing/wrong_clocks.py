"""Wrong clocks on a real deployment: `python -m benchmarks.clearing.wrong_clocks FOLDER [AT_ONCE]`.

Each case makes a deployment with the ordinary commands, and runs every node under Debian's libfaketime, so
that TLS sees the wrong date too. All the nodes of one role restart or step with a wrong clock. Three periods
later their clocks are set, and nothing restarts. It prints a line of JSON for each case.

Demand differs from each gate to the next, so a bid that is read at another time gives a wrong price. This
process has the true clock. It watches the ledger and the generator's setpoints, and exits 1 if a case fails.
"""

import csv
import itertools
import math
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.services.host.sealing import sealed
from hushgrid.system.files import replace_file
from hushgrid_testbed.cluster.ports import Ports

YEAR_S = 365 * 86_400.0
PERIOD_S = 10.0
_HOSTS, _HOMES_A_HOST = 4, 5
_WRONG_FOR_PERIODS = 3
_GIVE_UP_S = 300.0
_EARLY_S = 0.25
"""A leader may be this far ahead of the middle clock."""
_WITHOUT_SLEEP = (
    "import runpy, threading, time; time.sleep = threading.Event().wait; "
    "runpy.run_module('hushgrid.cli', run_name='__main__')"
)
"""libfaketime 0.9.10 breaks the system call behind Python's `time.sleep`."""


class Case(NamedTuple):
    role: Literal["host", "coordinator", "auditor"]
    how: Literal["start", "step"]
    ahead_s: float
    links: Literal["broker", "direct"] = "broker"


class Seen(NamedTuple):
    record: Record
    at: float


class Result(msgspec.Struct):
    case: dict[str, object]
    period_s: float
    wrong_answers: list[str]
    early_records: list[int]
    fresh_after_periods: float
    """From the setting of the clocks to the first fresh record with every agent, of a later gate."""
    records: list[tuple[int, str, float | None, int, float]]
    """Interval, reason, price, agents left out, and true seconds from its gate until it was seen."""

    @property
    def ok(self) -> bool:
        return not self.wrong_answers and not self.early_records and self.fresh_after_periods <= 2


def home_kw(interval: int) -> float:
    return 1 + 0.25 * (interval % 11)


def faked_clock(file: Path) -> dict[str, str]:
    """The environment of a process whose wall clock is ahead by what the file says, such as `+25`."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library is None:
        raise FileNotFoundError("install Debian's libfaketime")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(file),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


class Deployment(ExitStack):
    """One generator offers 100 kW at prices from 0 to 100, so the right price is the demand in kW."""

    def __init__(self, folder: Path, links: str, period_s: float) -> None:
        super().__init__()
        self.seen: list[Seen] = []
        self.generator_kw: set[tuple[int, float]] = set()
        """By interval, each fresh setpoint that it was seen to have."""
        self._nodes = folder / "nodes"
        self._running: dict[Path, subprocess.Popen[bytes]] = {}
        self._bidding_for: int | None = None
        self.timetable = Timetable(period_s, math.ceil(time.time()))
        ports = self.enter_context(closing(Ports()))
        addresses = (f"127.0.0.1:{ports.reserve()}" for _ in itertools.count())
        servers = ["coordinator", "auditor", *(["broker"] if links == "broker" else [])]
        options = [word for server in servers for word in (f"--{server}", next(addresses))]
        options += ["--direct"] if links == "direct" else []
        _run(
            "init",
            folder,
            "--island",
            "--rating-kw=100",
            *options,
            "--min-homes",
            5,
            "--period-s",
            period_s,
            "--first-gate-at",
            self.gate_at(0),
        )
        for host in range(_HOSTS):
            address = ["--address", next(addresses)] if links == "direct" else []
            _run("enroll", folder, "host", *address, "--homes", _HOMES_A_HOST, "--generators", int(host == 0))
        config = msgspec.toml.decode((self._nodes / "coordinator-0/node.toml").read_bytes())
        path = self._nodes / "coordinator-0" / config["ledger"]["path"]
        self._ledger = self.enter_context(closing(open_reader(LedgerConfig(path=path))))
        self.callback(self.stop, "*")

    def gate_at(self, interval: float) -> float:
        assert self.timetable.period_s
        return self.timetable.first_gate_at + interval * self.timetable.period_s

    def set_clocks(self, role: str, ahead_s: float) -> None:
        for node in self._nodes.glob(f"{role}-*"):
            replace_file(node / "faketime", f"{ahead_s:+.0f}\n".encode(), durable=False)

    def start(self, role: str) -> None:
        for node in self._nodes.glob(f"{role}-*"):
            command = node.name.split("-")[0]
            config, env = (
                ("nats.conf", {}) if command == "broker" else ("node.toml", faked_clock(node / "faketime"))
            )
            with (node / "log").open("a") as log:
                self._running[node] = subprocess.Popen(
                    [sys.executable, "-c", _WITHOUT_SLEEP, command, config],
                    cwd=node,
                    env=os.environ | env,
                    stdout=log,
                    stderr=log,
                )

    def stop(self, role: str) -> None:
        for node in self._running.keys() & self._nodes.glob(f"{role}-*"):
            with self._running.pop(node) as process:
                process.kill()

    def watch_until(self, at: float) -> None:
        while time.time() < at:
            self._look()

    def await_everyone(self, gates_after: float) -> Seen | None:
        """The first fresh record that leaves nobody out."""
        give_up_at = time.time() + _GIVE_UP_S
        while time.time() < give_up_at:
            self._look()
            for seen in self.seen:
                whole = seen.record.status == "fresh" and not len(seen.record.left_out)
                if whole and self.gate_at(seen.record.interval) > gates_after:
                    return seen
        return None

    def _look(self) -> None:
        self._bid()
        with suppress(Unavailable):
            self.seen += [Seen(record, time.time()) for record in self._ledger.read(len(self.seen), 64)]
        for row in _rows(self._nodes / "host-0/bids/setpoints.csv"):
            if row["device"] == "unit" and row["stale_for"] == "0":
                self.generator_kw.add((int(row["interval"]), float(row["setpoint_kw"])))
        time.sleep(0.02)

    def _bid(self) -> None:
        """An interval's bids stand from a quarter of a period before its gate."""
        interval = self.timetable.interval_at(time.time() + self.gate_at(0.25) - self.gate_at(0))
        assert interval is not None
        if interval == self._bidding_for:
            return
        self._bidding_for = interval
        bids = {"home": f"base,{home_kw(interval)},{home_kw(interval)},0,0", "generator": "unit,0,-100,0,100"}
        for host in self._nodes.glob("host-*"):
            rows = [f"{agent['agent']},{bids[agent['role']]}\n" for agent in _rows(host / "agents.csv")]
            text = "".join(["agent,device,p_max_kw,p_min_kw,price_lo,price_hi\n", *rows])
            (host / "bids").mkdir(exist_ok=True)
            (host / "draft.csv").write_text(text)
            # The same rows for every interval near this one, so that a read at the wrong time shows.
            data, _ = sealed(host / "draft.csv", range(max(interval - 30, 0), max(interval, 0) + 30))
            replace_file(host / "bids/bids.csv", data, durable=False)


def play(folder: Path, case: Case, period_s: float = PERIOD_S, wrong_for: int = _WRONG_FOR_PERIODS) -> Result:
    with Deployment(folder, case.links, period_s) as deployment:
        deployment.set_clocks("*", 0)
        deployment.start("*")
        first = deployment.await_everyone(time.time())
        assert first, f"it never cleared; see {folder}"
        deployment.watch_until(deployment.gate_at(first.record.interval + 0.2))
        if case.how == "start":
            deployment.stop(case.role)
        deployment.set_clocks(case.role, case.ahead_s)
        if case.how == "start":
            deployment.start(case.role)
        deployment.watch_until(time.time() + wrong_for * period_s)
        deployment.set_clocks(case.role, 0)
        set_at = time.time()
        fresh = deployment.await_everyone(set_at)
        if 0 < case.ahead_s < _GIVE_UP_S:  # through the gates that the wrong clock had reached
            deployment.watch_until(set_at + case.ahead_s + period_s)
    return _judge(deployment, case, period_s, (fresh.at - set_at) / period_s if fresh else math.inf)


def _judge(deployment: Deployment, case: Case, period_s: float, fresh_after_periods: float) -> Result:
    fresh = {seen.record.interval: seen.record for seen in deployment.seen if seen.record.status == "fresh"}
    demand_kw = {interval: record.homes * home_kw(interval) for interval, record in fresh.items()}
    wrong = [
        f"interval {interval}: the price is {record.price}, not {demand_kw[interval]}"
        for interval, record in fresh.items()
        if not math.isclose(record.price or 0.0, demand_kw[interval], rel_tol=0.005)
    ]
    wrong += [
        f"interval {interval}: the generator was set to {setpoint_kw} kW"
        for interval, setpoint_kw in sorted(deployment.generator_kw)
        if not math.isclose(-setpoint_kw, demand_kw.get(interval, math.nan), rel_tol=0.001)
    ]
    records = [
        (
            each.interval,
            each.reason or "fresh",
            each.price,
            len(each.left_out),
            round(at - deployment.gate_at(each.interval), 2),
        )
        for each, at in deployment.seen
    ]
    early = [interval for interval, *_, after_s in records if after_s < -_EARLY_S]
    return Result(case._asdict(), period_s, wrong, early, round(fresh_after_periods, 2), records)


def _run(*words: object) -> None:
    done = subprocess.run(
        [sys.executable, "-m", "hushgrid.cli", *map(str, words)], capture_output=True, text=True
    )
    if done.returncode:
        raise RuntimeError(done.stderr)


def _rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines() if path.exists() else []))


def main(folder: str, at_once: str = "4") -> int:
    roles, hows = ("host", "coordinator", "auditor"), ("start", "step")
    cases = [Case(*each) for each in itertools.product(roles, hows, (YEAR_S, -YEAR_S, 25.0, -25.0))]
    cases += [Case(*each, "direct") for each in itertools.product(roles, hows, (YEAR_S, -YEAR_S))]
    folders = [Path(folder).resolve() / "_".join(map(str, case)) for case in cases]
    Path(folder).mkdir(parents=True, exist_ok=True)
    failures = 0
    with ThreadPoolExecutor(int(at_once)) as pool:
        for result in pool.map(play, folders, cases):
            print(msgspec.json.encode(result).decode(), flush=True)
            failures += not result.ok
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
