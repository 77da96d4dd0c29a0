"""The real SunSpec adapter, connected to simulated devices."""

import contextlib

import pytest

from hushgrid.devices.adapters import sunspec
from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.adapters.settings import OcppConfig, SunSpecConfig, parse_device
from tests.devices.adapters import reading
from tests.support import eventually

each_series = pytest.mark.parametrize("series", [700, 100])


@contextlib.contextmanager
def all_connected(tables):
    devices = [parse_device("it", table, "test") for table in tables]
    adapters = Adapters(None, OcppConfig(), devices, bytes)
    adapters.start()
    try:
        yield devices
    finally:
        for device in devices:
            device.port.command = None
        adapters.close()
    assert not adapters.failed


def described(port):
    return sunspec.describe(SunSpecConfig("127.0.0.1", port))


@contextlib.contextmanager
def connected(port, table=None):
    with all_connected([table] if table else described(port)) as (device,):
        yield device


def reads(device, name, value):
    eventually(lambda: (reading(device) or {}).get(name) == pytest.approx(value, abs=0.02))
