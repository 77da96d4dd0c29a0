"""An auditor: its state machine, wired to its log."""

from typing import Any

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor import jobs
from hushgrid.protocol.auditor.auditor import AuditorKeys, AuditorMachine
from hushgrid.protocol.auditor.log import AuditLog
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.driver import Driver


class Auditor(Driver):
    def __init__(
        self, world: World, membership: Membership, keys: AuditorKeys, timetable: Timetable, log: AuditLog
    ) -> None:
        self._log = log
        super().__init__(world, membership, AuditorMachine(world, membership, keys, timetable), self._run_job)

    def _run_job(self, job: Job[Any]) -> Any:
        match job:
            case jobs.ReadLog():
                return self._log.newest()
            case jobs.AppendToLog(after, entries):
                return self._log.append(after, entries)
        raise AssertionError(f"{job} is not an auditor's job")
