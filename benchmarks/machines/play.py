"""One machine's part in a run, from starting its nodes until the last interval has been dealt with.

Machines need no orders beyond the same command, given to each at roughly the same time. A coordinator starts
only when every host has been up for a while, so that no link is first dialled inside a clearing. In the
field it starts at once, since homes leave a broker that brings no beacon, and its first gate waits for them.
Nodes that die are restarted. After a power cut, or on an empty machine, give the same command again.
"""

import os
import sys
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.machines import clocks
from benchmarks.machines.layout import STORE_PORTS, Layout
from benchmarks.machines.logbook import Logbook, append, entries
from benchmarks.machines.samples import keep_sampling
from benchmarks.machines.strikes import Strikes
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.ledger.audit.location import open_audit_reader
from hushgrid.ledger.location import LedgerConfig, LedgerFile, open_reader
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.times import StoredTimes
from hushgrid.protocol.ledger import LedgerReader, Unavailable
from hushgrid.protocol.record import Record
from hushgrid.protocol.times import IntervalTimes
from hushgrid.services.coordinator.config import HEALTH_FILE, CoordinatorConfig
from hushgrid.services.host.journal import FileJournal
from hushgrid.system.config import load_table
from hushgrid.system.process import allow_open_files
from hushgrid.system.tcp import default_listen
from hushgrid.transport.config import load_config
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.disks import HostDisk
from hushgrid_testbed.cluster.node import HUGE_PAGES, node_argv
from hushgrid_testbed.cluster.openings import Line, Openings
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.supervisor import Program, Supervisor
from hushgrid_testbed.cluster.swarm import SWARM_ENV, swarm_argv

_TICK_S, _VICTIM_TICK_S, _LEDGER_EVERY_S = 0.2, 0.01, 0.5
_LAST_HOST_S = 30.0
_AFTER_THE_LAST_GATE_S, _DESERTED_S = 30.0, 12.0
_LINGER_S, _LONGEST_LINGER_S = 1.5, 15.0
_FIELD_LINGER_S_A_HOME, _LONGEST_FIELD_LINGER_S = 2e-3, 15.0


class GaveUp(Exception):
    """The time allowed has passed."""


class _Worker(Program):
    """It has the role of its replica."""

    @property
    def name(self) -> str:
        return f"worker-{self.index}"


class Player:
    def __init__(self, layout: Layout, index: int, work: Path, timeout_s: float, settle_s: float) -> None:
        self._layout, self._index, self._machine = layout, index, layout.machines[index]
        self._run, self._book = RunFolder(work.absolute()), Logbook(work)
        self._give_up_s, self._settle_s = time.monotonic() + timeout_s, settle_s
        field = self._run.read_plan().field
        self._swarm = field.swarm if field else []
        self._nodes = Supervisor(self._run, [self._program(name) for name in self._machine.names])
        self._deaths_noted = 0
        self._back_at: float | None = None
        self._omen = self._omen_of_death()
        self._strikes = Strikes(layout, self._machine, self._run, self._nodes)
        self._is_leading = False

    def play(self) -> None:
        if self._book.alive.exists():
            self._note_deaths_at(self._book.alive.stat().st_mtime)
        if self._machine.coordinator is not None:
            self._nodes.kill(f"coordinator-{self._machine.coordinator}", hold=True)
        allow_open_files()
        self._nodes.start()
        self._strikes.start()
        if self._layout.field:
            keep_sampling(self._book.samples, self._nodes.names, self._nodes.pid)
            clocks.ask_time(self._layout, self._index, self._book.clock, self._strikes.hear_of_a_leader)
        try:
            if self._machine.is_central:
                self._serve()
            elif self._machine.host is not None:
                self._host(self._machine.host)
            else:  # its servers serve other machines' homes too, so it stays while the coordinators do
                self._wait(self._deserted)
        finally:
            self._nodes.close()
            for pause in self._nodes.pauses:
                append(self._book.pauses, pause)
            meter = self._nodes.meter
            used = {"cpu_s": meter.cpu_s(0, time.time()), "memory_bytes": meter.peak_memory_bytes()}
            append(self._book.processes, {"started_at": self._nodes.started_at, **used})

    def _host(self, number: int) -> None:
        self._wait(self._run.starts(number).exists)
        clocks.ask_time(self._layout, self._index, self._book.clock, self._strikes.hear_of_a_leader)
        journal, last = FileJournal(self._run.journal(number), None), self._layout.recipe.intervals - 1
        self._wait(lambda: journal.load("setpoints", last) is not None or self._deserted())
        self._wait(lambda: False, _LINGER_S / 3 + self._vigil_s())

    def _deserted(self) -> bool:
        """No coordinator's machine tells the time any more. Before the last gate, that may be a cut."""
        clock, timetable = self._book.clock, self._layout.timetable
        last_gate_at = timetable.gate_at(self._layout.recipe.intervals - 1) or 0.0
        may_be_over = self._layout.field or not self._layout.timetabled
        return (
            may_be_over
            and clock.exists()
            and time.time() > max(last_gate_at + _AFTER_THE_LAST_GATE_S, clock.stat().st_mtime + _DESERTED_S)
        )

    def _serve(self) -> None:
        number, layout = self._machine.coordinator, self._layout
        if number is not None:
            askers = clocks.tell_time(layout, self._index, lambda: self._is_leading)
            if not (layout.timetabled or layout.field or self._book.seen.exists()):
                self._await_hosts(askers)
            self._nodes.revive(f"coordinator-{number}")
        with closing(open_reader(self._store("ledger"))) as reader:
            seen = len(entries(self._book.seen))
            self._read(reader, seen, lambda record: append(self._book.seen, (time.time(), record.body)))
            records = self._read(reader, 0, lambda _: None)
        self._wait(lambda: False, _LINGER_S + self._field_linger_s())
        ending = {
            "records": [record.body for record in records],
            "openings": self._openings(),
            "cpu_s": self._nodes.meter.cpu_s(records[0].gate_closed_at, records[-1].committed_at),
            "clearing_s": self._health().get("clearing_s", {}),
            "times": self._times(),
        }
        append(self._book.ending, ending)
        self._wait(lambda: layout.field or self._hosts_gone(), _LONGEST_LINGER_S + self._vigil_s())
        self._wait(lambda: False, _LINGER_S)  # the other machines need a quorum to read the ledger back

    def _openings(self) -> list[Line]:
        with closing(open_audit_reader(self._store("auditor_store"))) as reader:
            openings = Openings(reader)
            self._wait(lambda: openings.copy(0), _LONGEST_LINGER_S)
        return openings.lines

    def _times(self) -> list[IntervalTimes]:
        if self._machine.coordinator is None:
            return []
        config = load_config(self._run.config(f"coordinator-{self._machine.coordinator}"), CoordinatorConfig)
        with closing(open_notices(config.ledger)) as notices, suppress(Unavailable):
            stored = StoredTimes(notices, Signer.from_files(config))
            return [*stored.read(0, self._layout.recipe.intervals).values()]
        return []

    def _store(self, role: str) -> LedgerConfig:
        return load_table(self._run.setup / role / "client" / "ledger.toml", LedgerFile).ledger

    def _vigil_s(self) -> float:
        """The living stay until the dead are back and have caught up."""
        kills = self._layout.kills
        return kills.down_s if kills and not self._book.struck.exists() else 0.0

    def _field_linger_s(self) -> float:
        """For the last record to reach every home, and those that crashed to catch up."""
        linger_s = _LONGEST_LINGER_S / 2 + _FIELD_LINGER_S_A_HOME * self._layout.recipe.homes
        return min(linger_s, _LONGEST_FIELD_LINGER_S) if self._layout.field else 0.0

    def _hosts_gone(self) -> bool:
        return all(host["state"] == "gone" for host in self._health().get("hosts", []))

    def _await_hosts(self, askers: set[int]) -> None:
        """Among a thousand machines, a few may never come."""
        self._wait(lambda: len(askers) >= 0.9 * self._layout.hosts)
        self._wait(lambda: len(askers) >= self._layout.hosts, _LAST_HOST_S)
        self._wait(lambda: False, self._settle_s)

    def _read(self, reader: LedgerReader, first: int, each: Callable[[Record], None]) -> list[Record]:
        records: list[Record] = []
        while first + len(records) < self._layout.recipe.intervals:
            self._wait(lambda: False, _LEDGER_EVERY_S)
            self._is_leading = bool(self._layout.strikes and self._health().get("leading"))
            with suppress(Unavailable):
                for record in reader.read(first + len(records), 256):
                    each(record)
                    records.append(record)
        return records

    def _health(self) -> dict[str, Any]:
        path = self._run.disk(f"coordinator-{self._machine.coordinator}") / HEALTH_FILE
        return msgspec.json.decode(path.read_bytes())["health"] if path.exists() else {}

    def _wait(self, done: Callable[[], bool], at_most_s: float = np.inf) -> None:
        until_s = time.monotonic() + at_most_s
        while not done() and time.monotonic() < until_s:
            if time.monotonic() > self._give_up_s:
                raise GaveUp
            self._book.alive.touch()
            self._strike()
            for death in self._nodes.deaths[self._deaths_noted :]:
                append(self._book.deaths, death)
                self._deaths_noted += 1
            time.sleep(_VICTIM_TICK_S if self._omen else _TICK_S)

    def _omen_of_death(self) -> Callable[[], bool] | None:
        kills, host = self._layout.kills, self._machine.host
        if kills is None or self._book.struck.exists():
            return None
        if self._layout.is_victim(self._machine) and (field := self._run.read_plan().field):
            emulator = self._machine.emulators[0]
            disk, homes = HostDisk(self._run, emulator), field.agents_of(emulator)
            return lambda: any(disk.all_hold([home], "passes", kills.interval) for home in homes[:3])
        if self._layout.is_victim(self._machine):
            return lambda: (
                FileJournal(self._run.journal(host), None).load("passes", kills.interval) is not None
            )
        return None if self._machine.coordinator is None else self._book.doomed.exists

    def _strike(self) -> None:
        """Kill all that this machine runs when its time has come, and bring it back later."""
        if self._omen and self._layout.kills and self._omen():
            self._book.struck.touch()
            self._omen, self._back_at = None, time.monotonic() + self._layout.kills.down_s
            for name in reversed(self._nodes.names):
                if not (self._layout.field and name.startswith("host")):
                    self._nodes.kill(name, hold=True)
        if self._back_at is not None and time.monotonic() > self._back_at:
            self._back_at = None
            for name in self._nodes.names:
                self._nodes.revive(name)

    def _note_deaths_at(self, at: float) -> None:
        for name in self._machine.names:
            append(self._book.deaths, (name, at, -9))

    def _program(self, name: str) -> Program:
        role, number = name.split("-")
        path = {"PYTHONPATH": os.pathsep.join(sys.path)}
        if role == "broker":
            argv = broker_argv(self._run.setup / name / SERVER_CONFIG_FILE)
            return Program(role, int(number), argv, env=path)
        if role == "worker":
            port = self._layout.ports_after_the_brokers(self._machine)[name]
            listen = f"{default_listen(f'{self._machine.address}:{port}')[0] or '0.0.0.0'}:{port}"
            argv = ["auditor", str(self._run.config(f"auditor-{self._machine.replica}")), "--worker", listen]
            argv = [sys.executable, "-P", "-m", "hushgrid.cli", *argv]
            return _Worker("auditor", int(number), argv, env=path)
        if role == "host" and int(number) in self._swarm:
            env = SWARM_ENV | {"PYTHONPATH": os.pathsep.join([SWARM_ENV["PYTHONPATH"], *sys.path])}
            return Program(role, int(number), swarm_argv(self._run, name), env=env)
        if self._layout.field and role in ("host", "concentrator"):
            env = path | HUGE_PAGES if role == "host" else path
            return Program(role, int(number), node_argv(self._run, name), env=env)
        argv = ["benchmarks.machines.node", str(self._run.root), name]
        if role in STORE_PORTS:
            config = self._run.setup / role / f"member-{number}" / "member.toml"
            argv = ["hushgrid.cli", "ledger", "member", str(config)]
        elif role == "auditor":
            argv = ["hushgrid.cli", "auditor", str(self._run.config(name))]
        return Program(role, int(number), [sys.executable, "-P", "-m", *argv], env=path)
