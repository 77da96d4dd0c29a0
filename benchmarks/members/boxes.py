"""Runs many homes' boxes in one process, each from the folder that its join wrote.

They are the emulated homes of `--field`, each with its own keys and connection. Each draws 1 kW, and its bid
is unusable in 3% of the intervals, so that members' shares differ.
"""

import random
from functools import cache
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from hushgrid.market.bids import Bids, Row
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.host import Host
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import tune_process
from hushgrid.transport.config import CONFIG_FILE, load_config
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.field.faults import Handicaps
from hushgrid_testbed.field.home import Home
from hushgrid_testbed.field.journals import HomeJournal, SharedDisk
from hushgrid_testbed.field.line import Delays
from hushgrid_testbed.field.workers import Workers

_ABSENT = 0.03


class Boxes:
    """It is its homes' street, and their equipment."""

    def __init__(self, journals: Path) -> None:
        self.loop = uvloop.new_event_loop()
        self.delays, self.workers = Delays(self.loop), Workers(self.loop)
        self.faults, self.draw = Faults(), random.Random(journals.name)
        self.handicaps = Handicaps(set(), set(), set(), set())
        self._disk = SharedDisk(journals, self.loop)
        self._homes: dict[Path, Home] = {}
        self._make_proof_tables = cache(make_proof_tables)

    def switch(self, folder: Path) -> None:
        """Starts that box, or pulls its plug if it has started."""
        if folder in self._homes:
            self._homes[folder].crash(reset=True)
            return
        config = load_config(folder / CONFIG_FILE, HostConfig)
        journal = HomeJournal(self._disk, len(self._homes))

        def build(world, membership) -> Host:
            self._make_proof_tables(membership.fleet.limits)
            return Host(
                world, config.number, membership, config.timetable, journal, self, prover=prove_openly
            )

        self._homes[folder] = Home(self, config, journal)
        self._homes[folder].start(build)

    def bids(self, interval, agents) -> Bids:
        price = float("nan") if self.draw.random() < _ABSENT else 0.0
        return Bids.from_rows(Row(agent, "base", 1.0, 1.0, price, price) for agent in agents.tolist())

    def fail(self) -> None:
        self.loop.stop()

    def _ignore(self, *_: object) -> None:
        """Nothing is measured here, and no device is steered."""

    act = overhear = count = _ignore


def serve(journals: Path, folders: Connection) -> None:
    log_to_stderr(journals.name, "critical")
    tune_process()
    boxes = Boxes(journals)
    boxes.loop.add_reader(folders.fileno(), lambda: boxes.switch(folders.recv()))
    boxes.loop.run_forever()
