"""Runs a home or a host as a child, installs what the board's plan names, and carries out `trials.decide`."""

import contextlib
import ctypes
import logging
import os
import random
import select
import signal
import subprocess
import threading
import time
from collections.abc import Collection, Sequence
from functools import partial
from pathlib import Path

import msgspec

from hushgrid.services.host.reports import DESCRIPTOR_VARIABLE, Report
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.updates.installations import ORIGINAL, Installations, release_for
from hushgrid.updates.mirror import Mirror, NoUpdate
from hushgrid.updates.node import Node
from hushgrid.updates.trials import RESTART_PERIODS, Moment, Run, Saved, Wanted, decide

SOFTWARE_FOLDER = "software"
STATUS_FILE = "status.txt"
_STATE_FILE = "state.json"
_TRUST_FOLDER = "trust"
_LOOK_EVERY_S = 0.2
_RESTART_AFTER_S = 2.0
_STOP_WITHIN_S = 2.0, 20.0  # the least and the most. The systemd unit allows 30
_PIPE_BYTES = 1 << 16
_PR_SET_PDEATHSIG = 1

log = logging.getLogger(__name__)


class Disk:
    """A box's folder of software."""

    def __init__(self, folder: Path, role: str) -> None:
        self.folder = folder
        self.installations = Installations(folder, role)

    def load(self) -> Saved:
        """Returns a state whose settled installation is there."""
        with contextlib.suppress(OSError, ValueError):
            saved = msgspec.json.decode((self.folder / _STATE_FILE).read_bytes(), type=Saved)
            if self.installations.has(saved.settled):
                return saved
        return Saved()

    def save(self, saved: Saved) -> None:
        replace_file(self.folder / _STATE_FILE, msgspec.json.encode(saved))

    def follow_the_plan(self, node: Node, in_use: Collection[str]) -> Wanted:
        """Installs what the newest plan gives this host. Raises `NoUpdate` or `OSError`."""
        if (source := node.updates()) is None:
            raise NoUpdate("the board has not said where its releases are")
        mirror = Mirror(self.folder / _TRUST_FOLDER, source)
        plan = mirror.plan()
        self.installations.keep_only(in_use)
        release = release_for(plan, node.number)
        return Wanted(self.installations.install(mirror, plan, release) if release else ORIGINAL, plan.number)


class Box:
    def __init__(self, disk: Disk, node: Node, arguments: Sequence[str], check_s: float) -> None:
        """`arguments` follow the role in the child's command line."""
        self._disk = disk
        self._node = node
        self._arguments = arguments
        self._check_s = check_s
        self._saved = disk.load()
        self._run = Run.begun(self._saved.settled, self._now())
        self._checked: tuple[Wanted | None, str | None] = None, None
        """What the plan last named, and why the box can't turn to that. Only the checking thread sets it."""
        self._clock_behind_s = 0.0
        self._status = ""
        self._stopping = False
        self._reports, self._childs_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve(self) -> None:
        """Until SIGTERM or SIGINT."""
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, self._stop_soon)
        self._start()
        threading.Thread(target=self._keep_checking, name="updates", daemon=True).start()
        try:
            while not self._stopping:
                self._listen(_LOOK_EVERY_S)
                self._step()
                self._show_status()
        finally:
            self._stop()

    # The child.

    def _start(self) -> None:
        """The child dies with the box, or it would keep the next box's child out of its folder."""
        self._started_at = time.monotonic()
        self._child = subprocess.Popen(
            [*self._disk.installations.command(self._run.installation), *self._arguments],
            env=os.environ | {DESCRIPTOR_VARIABLE: str(self._childs_end)},
            pass_fds=[self._childs_end],
            preexec_fn=partial(ctypes.CDLL(None).prctl, _PR_SET_PDEATHSIG, signal.SIGKILL),
        )

    def _stop_soon(self, *_: object) -> None:
        self._stopping = True

    def _stop(self) -> None:
        least_s, most_s = _STOP_WITHIN_S
        self._child.terminate()
        try:
            self._child.wait(min(max(least_s, RESTART_PERIODS * self._node.timetable.period_s), most_s))
        except subprocess.TimeoutExpired:
            self._child.kill()
            self._child.wait()
        self._listen(0)

    def _listen(self, wait_s: float) -> None:
        if select.select([self._reports], [], [], wait_s)[0]:
            for line in os.read(self._reports, _PIPE_BYTES).splitlines():
                with contextlib.suppress(ValueError):
                    report = msgspec.json.decode(line, type=Report)
                    self._run = self._run.hearing(report, self._now())
                    self._clock_behind_s = report.clock_behind_s

    # Switching.

    def _now(self) -> float:
        return time.monotonic() / self._node.timetable.period_s

    def _step(self) -> None:
        gates, market_s = self._node.timetable, time.time() + self._clock_behind_s
        moment = Moment(self._now(), (market_s - gates.first_gate_at) / gates.period_s, self._child.poll())
        if self._stopping:  # the same signal may have stopped the child
            return
        wanted, problem = self._checked
        is_ready = wanted and not problem and self._disk.installations.has(wanted.installation)
        saved, installation = decide(self._saved, self._run, wanted if is_ready else None, moment)
        has_to_restart = (
            moment.exit_code is not None and time.monotonic() > self._started_at + _RESTART_AFTER_S
        )
        if has_to_restart and self._is_damaged(installation):
            saved, installation = Saved(), ORIGINAL
        self._save(saved)
        if installation != self._run.installation:
            self._stop()
            self._run = Run.begun(installation, self._now())
            self._start()
        elif has_to_restart:
            self._start()

    def _is_damaged(self, installation: str) -> bool:
        """One that has worked and no longer loads is disowned, so that it is installed afresh."""
        installations = self._disk.installations
        problem = installation != ORIGINAL and installations.load_problem(installation)
        if not problem or self._stopping:
            return False
        log.error("%s is damaged: %s", installation, problem)
        with contextlib.suppress(OSError):
            installations.disown(installation)
        return True

    def _save(self, saved: Saved) -> None:
        """A full disk must not keep a box from going back."""
        if saved != self._saved:
            try:
                self._disk.save(saved)
            except OSError as error:
                log.error("the box's state can't be saved: %s", error)
            self._saved = saved

    # Following the plan.

    def _keep_checking(self) -> None:
        while True:
            wanted = self._checked[0]
            try:
                wanted = self._disk.follow_the_plan(self._node, self._in_use())
                self._checked = wanted, self._load_problem(wanted)
            except Exception as error:  # whatever it is, the next plan may mend it
                is_expected = isinstance(error, NoUpdate | OSError | BadInput)
                self._checked = wanted, str(error) if is_expected else repr(error)
            time.sleep(self._check_s * random.uniform(0.5, 1))

    def _in_use(self) -> set[str]:
        saved, wanted = self._saved, self._checked[0]
        others = filter(None, (wanted, saved.trial.of if saved.trial else None))
        return {saved.settled, self._run.installation, *(each.installation for each in others)}

    def _load_problem(self, wanted: Wanted) -> str | None:
        """A host that works is not stopped for a release that can't even load."""
        if self._checked == (wanted, None) or wanted.installation == self._run.installation:
            return None
        problem = self._disk.installations.load_problem(wanted.installation)
        return problem and f"{wanted.installation} does not start ({problem})"

    def _show_status(self) -> None:
        saved, running, (wanted, problem) = self._saved, self._run.installation, self._checked
        lines = [f"Running {running}{'' if running == saved.settled else ', on trial'}."]
        if saved.trial and saved.trial.failure:
            lines.append(f"Went back from {saved.trial.of.installation}: {saved.trial.failure}.")
        if problem:
            lines.append(f"No update: {problem}.")
        elif wanted and wanted.installation != running:
            lines.append(f"The plan names {wanted.installation}, which is installed.")
        if (status := " ".join(lines)) != self._status:
            self._status = status
            is_troubled = problem or (saved.trial and saved.trial.failure)
            log.log(logging.WARNING if is_troubled else logging.INFO, "%s", status)
            with contextlib.suppress(OSError):
                replace_file(self._disk.folder / STATUS_FILE, f"{status}\n".encode(), durable=False)
