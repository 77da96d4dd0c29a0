"""A disk of which a power loss leaves only what was synced."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.power_loss import Disk


@pytest.fixture
def disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Disk]:
    disk = Disk(tmp_path)
    monkeypatch.setattr(os, "fsync", disk.fsync)
    yield disk
    for descriptor in disk.held_open:
        os.close(descriptor)
