"""What tests with real processes have in common: waiting, and ports that no other test can take."""

import atexit
import time
from collections.abc import Callable
from typing import TypeVar

from hushgrid_testbed.cluster.ports import Ports

T = TypeVar("T")

PATIENCE_S = 300
"""Only a failing test waits so long, so it is enough for the busiest machine."""

_PORTS = Ports()
atexit.register(_PORTS.close)


def free_port(port: int = 0) -> int:
    """It stays this process's own, also before anything listens on it and between restarts."""
    return _PORTS.reserve(port)


def free_broker() -> str:
    """A server also takes the port after its own."""
    return f"127.0.0.1:{_PORTS.reserve_in_a_row(2)}"


def eventually(
    found: Callable[[], T],
    within_s: float = PATIENCE_S,
    meanwhile: Callable[[], object] = lambda: time.sleep(0.02),
) -> T:
    """The first true value of `found`."""
    give_up_at = time.monotonic() + within_s
    while not (value := found()):
        assert time.monotonic() < give_up_at, f"it did not happen within {within_s:g} s"
        meanwhile()
    return value
