"""The `Stage` of a real host process: it really sleeps, really dies, and keeps its notes off its own disk."""

import os
import signal
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec


class ProcessStage:
    def __init__(self, notes: Path, counts: Path):
        self._notes, self._counts = notes, counts
        self._killed_in = {line["interval"] for line in read_lines(notes) if line["kind"] == "host_kill"}

    def stall(self, seconds: float) -> None:
        time.sleep(seconds)

    def die(self) -> None:
        os.kill(os.getpid(), signal.SIGKILL)

    def note(self, line: Mapping[str, Any]) -> None:
        append_line(self._notes, line)

    def noted(self, interval: int) -> bool:
        return interval in self._killed_in

    def count(self, line: Mapping[str, Any]) -> None:
        append_line(self._counts, line)


def note_start(starts: Path, disk: Path) -> None:
    """No node touches the mark, so only someone who wipes the disk removes it."""
    mark = disk / "used"
    append_line(starts, {"at": time.time(), "empty_disk": not mark.exists()})
    with suppress(OSError):
        mark.touch()


def read_lines(path: Path) -> list[dict[str, Any]]:
    """Leaves out a line that a kill cut short."""
    lines = []
    for text in path.read_bytes().splitlines() if path.exists() else []:
        with suppress(msgspec.DecodeError):
            lines.append(msgspec.json.decode(text))
    return lines


def append_line(path: Path, line: Mapping[str, Any]) -> None:
    """The newline comes first, so that a line cut short spoils no other."""
    with path.open("ab") as file:
        file.write(b"\n" + msgspec.json.encode(line))
