"""An auditor as a real process: its logic, its keys, its log, its warnings and its console."""

import contextlib
import logging
import threading
from concurrent.futures import Future

from hushgrid.fleet.directory import Directory
from hushgrid.ledger.audit.location import open_audit_log, open_audit_reader
from hushgrid.ledger.mirror import Mirror
from hushgrid.ledger.nearby_lead import drawing_the_lead
from hushgrid.ledger.revocations import posting_revocations
from hushgrid.protocol.auditor.log import AuditLog, Newest
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.world import World
from hushgrid.services.auditor.auditor import Auditor
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.day_ahead import DayAheadFile
from hushgrid.services.auditor.note import note_of, recall_from
from hushgrid.services.auditor.pool import ReplicaRuntime
from hushgrid.services.auditor.review import log_warnings
from hushgrid.services.console_process import console_beside
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.transport.auditor_keys import FileAuditorKeys

log = logging.getLogger(__name__)

_LOOK_EVERY_S = 1.0


def serve(config: AuditorConfig) -> None:
    """Run until SIGTERM or SIGINT."""
    with contextlib.ExitStack() as stack:
        runtime = stack.enter_context(ReplicaRuntime(config))
        make_proof_tables(runtime.membership.fleet.limits)
        keys = FileAuditorKeys(config, runtime.membership)
        audit_log = open_audit_log(config.log, config.number, config.timetable)
        stack.callback(runtime.submit, audit_log.close)  # on the thread that uses it, after its last call
        reader = open_audit_reader(config.log, config.timetable)
        threading.Thread(target=log_warnings, args=(reader,), daemon=True).start()
        if config.http is not None and config.source is not None:
            stack.enter_context(console_beside(runtime, config.source))
        path = config.day_ahead
        day_ahead = DayAheadFile(path, config.timetable, config.data_dir).prices if path else None
        note = note_of(config.source) if config.source else None
        chain = runtime.membership.fleet.seed + runtime.membership.directory.label
        recall = recall_from(note, runtime, chain) if note else None
        membership, timetable = runtime.membership, config.timetable
        stack.enter_context(posting_revocations(config.log, config.peer, lambda: membership.directory))
        mirror = Mirror(config.data_dir, lambda: membership.directory)
        auditor = Auditor(
            runtime,
            membership,
            keys,
            timetable,
            audit_log,
            keys.problem,
            day_ahead,
            recall,
            runtime,
            mirror.read,
        )
        upkeep = _Upkeep(runtime, audit_log, auditor)
        runtime.every(_LOOK_EVERY_S, upkeep.look)

        def wants_etcds_lead() -> bool:
            return _replica_beside_the_leader(upkeep.newest, membership.directory) == config.number

        stack.enter_context(
            drawing_the_lead(audit_log.store, config.log, timetable, runtime.submit, wants_etcds_lead)
        )
        runtime.use_workers(keys, auditor.proofs)
        runtime.run(auditor, auditor.interval_in_progress)


def _replica_beside_the_leader(newest: Newest | None, directory: Directory) -> int | None:
    """Returns the first at the leader's site. It is None in mid-clearing, and if there is only one site."""
    sites = directory.sites
    if newest is None or (newest.log and not newest.log.committed) or len({*sites.values()}) < 2:
        return None
    site, replicas = sites.get(f"coordinator-{newest.end.holder}"), range(len(directory.addresses("auditor")))
    return next((each for each in replicas if site and sites.get(f"auditor-{each}") == site), None)


class _Upkeep:
    """Reads the log between requests.

    A log serves only gates that close after it was created. So one that is missing or damaged must be begun
    at once, and not when the next gate has closed. An etcd member that has gone is also noticed meanwhile.
    """

    def __init__(self, world: World, audit_log: AuditLog, auditor: Auditor) -> None:
        self._world = world
        self._audit_log = audit_log
        self._auditor = auditor
        self._reading: Future[Newest | None] | None = None
        self._away = False
        self.newest: Newest | None = None
        """As it was last read here."""

    def look(self) -> None:
        if (self._reading is None or self._reading.done()) and not self._auditor.is_serving():
            if self._reading and not self._reading.exception() and (newest := self._reading.result()):
                self._auditor.note_log(newest)
            self._reading = self._world.submit(self._read)

    def _read(self) -> Newest | None:
        try:
            newest = self._audit_log.newest()
        except Unavailable as error:
            if not self._away:
                log.warning("the log is unavailable: %s", error)
            self._away = True
            return None
        if self._away or not self.newest or newest.created_at != self.newest.created_at:
            log.info("using the log", extra={"fields": {"created_at": newest.created_at}})
        self._away = False
        self.newest = newest
        return newest
