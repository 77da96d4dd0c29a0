"""Plays a scenario on a cluster of processes on this machine.

    with Launcher(scenario, out, options) as launcher:   # prepared; nothing runs yet
        launcher.start()
        launcher.wait_for(3)
        launcher.nodes.kill("host-2")
        summary = launcher.finish()

Leaving the block stops every process and deletes the feeds, whatever happened inside it. Every wait is
bounded. The launcher only watches the ledger and the journals, and stands in for the grid's meter.
"""

import math
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Self

import numpy as np

from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, Server, server_name
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.names import peer_name
from hushgrid.ledger.audit.location import open_audit_log, open_audit_reader
from hushgrid.ledger.location import LedgerConfig, LedgerFile, open_reader
from hushgrid.protocol.auditor.proofs import Secrets
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.config import load_table
from hushgrid.system.process import allow_open_files
from hushgrid.transport.config import DIRECTORY_FILE, load_config
from hushgrid_testbed.check.evidence import Given
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.disks import HostDisk
from hushgrid_testbed.cluster.etcd import MEMBERS, EtcdCluster, provision_etcd
from hushgrid_testbed.cluster.folders import new_folder
from hushgrid_testbed.cluster.gather import gather, write_lines
from hushgrid_testbed.cluster.grid_meter import GridMeter
from hushgrid_testbed.cluster.named import named_lines
from hushgrid_testbed.cluster.node import HUGE_PAGES, node_argv
from hushgrid_testbed.cluster.openings import Openings
from hushgrid_testbed.cluster.outages import Outages
from hushgrid_testbed.cluster.ports import Ports, check_free
from hushgrid_testbed.cluster.prepare import (
    Options,
    Stores,
    peers,
    prepare,
    release,
    sqlite_audit_log,
    sqlite_ledger,
)
from hushgrid_testbed.cluster.roles import StoreRole
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.summary import Summary, measure_usage, write_summary
from hushgrid_testbed.cluster.supervisor import Program, Supervisor
from hushgrid_testbed.cluster.swarm import SWARM_ENV, build_the_swarm, swarm_argv
from hushgrid_testbed.scenario.grid import Meter
from hushgrid_testbed.scenario.placement import place_agents
from hushgrid_testbed.scenario.scenario import Scenario
from hushgrid_testbed.transcripts.files import convert_logs

_POLL_S = 0.1
_RECORDS_AT_ONCE = 256
_CRASHES_AT_START = 3
_LOADING_S = 600.0
_CONNECTING_S = 5.0
_CONNECTING_S_A_HOME = 0.04  # in the largest emulator
_SWARMS_CONNECTING_S_A_HOME = 0.008
_OWN_PRICES_S = 5.0
_DELIVERY_S = 120.0
_LOG_BACK_S = 20.0
_SPARE_S = 300.0
"""Beyond a period and a deadline, how long the ledger may stand still before the run is given up."""


class RunFailed(Exception):
    """The cluster did not play the scenario to its end."""


class Launcher:
    def __init__(self, scenario: Scenario, out: Path, options: Options):
        self.scenario, self.options, self.run = scenario, options, RunFolder(out.absolute())
        self.host = place_agents(scenario, options.hosts, field=options.field, swarm=options.swarm)
        self.hosts = self.emulators = int(self.host.max()) + 1
        """Any of the swarm's processes are added to `hosts`, after the emulators."""
        self.records: list[Record] = []
        """What the ledger has shown so far."""
        self.programs: dict[str, Program] = {}
        """By node name. They, and the nodes' configs, may be changed before `start`."""
        self.faults: list[dict[str, Any]] = []
        """Lines for `faults.jsonl` beyond the kills, pauses and wipes of nodes, which are seen anyway."""
        self.orders: list[Given] | None = None if options.http else []
        """Lines for `orders.jsonl`. With None there is no such file, since anyone may use the console."""
        self.first_gate_at: float | None = None
        self.etcds: dict[StoreRole, EtcdCluster] = {}
        self.ports = Ports()
        allow_open_files()
        try:
            with new_folder(out):
                self._prepare()
        except BaseException:
            self.ports.close()
            raise
        self.nodes = Supervisor(self.run, list(self.programs.values()))
        self._disks = [HostDisk(self.run, host) for host in range(self.hosts)]
        self._reader = open_reader(self.ledger)
        self._audit_reader = open_audit_reader(self.audit_log)
        self._openings = Openings(self._audit_reader)
        self._log_created_at: float | None = None
        self._progress_s = time.monotonic()
        self._grid_meter: GridMeter | None = None
        if scenario.grid:
            meter = Meter(scenario.grid, self.prepared.provisioned.directory.fleet, scenario.each_interval())
            first = load_config(self.run.config("coordinator-0"), CoordinatorConfig)
            self._grid_meter = GridMeter(meter, scenario.settings.intervals, first, self.run.metered)

    @property
    def stores_serve(self) -> bool:
        """Every member of every etcd does."""
        return all(len(etcd.serving()) == MEMBERS for etcd in self.etcds.values())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def start(self) -> None:
        """Returns once every node has loaded its code and been let go."""
        self.nodes.start()
        started_s = time.monotonic()
        if not self._wait_until(self._loaded, _LOADING_S):
            raise RunFailed(f"the nodes did not start in {_LOADING_S:g} s: see {self.run.logs}")
        if period_s := self.options.period_s:
            # Loading shows how quick this machine is. Building the graph and connecting are still to come.
            ready_in_s = 2 + (time.monotonic() - started_s) + self.scenario.agents / 100_000
            if self.options.field:
                is_swarm = np.arange(self.hosts) >= self.emulators
                each_s = np.where(is_swarm, _SWARMS_CONNECTING_S_A_HOME, _CONNECTING_S_A_HOME)
                ready_in_s += _CONNECTING_S + (each_s * np.bincount(self.host)).max()
            self.first_gate_at = math.ceil((time.time() + ready_in_s) / period_s) * period_s
        if self._grid_meter:
            self._grid_meter.start()
        release(self.run, self.first_gate_at)
        self._progress_s = time.monotonic()

    def poll(self) -> None:
        """Bring `records` up to date. Raises `RunFailed` if the run can't go on."""
        with suppress(Unavailable):
            while fresh := self._reader.read(len(self.records), _RECORDS_AT_ONCE):
                self.records += fresh
                self.copy_openings()
                self._progress_s = time.monotonic()
        still_s = time.monotonic() - self._progress_s
        limit_s = 2 * (self.options.period_s or 0) + self.options.deadline_s + _SPARE_S
        if still_s > limit_s and len(self.records) < self.scenario.settings.intervals:
            raise RunFailed(
                f"interval {len(self.records)} has no record after {still_s:.0f} s: see {self.run.logs}"
            )

    def copy_openings(self) -> bool:
        """From the auditor's log, before anything befalls it. False if it is unavailable."""
        return self._openings.copy(len(self.records))

    def wait_for(self, interval: int, watch: Callable[[], None] = lambda: None) -> Record:
        """Its record, once committed. `watch` is called several times a second meanwhile."""

        def committed() -> bool:
            self.poll()
            watch()
            return interval < len(self.records)

        assert 0 <= interval < self.scenario.settings.intervals
        self._wait_until(committed, math.inf)
        return self.records[interval]

    def deliver(self, watch: Callable[[], None] = lambda: None) -> list[int]:
        """Wait for the last record, then for every host to journal it. Returns the hosts that never did."""
        last = self.scenario.settings.intervals - 1
        self.wait_for(last, watch)
        behind = [p.index for p in self.programs.values() if p.agents]  # an empty host is sent nothing

        def delivered() -> bool:
            behind[:] = [host for host in behind if not self._journalled(host, last)]
            watch()
            return not behind

        self._wait_until(delivered, _DELIVERY_S + 2 * self.scenario.settings.faults.slow_delay_ms / 1000)
        self._await_own_prices(self.records[last])
        return behind

    def _await_own_prices(self, record: Record) -> None:
        """They may follow the setpoints by a moment. A host that has restarted since the pass has none."""
        hosts = [p for p in self.programs.values() if p.agents and record.status == "fresh"]
        owing = [(self._disks[p.index], np.setdiff1d(p.agents, record.left_out).tolist()) for p in hosts]

        def saved() -> bool:
            owing[:] = [
                (disk, own) for disk, own in owing if not disk.all_hold(own, "prices", record.interval)
            ]
            return not owing

        self._wait_until(saved, _OWN_PRICES_S)

    def collect(self) -> Summary:
        """Read the ledger back, stop the nodes and write the run's files."""
        self._read_back()
        self._wait_until(self.copy_openings, _LOG_BACK_S)
        new_log_at = self._new_log_at()
        self.close()
        outages = Outages(self.run, self.records, self.nodes.deaths, self.nodes.pauses)
        seen = [fault for host in self.programs.values() if host.agents for fault in outages.faults(host)]
        seen += outages.server_faults(self.nodes.started_at)
        seen += outages.broker_faults(
            self.brokers, self.programs.values(), self.nodes.started_at, self.options.field
        )
        seen += outages.concentrator_faults(self.prepared.provisioned.published, self.nodes.started_at)
        seen += outages.auditor_wipes(new_log_at)
        clearing_s = gather(self.run, self.records, self._openings.lines, self.faults + seen)
        provisioned = self.prepared.provisioned
        fleet = provisioned.directory.fleet
        write_lines(self.run.root / "named.jsonl", named_lines(self.run, self.records, fleet))
        if self.orders is not None:
            write_lines(self.run.root / "orders.jsonl", self.orders)
        if self.options.record_transcripts:  # seals are bound to the directory as it was signed
            signed = read_directory(
                provisioned.folder / DIRECTORY_FILE, provisioned.authority.key.public_key()
            )
            secrets = Secrets(provisioned.seal_key, provisioned.directory.exchange_key, blur_key=b"")
            convert_logs(self.run.message_logs, signed.fleet, secrets, self.run.transcripts)
        homes = self.run.read_plan().homes
        usage = measure_usage(self.nodes.meter, self.nodes.deaths, self.records, clearing_s, homes)
        return write_summary(self.run, self.records, clearing_s, usage)

    def finish(self) -> Summary:
        """Revive every node, play what is left, and collect the results."""
        for name in self.programs:
            self.nodes.revive(name)
        self.deliver()
        return self.collect()

    def close(self) -> None:
        if self._grid_meter:
            self._grid_meter.close()
        self._reader.close()
        self._audit_reader.close()
        self.nodes.close()
        self.ports.close()
        for host in range(self.hosts):
            self.run.feed(host).unlink(missing_ok=True)
            self._disks[host].close()

    def _prepare(self) -> None:
        options = self.options
        if options.swarm:
            build_the_swarm()
        if options.http is not None:
            check_free(options.http, options.coordinators)
        stores = Stores(
            self._add_etcd("ledger") if options.ledger == "etcd" else sqlite_ledger(options.coordinators),
            self._add_etcd("auditor_store") if options.auditors > 1 else sqlite_audit_log(),
        )
        hosts = self.scenario.agents if options.field else self.hosts
        nodes = peers(self.hosts, options.coordinators, options.auditors, options.concentrator_count(hosts))
        self.addresses = {peer: f"127.0.0.1:{self.ports.reserve()}" for peer in nodes}
        self.brokers = [self._add_broker(number) for number in range(options.broker_count(hosts))]
        self.prepared = prepare(
            self.run, self.scenario, self.host, self.addresses, stores, options, self.brokers
        )
        self.host, self.hosts = self.prepared.host, int(self.prepared.host.max()) + 1
        self.ledger = load_table(self.run.config("coordinator-0"), LedgerFile).ledger
        self.audit_log = load_config(self.run.config("auditor-0"), AuditorConfig).log
        for peer in nodes:
            agents = np.flatnonzero(self.host == peer.number).tolist() if peer.role == "host" else []
            name = peer_name(peer)
            env = HUGE_PAGES if options.field and peer.role == "host" else {}
            self.programs[name] = Program(peer.role, peer.number, node_argv(self.run, name), agents, env)
        for number in range(self.emulators, self.hosts):
            name, agents = f"host-{number}", np.flatnonzero(self.host == number).tolist()
            self.programs[name] = Program("host", number, swarm_argv(self.run, name), agents, SWARM_ENV)

    def _add_broker(self, number: int) -> Server:
        name = server_name(number)
        config = self.run.setup / name / SERVER_CONFIG_FILE
        self.programs[name] = Program("broker", number, broker_argv(config))
        return Server(f"127.0.0.1:{self.ports.reserve()}", f"127.0.0.1:{self.ports.reserve()}")

    def _add_etcd(self, role: StoreRole) -> LedgerConfig:
        disks = [self.run.disk(f"{role}-{number}") for number in range(MEMBERS)]
        etcd = self.etcds[role] = provision_etcd(self.run.setup / role, disks, self.ports.reserve)
        for number, argv in enumerate(etcd.argv):
            self.programs[f"{role}-{number}"] = Program(role, number, argv)
        return etcd.ledger

    def _loaded(self) -> bool:
        swarm = (f"host-{number}" for number in range(self.emulators, self.hosts))
        if not all(self.run.loaded(name).exists() for name in (*map(peer_name, self.addresses), *swarm)):
            return False
        return self.stores_serve and self._begin_log()

    def _begin_log(self) -> bool:
        """An auditor would, but a slow one might do so after the first gate, and then have to refuse it."""
        with closing(open_audit_log(self.audit_log)) as log, suppress(Unavailable):
            self._log_created_at = log.newest().created_at
        return self._log_created_at is not None

    def _new_log_at(self) -> float | None:
        """When the auditor's log was last lost, if it was. One that can't be read is as good as lost."""
        with suppress(Unavailable):
            if newest := self._audit_reader.peek():
                return None if newest.created_at == self._log_created_at else newest.created_at
        return time.time()

    def _journalled(self, host: int, interval: int) -> bool:
        """Setpoints are the last thing that a host saves."""
        return self._disks[host].all_hold(self.programs[f"host-{host}"].agents, "setpoints", interval)

    def _read_back(self) -> None:
        """Afresh, and not from `records`: the files must show it if the ledger has lost or changed any."""
        read: list[Record] = []

        def complete() -> bool:
            with suppress(Unavailable):
                while page := self._reader.read(len(read), _RECORDS_AT_ONCE):
                    read.extend(page)
            return len(read) >= len(self.records)

        self._wait_until(complete, _DELIVERY_S)
        if not read:
            raise RunFailed(f"the ledger could not be read back: see {self.run.logs}")
        self.records = read

    def _wait_until(self, done: Callable[[], bool], timeout_s: float) -> bool:
        give_up_s = time.monotonic() + timeout_s
        while not done():
            if self.nodes.failure is not None:
                raise RunFailed(f"the nodes could not be kept running: {self.nodes.failure}")
            if self._grid_meter and self._grid_meter.failure:
                raise RunFailed(f"the grid connection's meter failed: {self._grid_meter.failure!r}")
            # Later on a node may fail for a while, on a full disk say, and the others carry on.
            if not self.records and (report := self.nodes.crash_loop(_CRASHES_AT_START)):
                raise RunFailed(report)
            if time.monotonic() > give_up_s:
                return False
            time.sleep(_POLL_S)
        return True
