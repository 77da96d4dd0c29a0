"""What a run's processes use of their machine."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

from hushgrid_testbed.cluster.launcher import Launcher


class Use(NamedTuple):
    memory_mb: float
    """It leaves out mapped files, such as libraries and etcd's database."""
    open_files: float
    threads: float
    cpu_s: float
    disk_files: float
    disk_mb: float
    log_mb: float


def use_of(launcher: Launcher, name: str) -> Use:
    """Returns that of a node, with its children's."""
    process = psutil.Process(launcher.nodes.pid(name))
    own, sizes = [process, *process.children()], [*_sizes(launcher.run.disk(name))]
    return Use(
        memory_mb=sum(info.rss - info.shared for info in map(psutil.Process.memory_info, own)) / 1e6,
        open_files=sum(each.num_fds() for each in own),
        threads=sum(each.num_threads() for each in own),
        cpu_s=sum(sum(each.cpu_times()[:2]) for each in own),
        disk_files=len(sizes),
        disk_mb=sum(sizes) / 1e6,
        log_mb=launcher.run.log(name).stat().st_size / 1e6,
    )


def _sizes(folder: Path) -> Iterator[int]:
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            yield path.stat().st_size
