"""Has homes join and leave after each record of a run, by a new directory.

The run is prepared for all the homes that it will ever have. Those that join later have the last numbers, and
are struck from the first directory.
"""

import time
from dataclasses import replace

import msgspec
import numpy as np

from benchmarks.field.real_home import REAL_HOME
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.exchange import KEY_BYTES
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.roster import CellRoster, Roster
from hushgrid_testbed.cluster.stage import append_line
from hushgrid_testbed.kinds import with_kinds_counted

_AFTER_THE_RECORD_S = 3.0


class Turnover:
    """Make it before the launcher starts."""

    def __init__(self, launcher: Launcher, joining: int, leaving: int) -> None:
        self._launcher, self._made, self._joining = launcher, launcher.prepared.provisioned, joining
        self._whole, self._changes = self._made.directory, 0
        self._most_changes = launcher.scenario.settings.intervals - 1 if joining or leaving else 0
        self._founders = self._whole.fleet.agents - joining * self._most_changes
        may_leave = np.setdiff1d(np.flatnonzero(self._whole.fleet.homes[: self._founders]), [REAL_HOME])
        lot = np.random.default_rng(launcher.scenario.settings.faults.seed)
        self._leavers = lot.choice(may_leave, (self._most_changes, leaving), replace=False)
        self.passing = {*self._leavers.ravel().tolist(), *range(self._founders, self._whole.fleet.agents)}
        """The homes that are not enrolled all through the run."""
        if self._most_changes:
            self._found()

    def tend(self) -> None:
        records = self._launcher.records
        is_due = self._changes < min(len(records), self._most_changes)
        if is_due and time.time() > records[-1].committed_at + _AFTER_THE_RECORD_S:
            self._changes += 1
            self._publish()

    def _found(self) -> None:
        launcher, made = self._launcher, self._made
        kinds = with_kinds_counted(self._directory().fleet).homes_with
        self._whole = replace(self._whole, fleet=replace(self._whole.fleet, homes_with=kinds))
        made.published = publish(self._directory(), made.authority.key)
        self._publish()
        for path in map(launcher.run.roster, range(launcher.emulators, launcher.hosts)):
            roster = msgspec.msgpack.decode(path.read_bytes(), type=Roster)
            cells = [
                CellRoster(made.published.for_hosts(self._whole.fleet.cell_of(homes[0].number)), homes)
                for homes in (cell.homes for cell in roster.cells)
            ]
            path.write_bytes(msgspec.msgpack.encode(msgspec.structs.replace(roster, cells=cells)))

    def _publish(self) -> None:
        directory, left = self._directory(), self._leavers[: self._changes].ravel().tolist()
        self._made.publish(directory)
        line = {"at": time.time(), "agents": directory.fleet.agents, "left": left}
        append_line(self._launcher.run.enrolments, line)
        for program in self._launcher.programs.values():  # no record is owed to one that has left
            program.agents = np.setdiff1d(program.agents, left).tolist()

    def _directory(self) -> FlatDirectory:
        whole, fleet = self._whole, self._whole.fleet
        assert fleet.host_cell is not None and fleet.rating_kw is not None
        agents = np.arange(self._founders + self._changes * self._joining, dtype=np.int32)
        fleet = replace(
            fleet,
            version=fleet.version + self._changes,
            hosts=len(agents),
            host=agents,
            generator=fleet.generator[agents],
            active=~np.isin(agents, self._leavers[: self._changes]),
            cohort=((agents - self._founders) // max(1, self._joining) + 1).clip(0),
            rating_kw=fleet.rating_kw[agents],
            host_cell=fleet.host_cell[agents],
        )
        keys = whole.exchange_keys[: KEY_BYTES * len(agents)]
        return replace(whole, fleet=fleet, hosts=whole.hosts[: len(agents)], exchange_keys=keys)
