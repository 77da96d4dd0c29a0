"""Fixtures for the tests of chargers and SunSpec devices."""

import pytest

from hushgrid.devices.adapters import sunspec
from tests.devices.chargers import Garage


@pytest.fixture
def hurry(monkeypatch):
    """The SunSpec adapter reads and scans ten times a second."""
    for name in ("_READ_EVERY_S", "_SCAN_EVERY_S"):
        monkeypatch.setattr(sunspec, name, 0.1)


@pytest.fixture
def garage(monkeypatch):
    return Garage(monkeypatch)
