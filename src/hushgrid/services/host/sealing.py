"""Writes a file of bids again with its `check` column, as a gateway may also do for itself."""

import csv
import io
from pathlib import Path

import numpy as np

from hushgrid.services.host.bid_check import CHECK, CHECKED, checks_of
from hushgrid.services.host.bid_table import MAX_FILE_BYTES, NO_NUMBER, BidTable, read_draft
from hushgrid.services.host.file_gateway import left_out, why_rows_may_be_lost
from hushgrid.system.csv_table import CsvTable
from hushgrid.system.errors import BadInput

USUAL_INTERVALS = 12

_MAX_WARNINGS = 100


def sealed(path: Path, standing: range | None, *, must_stand: bool = False) -> tuple[bytes, list[str]]:
    """Returns the sealed file, and a warning for each row that the host will refuse.

    Rows that name no interval are repeated for each of `standing`. A bad number is sealed as it is, so that
    it costs only its own agent. Where a row may be lost or misread, nothing is sealed.
    """
    table = read_draft(path)
    assert table.csv is not None
    rows = np.arange(len(table.rows))
    if not len(rows):
        raise BadInput(f"{path}: it has no rows")
    for row, what in table.broken.items():
        raise BadInput(f"{path} {table.say(row, what)}")
    if why := why_rows_may_be_lost(table, rows):
        raise BadInput(f"{path}{why}")
    if table.intervals is None:
        if standing is None:
            raise BadInput(f"{path}: it has no interval column, so give --host or --interval")
        if len(standing) * (table.written.st_size + 20 * len(rows)) > MAX_FILE_BYTES:
            raise BadInput(f"{path}: {len(standing):,} intervals of it are too many for a host to read")
        intervals = [np.full(len(rows), interval) for interval in standing]
    elif must_stand:
        raise BadInput(f"{path}: it names its own intervals, so leave out --interval and --intervals")
    else:
        for row in np.flatnonzero(table.intervals == NO_NUMBER).tolist():
            raise BadInput(f"{path} {table.say(row, 'interval is not a whole number from 0 up')}")
        intervals = [table.intervals]
    return _text(table.csv, table, intervals).encode(), _warnings(path, table, standing)


def _text(draft: CsvTable, table: BidTable, intervals: list[np.ndarray]) -> str:
    """Writes the rows once for each array of intervals. Other columns are kept, after those that count."""
    cells = {name: draft.cells[name] for name in CHECKED[2:]}
    cells["agent"] = list(map(str, table.bids.agent.tolist()))
    others = [(title, column) for title, column in draft.other_columns if title or any(column)]
    text = io.StringIO()
    writer = csv.writer(text, delimiter=draft.header.separator, lineterminator="\n")
    writer.writerow([*CHECKED, *(title for title, _ in others), CHECK])
    for interval in intervals:
        cells["interval"] = list(map(str, interval.tolist()))
        columns = [*(cells[name] for name in CHECKED), *(column for _, column in others)]
        writer.writerows(zip(*columns, checks_of(cells), strict=True))
    return text.getvalue()


def _warnings(path: Path, table: BidTable, standing: range | None) -> list[str]:
    intervals = np.zeros(len(table.rows)) if table.intervals is None else table.intervals
    faults, warnings = table.faults(np.arange(len(intervals))), []
    if standing and table.intervals is not None and table.intervals.max() < standing.start:
        warnings.append(f"{path}: its last interval is past, since the market is at {standing.start}")
    for interval in np.unique(intervals):
        own = intervals == interval
        own_faults = {what: bad[own] for what, bad in faults.items()}
        found = left_out(table, np.flatnonzero(own), table.bids.select(own), own[own], own_faults)
        warnings += [f"{path} {table.say(row, what)}" for row, what in sorted(found)]
    return warnings[:_MAX_WARNINGS]
