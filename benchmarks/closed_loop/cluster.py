"""Plays the day on real hosts, a coordinator and an auditor, with gates back to back.

Each host simulates only its own street, and moves it only by the setpoints that it derives from committed
records. Its bids come from the outlooks that the auditor signs. Prices are read back from the ledger.
"""

import contextlib
import os
import secrets
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.closed_loop.day import PRICE_CAP, PRICE_FLOOR, Day
from benchmarks.closed_loop.outcome import Outcome
from benchmarks.closed_loop.street import Street, Trace, add_up
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import peer_name
from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import FIRST_OUTLOOK, SignedOutlook
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_AGENT_KW, Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.record import Record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid.transport.config import CONFIG_FILE, NodeConfig
from hushgrid_testbed.cluster import tether
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.scenario.ratings import USUAL_RATING_KW

_ROOT = Path(__file__).parents[2]
_SETUP_FILE, READY_FILE, _TRACE_FILE = "setup.json", "ready", "trace.json"
_START_S, _INTERVAL_S = 300.0, 10.0
PATIENT = Tuning(silence_s=60.0)
"""The day has no faults, so a silent host is only busy, and leaving its street out would change the day."""


class _Setup(msgspec.Struct):
    day: Day
    hosts: int
    earlier_days: int


class HostedStreet(Street):
    """The `equipment` that each host's config names."""

    def __init__(self, config: HostConfig) -> None:
        setup = msgspec.json.decode((config.keys.parent / _SETUP_FILE).read_bytes(), type=_Setup)
        super().__init__(setup.day, np.arange(config.number, setup.day.agents, setup.hosts, dtype=np.int32))
        self._signed_outlook = FIRST_OUTLOOK
        self._last_interval = (setup.earlier_days + 1) * setup.day.intervals - 1
        self._trace_path = config.keys / _TRACE_FILE
        (config.keys / READY_FILE).touch()

    def take_outlook(self, outlook: SignedOutlook, _terms: object) -> None:
        self._signed_outlook = outlook

    def signed_outlook(self) -> SignedOutlook:
        return self._signed_outlook

    def bids(self, interval: int, agents: Index) -> Bids:
        return super().bids(interval % self.day.intervals, agents)

    def act(self, setpoints: Setpoints) -> None:
        super().act(replace(setpoints, interval=setpoints.interval % self.day.intervals))
        if setpoints.interval == self._last_interval:
            replace_file(self._trace_path, msgspec.json.encode(self.trace), durable=False)
        elif self.next_interval == self.day.intervals:
            self.start_next_day()


def play_on_cluster(day: Day, hosts: int, earlier_days: int, folder: Path) -> Outcome:
    """Raises `RuntimeError` if a node dies or the day does not end. Each node's log is in `folder`."""
    intervals = (earlier_days + 1) * day.intervals
    timetable, ledger = Timetable(period_s=None, intervals=intervals), _ledger_in(folder)
    coordinator = CoordinatorConfig(number=0, timetable=timetable, ledger=ledger, tuning=PATIENT)
    auditor = AuditorConfig(number=0, timetable=timetable, log=LedgerConfig(path=Path("data", "log.db")))
    equipment = f"{__name__}:{HostedStreet.__name__}"
    host_configs = [
        HostConfig(number=at, timetable=timetable, equipment=equipment, uses_outlook=True)
        for at in range(hosts)
    ]
    host_folders = [folder / peer_name(config.peer) for config in host_configs]
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(Ports()))
        nodes = [(f"127.0.0.1:{ports.reserve()}", config) for config in [*host_configs, auditor, coordinator]]
        provision(folder, fleet_of(day, hosts), nodes)
        (folder / _SETUP_FILE).write_bytes(msgspec.json.encode(_Setup(day, hosts, earlier_days)))
        started = [stack.enter_context(running(folder, config)) for config in [auditor, *host_configs]]
        wait(lambda: all((at / READY_FILE).exists() for at in host_folders), started, _START_S)
        started.append(stack.enter_context(running(folder, coordinator)))
        timeout_s = _START_S + _INTERVAL_S * intervals
        wait(lambda: all((at / _TRACE_FILE).exists() for at in host_folders), started, timeout_s)
    records = read_records(day, folder, earlier_days)
    traces = [msgspec.json.decode((at / _TRACE_FILE).read_bytes(), type=Trace) for at in host_folders]
    stale = sum(record.status == "stale" for record in records)
    return Outcome(day, [record.price or 0.0 for record in records], add_up(traces), stale)


def read_records(day: Day, folder: Path, earlier_days: int = 0) -> list[Record]:
    with contextlib.closing(open_reader(_ledger_in(folder))) as reader:
        return reader.read(earlier_days * day.intervals, day.intervals)


def _ledger_in(folder: Path) -> LedgerConfig:
    return LedgerConfig(path=folder / "ledger.db")


def fleet_of(day: Day, hosts: int, home_rating_kw: float = USUAL_RATING_KW) -> Fleet:
    agent = np.arange(day.agents, dtype=np.int32)
    return Fleet(
        version=1,
        seed=secrets.token_bytes(32),
        price_floor=PRICE_FLOOR,
        price_cap=PRICE_CAP,
        min_homes=min(100, day.homes),
        hosts=hosts,
        host=agent % hosts,
        generator=agent >= day.homes,
        active=np.ones(day.agents, np.bool_),
        cohort=np.zeros(day.agents, np.int32),
        rating_kw=np.where(agent >= day.homes, MAX_AGENT_KW, home_rating_kw),
    )


@contextlib.contextmanager
def running(
    folder: Path, config: NodeConfig, module: Sequence[str] = ()
) -> Iterator[subprocess.Popen[bytes]]:
    own = folder / peer_name(config.peer)
    command = [sys.executable, "-m", *(module or ["hushgrid.cli", config.role]), str(own / CONFIG_FILE)]
    tethered = [sys.executable, "-I", "-S", tether.__file__, str(os.getpid()), *command]
    with (
        (own / "log").open("wb") as log,
        subprocess.Popen(tethered, cwd=_ROOT, stdout=log, stderr=log) as node,
    ):
        try:
            yield node
        finally:
            node.kill()


def wait(done: Callable[[], bool], nodes: list[subprocess.Popen[bytes]], timeout_s: float) -> None:
    give_up_at = time.monotonic() + timeout_s
    while not done():
        for node in nodes:
            if node.poll() is not None:
                raise RuntimeError(f"a node died; see the log beside {node.args[-1]}")
        if time.monotonic() > give_up_at:
            raise RuntimeError(f"the cluster did not get there in {timeout_s:g} s")
        time.sleep(0.02)
