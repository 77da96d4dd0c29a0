"""Drives `hushgrid run` from outside, through its command line and `processes.json` alone."""

import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psutil

from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import Recipe, generate
from tests.support import eventually

HUSHGRID = [sys.executable, "-m", "hushgrid.cli"]


def made(tmp_path: Path, intervals: int, faults: Faults | None = None, hosts: int = 6) -> tuple[Path, Path]:
    """A small scenario, and where its run is to go."""
    recipe = Recipe(300, 12, intervals, hosts=hosts, price_jumps=True, faults=faults or Faults())
    generate(tmp_path / "scenario", recipe)
    return tmp_path / "scenario", tmp_path / "run"


def hushgrid(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*HUSHGRID, *map(str, arguments)], capture_output=True, text=True, check=False)


@contextmanager
def running(scenario: Path, out: Path, *flags: object) -> Iterator[subprocess.Popen[str]]:
    """Yields once the first interval's line has been printed."""
    command = [*HUSHGRID, "run", *map(str, (scenario, "--out", out, *flags))]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            assert launcher.stdout and any(line.split()[:1] == ["0"] for line in launcher.stdout)
            yield launcher
        finally:
            launcher.kill()


def processes(out: Path) -> dict[str, dict[str, Any]]:
    return {f"{p['role']}-{p['index']}": p for p in json.loads((out / "processes.json").read_text())}


def lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def state(pid: int) -> str:
    """As in proc(5), with "X" for any process that has ended."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0].replace("Z", "X")
    except OSError:
        return "X"


def wipe_and_kill(out: Path, name: str) -> dict[str, Any]:
    victim = processes(out)[name]
    os.kill(victim["pid"], signal.SIGSTOP)
    eventually(lambda: state(victim["pid"]) == "T")
    shutil.rmtree(out / victim["dir"])
    os.kill(victim["pid"], signal.SIGKILL)
    return victim


def assert_checks_clean(scenario: Path, out: Path) -> None:
    verdict = hushgrid("check", scenario, out)
    assert verdict.returncode == 0, verdict.stdout + verdict.stderr


def callers(broker: psutil.Process) -> list[Any]:
    """Its ends of all its connections but its guard's."""
    ends = [end for end in broker.net_connections() if end.status == "ESTABLISHED"]
    guards = {end.laddr for guard in broker.children(recursive=True) for end in guard.net_connections()}
    return [end for end in ends if end.raddr not in guards]
