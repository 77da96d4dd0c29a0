"""An auditor: its state machine, wired to its log."""

import logging
from collections.abc import Callable
from typing import Any

from hushgrid.fleet.names import Peer
from hushgrid.market.outlook import DayAhead
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor import jobs
from hushgrid.protocol.auditor.auditor import AuditorKeys, AuditorMachine
from hushgrid.protocol.auditor.log import AuditLog
from hushgrid.protocol.auditor.proofs import Workers
from hushgrid.protocol.auditor.recall import Recall
from hushgrid.protocol.messages import AuditRefusal, AuditRequest, CheckReceipts, Message, OfACell
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.driver import Driver

log = logging.getLogger(__name__)

_LOOK_FOR_THE_KEY_S = 1.0


class Auditor(Driver):
    def __init__(
        self,
        world: World,
        membership: Membership,
        keys: AuditorKeys,
        timetable: Timetable,
        log: AuditLog,
        key_problem: Callable[[], str | None] = lambda: None,
        day_ahead: Callable[[], DayAhead] | None = None,
        recall: Recall | None = None,
        workers: Workers | None = None,
        mirrored: Callable[[int, int], dict[int, bytes]] = lambda first, limit: {},
    ) -> None:
        """While there is a `key_problem`, the machine is given nothing that it might use `keys` for."""
        self._log = log
        self._mirrored = mirrored
        self._key_problem = key_problem
        machine = AuditorMachine(world, membership, keys, timetable, day_ahead, recall, workers)
        self.proofs = machine.proofs
        self.note_log = machine.note_log
        self.is_serving = machine.is_serving
        self.interval_in_progress = machine.interval_in_progress
        super().__init__(world, membership, machine, self._run_job)

    def receive(self, peer: Peer, message: Message) -> None:
        if peer.role == "coordinator" and isinstance(message, AuditRequest) and self._key_problem():
            # The coordinator answers with its directory, which may be all that is lacking.
            self._world.send([peer], AuditRefusal(message.nonce, "other_directory"))
        elif not (isinstance(message, OfACell | CheckReceipts) and self._key_problem()):
            super().receive(peer, message)

    def poll(self) -> float:
        return _LOOK_FOR_THE_KEY_S if self._key_problem() else super().poll()

    def _run_job(self, job: Job[Any]) -> Any:
        match job:
            case jobs.ReadLog():
                return self._log.newest()
            case jobs.AppendToLog(after, entries, end):
                self._log.append(after, entries, end)
                if entries and end.head != after.end.head:
                    log.info("signed", extra={"fields": {"interval": entries[0].interval}})
                return None
            case jobs.ReadRecords(first, limit):
                logged = {
                    page.interval: page.committed for page in self._log.read(first, limit) if page.committed
                }
                return self._mirrored(first, limit) | logged
        raise AssertionError(f"{job} is not an auditor's job")
