"""Makes genuine ledgers with events in them, and runs `settle` on those."""

import csv

from msgspec.structs import replace

from hushgrid.ledger.export import jsonl_lines
from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Event
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import sign_record
from hushgrid.system.config import write_table
from tests.authority.enrolled import AUDITOR, COORDINATOR, hushgrid
from tests.records import with_lists
from tests.signed import countersigned


def export(board, name, records, *events, homes=range(5)):
    """Writes so many records of the present chain. All these homes deliver in each range of `events`."""
    timetable = board.register.directory.chain.timetable
    board.copy("auditor.key", AUDITOR)
    for node in (AUDITOR, COORDINATOR):
        board.copy("directory.signed", node)
        write_table(board.machine(node) / "node.toml", replace(board.config(node), timetable=timetable))
    coordinator, auditor = board.membership(COORDINATOR), board.auditor_keys()
    chain = []
    for interval in range(records):
        called = (each for each in events if each.start - 3 <= interval)
        listed = tuple(Event(each.start, each.stop, 9.0, 99.0, 400.0, 0) for each in called)
        record = Record(
            interval=interval,
            status="fresh",
            gate_closed_at=timetable.gate_at(interval),
            committed_at=timetable.gate_at(interval) + 1,
            prev_hash=chain[-1].hash if chain else None,
            controls=Controls((Change(1, "operator", 0.0, "events"),), (), None, listed),
        )
        chain.append(
            countersigned(sign_record(with_lists(record, (), (), [*homes]), 0, coordinator), auditor)
        )
    (path := board.grid.with_name(f"{name}.jsonl")).write_bytes(b"".join(jsonl_lines(chain)))
    return path


def cut(ledger, records):
    (path := ledger.with_stem("cut")).write_bytes(b"".join(ledger.read_bytes().splitlines(True)[:records]))
    return path


def settled(grid, month, ledgers, *options, offline=True):
    """Returns the credits by account at a rate of 10, or None if it was refused, and what was printed."""
    options += ("--offline",) * offline
    (out := grid.with_name("credits.csv")).unlink(missing_ok=True)
    given = (f"--ledger={each}" for each in ledgers)
    code, printed = hushgrid("settle", month, "--rate=10", "--dir", grid, "--out", out, *given, *options)
    assert out.exists() == (code == 0)
    if code:
        return None, printed
    return {
        row["account"]: float(row["credit"]) for row in csv.DictReader(out.read_text().splitlines())
    }, printed
