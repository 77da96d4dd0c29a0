"""Sets this process's time zone and wall clock for a while."""

import contextlib
import os
import time
from datetime import datetime
from unittest import mock
from zoneinfo import ZoneInfo

ZONES = "Australia/Adelaide", "America/Los_Angeles", "Europe/Berlin"


def moment(local: str, zone: str) -> float:
    return datetime.fromisoformat(local).replace(tzinfo=ZoneInfo(zone)).timestamp()


@contextlib.contextmanager
def machine_in(zone: str):
    try:
        with mock.patch.dict(os.environ, TZ=zone):
            time.tzset()
            yield
    finally:
        time.tzset()


def clock_at(wall_s: float):
    return mock.patch.object(time, "time", lambda: wall_s)
