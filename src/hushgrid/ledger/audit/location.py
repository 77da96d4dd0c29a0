"""Opens the auditor's log where the `[log]` table of its config says.

Opening touches neither disk nor network, and a store's module is imported only when it is used.
"""

from pathlib import Path

from hushgrid.ledger.audit.log import AuditReader, StoredAuditLog
from hushgrid.ledger.audit.store import Store
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable


def open_audit_log(
    config: LedgerConfig, replica: int = 0, timetable: Timetable | None = None
) -> StoredAuditLog:
    return StoredAuditLog(_store(config, replica, read_only=False), timetable)


def open_audit_reader(config: LedgerConfig, timetable: Timetable | None = None) -> AuditReader:
    """It creates nothing: a file that is not there yet is `Unavailable`."""
    return AuditReader(_store(config, 0, read_only=True), timetable)


def _store(config: LedgerConfig, replica: int, *, read_only: bool) -> Store:
    if config.kind == "etcd":
        from hushgrid.ledger.audit.etcd import EtcdAuditStore
        from hushgrid.ledger.etcd_store import connect

        return EtcdAuditStore(connect(config), config.endpoints, config.prefix, replica)
    from hushgrid.ledger.audit.sqlite import SqliteStore

    return SqliteStore(Path(config.path), read_only=read_only)
