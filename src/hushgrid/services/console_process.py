"""Keeps a node's console running. It is a process of its own, so that it can't slow a clearing."""

import logging
import os
import subprocess
import sys
import time
from contextlib import AbstractContextManager, closing
from pathlib import Path

from hushgrid.transport.runtime import Runtime

_CHECK_EVERY_S = 1.0
_RESTART_EVERY_S = 5.0
_EXIT_WAIT_S = 2.0

log = logging.getLogger(__name__)


def console_beside(runtime: Runtime, config_path: Path) -> AbstractContextManager[object]:
    console = _ConsoleProcess(config_path)
    runtime.every(_CHECK_EVERY_S, console.keep_running)
    return closing(console)


class _ConsoleProcess:
    """The console watches its parent, and ends by itself if the node is killed."""

    def __init__(self, config_path: Path) -> None:
        # Without -P it would import from the current folder, which others may be able to write to.
        self._argv = [sys.executable, "-P", "-m", "hushgrid.console", str(config_path), str(os.getpid())]
        self._process: subprocess.Popen[bytes] | None = None
        self._start_after = 0.0

    def keep_running(self) -> None:
        if self._process is not None and self._process.poll() is not None:
            log.warning("the console ended", extra={"fields": {"exit_code": self._process.returncode}})
            self._process = None
        if self._process is None and time.monotonic() >= self._start_after:
            self._start_after = time.monotonic() + _RESTART_EVERY_S
            try:
                self._process = subprocess.Popen(self._argv, stdin=subprocess.DEVNULL)
            except OSError as error:
                log.warning("can't start the console", extra={"fields": {"error": str(error)}})

    def close(self) -> None:
        if self._process is not None:
            self._process.terminate()
            try:
                self._process.wait(_EXIT_WAIT_S)
            except subprocess.TimeoutExpired:
                self._process.kill()
                self._process.wait()
