"""What a node takes from the operating system before it starts: its folder, its port, files and memory."""

import contextlib
import ctypes
import fcntl
import gc
import os
import resource
import socket
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from hushgrid.system import tcp
from hushgrid.system.errors import BadInput

T = TypeVar("T")

_PREDECESSOR_EXIT_S = 3.0
_OBJECTS_BETWEEN_COLLECTIONS = 50_000  # or a cell's pass would set off hundreds
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8


def allow_open_files() -> None:
    """A socket for each of a thousand hosts is more than the usual soft limit."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def tune_process() -> None:
    allow_open_files()
    gc.set_threshold(_OBJECTS_BETWEEN_COLLECTIONS)
    # Each TLS record lets go of the interpreter, and would wait 5 ms to get it back from a busy worker.
    sys.setswitchinterval(0.0005)
    mallopt = getattr(ctypes.CDLL(None), "mallopt", None)
    if mallopt is not None:  # reuse large buffers, where glibc would unmap them and fault them in again
        mallopt(_M_MMAP_MAX, 0)
        mallopt(_M_TRIM_THRESHOLD, 2**31 - 1)
        mallopt(_M_ARENA_MAX, 1)


def name_thread(name: str) -> None:
    """As `top -H` shows it."""
    with contextlib.suppress(OSError):
        Path("/proc/thread-self/comm").write_text(name)


@contextlib.contextmanager
def locked(folder: Path, wait_s: float | None = None) -> Iterator[None]:
    """The lock is on the folder itself, so it needs no disk space, and it ends with the process."""
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise BadInput(f"{folder}: can't use this folder: {error.strerror}") from error
    try:
        try:
            _patiently(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB), wait_s)
        except OSError as error:
            raise BadInput(f"{folder}: another process is using this folder; stop it first") from error
        yield
    finally:
        os.close(descriptor)


def take_port(host: str, port: int) -> socket.socket:
    try:
        return _patiently(lambda: tcp.listen(host, port))
    except OSError as error:
        raise BadInput(
            f"can't listen on {host or '*'}:{port}: {error.strerror}; see the key `listen`"
        ) from error


def _patiently(attempt: Callable[[], T], wait_s: float | None = None) -> T:
    """A process that was just killed may hold on to things a moment longer."""
    give_up_at = time.monotonic() + (_PREDECESSOR_EXIT_S if wait_s is None else wait_s)
    while time.monotonic() < give_up_at:
        with contextlib.suppress(OSError):
            return attempt()
        time.sleep(0.02)
    return attempt()
