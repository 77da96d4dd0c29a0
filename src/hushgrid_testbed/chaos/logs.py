"""What a campaign reads from its nodes' logs: the commits and errors that they report, and their failures."""

from collections.abc import Iterator, Sequence
from typing import Any

from hushgrid_testbed.chaos.history import Sighting
from hushgrid_testbed.chaos.storms import of_role
from hushgrid_testbed.chaos.witness import true_time
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.cluster.supervisor import Death


def logged_commits(run: RunFolder, names: Sequence[str]) -> Iterator[Sighting]:
    """A log's times are by a clock that may have jumped, so these count as seen only now."""
    now = true_time()
    for name in of_role(names, "coordinator"):
        for line in _events(run, name):
            if line["event"] == "committed":
                yield Sighting(name, now, now, line["interval"], None, line["price"], "log")


def failures(run: RunFolder, names: Sequence[str], deaths: Sequence[Death]) -> Iterator[str]:
    for death in deaths:
        if death.crash:
            yield f"{death.name} exited with status {death.code}"
    for name in names:
        for line in _events(run, name):
            if "traceback" in line:
                yield f"{name} logged {line['traceback'].strip().splitlines()[-1]}"


def errors(run: RunFolder, name: str) -> list[str]:
    lines = (line for line in _events(run, name) if line["level"] == "error")
    return sorted({f"{line['event']} {line.get('file', '')}".strip() for line in lines})


def _events(run: RunFolder, name: str) -> Iterator[dict[str, Any]]:
    return (line for line in read_lines(run.log(name)) if isinstance(line, dict) and "event" in line)
