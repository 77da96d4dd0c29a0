"""Keeps a run's processes alive, and `processes.json` true.

One thread starts and reaps every process, because a tethered process dies with the thread that started it.
A process that dies is started again, unless it is held down. A paused one is alive, and is left alone.
Each has its own process group, so that Ctrl-C reaches only the launcher and a kill takes its children too.
"""

import math
import os
import signal
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.system.files import replace_file
from hushgrid_testbed.cluster.meter import Meter
from hushgrid_testbed.cluster.roles import STORE_ROLES, ProcessRole
from hushgrid_testbed.cluster.run_folder import RunFolder

_TETHER = Path(__file__).with_name("tether.py")
_RESTART_S = 0.2
_SLOWEST_RESTART_S = 3.0
_STEADY_S = 10.0
_GRACE_S = 3.0
_LOG_TAIL_BYTES = 2000


@dataclass
class Program:
    role: ProcessRole
    index: int
    argv: list[str]
    agents: list[int] = field(default_factory=list)
    env: dict[str, str] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return f"{self.role}-{self.index}"


class Death(NamedTuple):
    name: str
    at: float
    """Unix seconds."""
    code: int
    """The exit status, or minus the signal."""

    @property
    def crash(self) -> bool:
        """It failed by itself. A node that is asked to stop exits with 0."""
        return self.code not in (0, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT)


@dataclass
class Pause:
    name: str
    at: float
    until: float = math.inf


@dataclass
class _Slot:
    program: Program
    agents_json: msgspec.Raw
    pid: int = 0
    """Of its newest process, dead or alive."""
    alive: bool = False
    held: bool = False
    pause: Pause | None = None
    started_s: float = 0.0
    due_s: float = 0.0
    crashes_in_a_row: int = 0


class Supervisor:
    """Every method may be called from any thread."""

    def __init__(self, run: RunFolder, programs: Sequence[Program]):
        self._run = run
        self._slots = {p.name: _Slot(p, msgspec.Raw(msgspec.json.encode(p.agents))) for p in programs}
        self._changed = threading.Condition()
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._supervise, name="supervisor", daemon=True)
        self.meter = Meter()
        self.deaths: list[Death] = []
        self.pauses: list[Pause] = []
        self.started_at: dict[str, list[float]] = {name: [] for name in self._slots}
        """By name, in Unix seconds."""
        self.failure: Exception | None = None
        """What stopped the supervisor, and with it every process."""

    @property
    def names(self) -> list[str]:
        return list(self._slots)

    def start(self) -> None:
        self._thread.start()

    def pid(self, name: str) -> int | None:
        with self._changed:
            return self._slots[name].pid if self._slots[name].alive else None

    def kill(self, name: str, *, hold: bool = False) -> None:
        """SIGKILL, returning once it is dead. If held, it stays down until `revive`."""
        with self._changed:
            slot = self._slots[name]
            slot.held |= hold
            victim = slot.pid
            _signal(slot, signal.SIGKILL)
            self._changed.wait_for(lambda: not slot.alive or slot.pid != victim, timeout=60)

    def pause(self, name: str) -> None:
        with self._changed:
            _signal(self._slots[name], signal.SIGSTOP)

    def revive(self, name: str) -> None:
        """Undo a pause or a hold."""
        with self._changed:
            self._slots[name].held = False
            _signal(self._slots[name], signal.SIGCONT)

    def crash_loop(self, times: int) -> str | None:
        """A report on a node that has failed this many times in a row, soon after starting."""
        for name, slot in self._slots.items():
            if slot.crashes_in_a_row >= times:
                with self._run.log(name).open("rb") as log:
                    log.seek(max(0, log.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES))
                    tail = log.read().decode(errors="replace").rstrip()
                return f"{name} fails each time it starts. {self._run.log(name)} ends:\n{tail}"
        return None

    def close(self) -> None:
        """Returns once every process is gone."""
        self._closing.set()
        if self._thread.is_alive():
            self._thread.join()

    def _supervise(self) -> None:
        tick_s = max(0.02, 0.0002 * len(self._slots))
        try:
            while not self._closing.is_set():
                with self._changed:
                    self._reap()
                    self._start_due()
                if self._closing.wait(tick_s) or self.meter.due:
                    self.meter.sample((s.program.role, s.pid) for s in self._slots.values() if s.alive)
        except Exception as error:
            self.failure = error
        finally:
            self._stop_all()

    def _reap(self) -> None:
        for slot in self._slots.values():
            if not slot.alive:
                continue
            pid, status, usage = os.wait4(slot.pid, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
            if not pid:
                continue
            if slot.pause is not None:
                slot.pause.until, slot.pause = time.time(), None
            if os.WIFSTOPPED(status):
                slot.pause = Pause(slot.program.name, time.time())
                self.pauses.append(slot.pause)
            elif not os.WIFCONTINUED(status):
                self.meter.retire(slot.program.role, usage.ru_utime + usage.ru_stime)
                self._bury(slot, Death(slot.program.name, time.time(), os.waitstatus_to_exitcode(status)))

    def _bury(self, slot: _Slot, death: Death) -> None:
        early = death.crash and time.monotonic() - slot.started_s < _STEADY_S
        slot.alive, slot.crashes_in_a_row = False, slot.crashes_in_a_row + 1 if early else 0
        slot.due_s = time.monotonic() + min(_SLOWEST_RESTART_S, _RESTART_S * (1 + slot.crashes_in_a_row))
        if not self._closing.is_set():
            self.deaths.append(death)
        self._changed.notify_all()

    def _start_due(self) -> None:
        now_s = time.monotonic()
        due = [slot for slot in self._slots.values() if not (slot.alive or slot.held or slot.due_s > now_s)]
        for slot in due:
            slot.pid, slot.alive, slot.started_s = self._spawn(slot.program), True, time.monotonic()
            self.started_at[slot.program.name].append(time.time())
        if due:
            self._publish()

    def _spawn(self, program: Program) -> int:
        log = self._run.log(program.name)
        log.parent.mkdir(exist_ok=True)
        with suppress(OSError):  # someone may be wiping it right now; the node makes it too
            self._run.disk(program.name).mkdir(parents=True, exist_ok=True)
        return os.posix_spawn(
            sys.executable,
            [sys.executable, "-I", "-S", str(_TETHER), str(os.getpid()), *program.argv],
            {"OPENBLAS_NUM_THREADS": "1", **os.environ, **program.env},
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_OPEN, 1, str(log), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
            setpgroup=0,
        )

    def _publish(self) -> None:
        listed = [
            {
                "role": slot.program.role,
                "index": slot.program.index,
                "pid": slot.pid,
                "dir": str(self._run.disk(name).relative_to(self._run.root)),
                "agents": slot.agents_json,
            }
            for name, slot in self._slots.items()
            if slot.pid  # a reader that signalled pid 0 would hit its own process group
        ]
        replace_file(self._run.root / "processes.json", msgspec.json.encode(listed), durable=False)

    def _stop_all(self) -> None:
        """Members of an etcd get no grace: they would spend it handing the lead to each other."""
        self._closing.set()
        with self._changed:
            for slot in self._slots.values():
                _signal(slot, signal.SIGKILL if slot.program.role in STORE_ROLES else signal.SIGTERM)
                _signal(slot, signal.SIGCONT)
            kill_at_s = time.monotonic() + _GRACE_S
            while alive := [slot for slot in self._slots.values() if slot.alive]:
                for slot in alive if time.monotonic() > kill_at_s else []:
                    _signal(slot, signal.SIGKILL)
                time.sleep(0.01)
                self._reap()


def _signal(slot: _Slot, number: signal.Signals) -> None:
    """Safe from pid reuse: a live slot's process has not been reaped."""
    if slot.alive:
        with suppress(ProcessLookupError):
            os.killpg(slot.pid, number)
