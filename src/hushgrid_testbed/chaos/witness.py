"""Every call to a host's `Equipment.act`, written down where no fault can reach it.

Each life of a host has a file, named for when it began, so a line that a kill cut short spoils no other.
Times are by the machine's true clock, whatever the host has been made to believe.
"""

import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index
from hushgrid.services.host.equipment import Equipment
from hushgrid_testbed.cluster.run_folder import RunFolder

_HEADER = struct.Struct("<dQ")


class Act(NamedTuple):
    at: float
    setpoints: Setpoints


def true_time() -> float:
    return time.clock_gettime(time.CLOCK_REALTIME)


def acts_folder(run: RunFolder, name: str) -> Path:
    return run.root / "acts" / name


class Witness:
    def __init__(self, folder: Path, equipment: Equipment) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._path, self._equipment = folder / f"{true_time():.6f}", equipment
        self._path.touch()

    def bids(self, interval: int, agents: Index) -> Bids:
        return self._equipment.bids(interval, agents)

    def act(self, setpoints: Setpoints) -> None:
        at, data = true_time(), setpoints.to_bytes()
        with self._path.open("ab") as file:
            file.write(_HEADER.pack(at, len(data)) + data)
        self._equipment.act(setpoints)


def births(folder: Path) -> list[float]:
    return sorted(float(life.name) for life in folder.glob("*"))


def read_acts(folder: Path) -> Iterator[Act]:
    for life in sorted(folder.glob("*")):
        with life.open("rb") as file:
            while len(header := file.read(_HEADER.size)) == _HEADER.size:
                at, size = _HEADER.unpack(header)
                if len(data := file.read(size)) == size:
                    yield Act(at, Setpoints.from_bytes(data))
