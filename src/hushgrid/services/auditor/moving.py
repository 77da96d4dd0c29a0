"""Moves a lone auditor's log from SQLite to etcd, with its history and the budgets that it has spent."""

from contextlib import closing
from pathlib import Path

from hushgrid.ledger.audit.location import open_audit_log, open_audit_reader
from hushgrid.ledger.location import LedgerConfig
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.system.errors import BadInput
from hushgrid.system.process import locked


def move_log(old_file: Path, config: AuditorConfig) -> tuple[int, list[str]]:
    """Returns how many intervals it has copied, and the old log's reports. That file is only read."""
    if config.log.kind != "etcd":
        raise BadInput(
            "[log] is not on etcd yet. Have the board run `hushgrid enroll DIR chain --auditor-etcd URL`, "
            "and change [log] as that prints"
        )
    if not old_file.is_file():
        raise BadInput(f"{old_file}: no such file. Give the SQLite log that [log] named before")
    with (
        locked(config.data_dir),  # so the auditor has stopped
        closing(open_audit_reader(LedgerConfig(path=old_file), config.timetable)) as old,
        closing(open_audit_log(config.log, config.number, config.timetable)) as new,
    ):
        return new.continue_from(old), old.reports()
