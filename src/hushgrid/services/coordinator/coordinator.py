"""A coordinator: its state machine, wired to a ledger."""

from typing import Any

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator import jobs
from hushgrid.protocol.coordinator.coordinator import CoordinatorMachine
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.ledger import Conflict, Ledger
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.driver import Driver


class Coordinator(Driver):
    def __init__(
        self,
        world: World,
        number: int,
        membership: Membership,
        timetable: Timetable,
        ledger: Ledger,
        tuning: Tuning,
    ) -> None:
        self._ledger = ledger
        self.machine = CoordinatorMachine(world, number, membership, timetable, tuning)
        self.health = self.machine.health
        super().__init__(world, membership, self.machine, self._run_job)

    def _run_job(self, job: Job[Any]) -> Any:
        match job:
            case jobs.Append(record):
                return self._append(record)
            case jobs.ReadHead():
                return self._ledger.head()
            case jobs.ReadPage(first, limit):
                return jobs.Page(self._ledger.head(), self._ledger.read(first, limit))
            case jobs.Campaign(leading, free_if):
                notice = self._ledger.notice()
                return jobs.Standings((leading or notice == free_if) and self._ledger.lead(), notice)
            case jobs.SaveSealedTotals(data):
                return self._ledger.post(data, "sealed_totals")
            case jobs.ReadSealedTotals():
                return self._ledger.notice("sealed_totals")
            case jobs.Resign():
                return self._ledger.resign()
            case jobs.PostNotice(notice):
                return self._ledger.post(notice)
        raise AssertionError(f"{job} is not a coordinator's job")

    def _append(self, record: Record) -> Record | None:
        try:
            self._ledger.append(record)
        except Conflict:
            return self._ledger.head()
        return record
