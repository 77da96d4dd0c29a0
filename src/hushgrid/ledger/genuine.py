"""Reading a ledger without trusting its store: the signatures on a record vouch for all that leads to it."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from hushgrid.fleet.directory import Directory
from hushgrid.protocol.ledger import Damaged, ReportingReader
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import was_genuine
from hushgrid.transport.membership import ListedKeys

_HAS_SIGNED_RECORDS_FILE = "has-signed-records"


def check_signatures(record: Record, directory: Directory) -> None:
    """Raises `Damaged`. A record of an earlier release passes, since only a later record can vouch for it."""
    if has_signatures(record) and not was_genuine(record, ListedKeys(directory)):
        raise Damaged(
            f"record {record.interval} lacks the signature of a coordinator or of the auditor, by version "
            f"{directory.fleet.version} of the directory. Copy the newest here. If that is it, it is forged"
        )


class GenuineReader:
    """A `ReportingReader` that raises `Damaged` for a record that its store has made up.

    Once it has seen a signed record, it notes so in `data_dir`, and no longer takes one of an earlier release
    for the newest. Otherwise a whole false chain could be written in that older form.
    """

    def __init__(self, reader: ReportingReader, directory: Callable[[], Directory], data_dir: Path) -> None:
        self.reports = reader.reports
        self.close = reader.close
        self._reader = reader
        self._directory = directory
        self._note = data_dir / _HAS_SIGNED_RECORDS_FILE
        self._has_seen_signatures = self._note.exists()

    def head(self) -> Record | None:
        if (head := self._reader.head()) is None:
            return None
        check_signatures(head, self._directory())
        if self._has_seen_signatures and not has_signatures(head):
            raise Damaged(f"its newest record, {head.interval}, is unsigned: it has been put back, or forged")
        if has_signatures(head) and not self._has_seen_signatures:
            self._has_seen_signatures = True
            with suppress(OSError):
                self._note.touch()
        return head

    def read(self, first: int, limit: int) -> list[Record]:
        return self._checked(self._reader.read(first, limit))

    def read_headers(self, first: int, limit: int) -> list[Record]:
        return self._checked(self._reader.read_headers(first, limit))

    def _checked(self, records: list[Record]) -> list[Record]:
        if records:
            check_signatures(records[-1], self._directory())
        return records


def has_signatures(record: Record) -> bool:
    return record.version >= 6
