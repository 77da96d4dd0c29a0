"""Runs the shell blocks of docs/walkthrough.md, changing only its folders, its ports and its period."""

import contextlib
import os
import random
import re
import signal
import subprocess
from pathlib import Path

from tests.support import free_port

ROOT = Path(__file__).parents[1]


def free_hundred() -> int:
    """A hundred ports in a row, below those that the kernel hands out and the demo's in CI."""
    for hundred in random.sample(range(110, 200), 50):
        with contextlib.suppress(OSError):
            for port in range(100 * hundred, 100 * hundred + 100):
                free_port(port)
            return hundred
    raise AssertionError("no free ports")


def run_page(folder: Path, venv: Path) -> str:
    """Returns what it printed. It runs outside the clone, so it can use only what is installed in `venv`."""
    script = "".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/walkthrough.md").read_text(), re.DOTALL))
    script = re.sub(r"\b74(?=\d\d\b)", str(free_hundred()), script)
    for old, new in (
        ("/tmp/hushgrid-walkthrough", folder),
        ("$PWD/.venv/bin", venv / "bin"),
        ("--period-s 10", "--period-s 5"),
    ):
        assert old in script
        script = script.replace(old, str(new))
    output = folder.with_name("output")
    with output.open("w") as file:
        shell = subprocess.Popen(
            ["bash", "-ec", script], cwd=folder.parent, stdout=file, stderr=file, process_group=0
        )
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                shell.wait(300)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    logs = "".join(f"\n--- {log.name}\n{log.read_text()[-1500:]}" for log in sorted(folder.glob("logs/*")))
    assert shell.wait() == 0, output.read_text() + logs
    return output.read_text()
