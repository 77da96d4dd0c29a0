"""Gives each process of homes a tenth of a core, by making it share one with a busy loop of higher priority.

Stopping and continuing the processes would do too, but `run` would record each stop as a stall, and `check`
would then excuse every home.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from hushgrid_testbed.cluster.launcher import Launcher

_NICENESS = 10  # Linux weighs that 110, against 1,024
_BUSY_LOOP = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


@contextmanager
def starved(launcher: Launcher) -> Iterator[None]:
    """Enter it before the launcher starts. The other nodes keep to the remaining cores."""
    hosts = [program for program in launcher.programs.values() if program.role == "host"]
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= len(hosts):
        sys.exit(f"starving {len(hosts)} processes takes more than {len(cores)} cores: use fewer --emulators")
    remaining = ",".join(map(str, cores[: -len(hosts)]))
    for program in launcher.programs.values():
        if program.role != "host":
            program.argv = ["taskset", "-c", remaining, *program.argv]
    with ExitStack() as stack:
        for program, core in zip(hosts, cores[-len(hosts) :], strict=True):
            on_the_core = ["taskset", "-c", str(core)]
            program.argv = [*on_the_core, "nice", "-n", str(_NICENESS), *program.argv]
            busy = stack.enter_context(subprocess.Popen([*on_the_core, sys.executable, "-c", _BUSY_LOOP]))
            stack.callback(busy.kill)
        yield


def shares_of_a_core(launcher: Launcher) -> list[float]:
    """For each process of homes, ascending: of the time in which it wanted to run, the share that it did."""
    shares = []
    for program in launcher.programs.values():
        if program.role == "host" and (pid := launcher.nodes.pid(program.name)):
            ran_ns, waited_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
            shares.append(round(ran_ns / max(1, ran_ns + waited_ns), 3))
    return sorted(shares)
