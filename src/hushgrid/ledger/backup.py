"""Copying a ledger out while it is in use, and back into a store of either kind.

A backup is a SQLite ledger in a single file, so whatever reads a ledger reads a backup. A restore is a series
of ordinary appends under the lead. It therefore can't overwrite or fork anything, and one that was
interrupted carries on where it stopped. A backup also holds what was posted beside the ledger.
"""

import itertools
import time
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path

from hushgrid.ledger.chain import BrokenChain, last, linked, walk
from hushgrid.ledger.notices import Notices
from hushgrid.ledger.sqlite import SqliteReader, write_database
from hushgrid.ledger.stored_posts import Stored, is_unsigned
from hushgrid.market.controls import Restored
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Conflict, Ledger
from hushgrid.protocol.record import Record
from hushgrid.system.files import new_file

_LEAD_WAIT_S = 5.0
"""Longer than a dead leader's lease."""


def back_up(records: Iterable[Record], path: Path, posts: bytes = b"") -> Record | None:
    """Returns the backup's head, after reading the whole file back."""
    with new_file(path) as draft:
        write_database(draft, linked(records), posts)
        with closing(SqliteReader(draft)) as reader:
            return last(walk(reader))


def restore(
    source: Callable[[], Iterable[Record]],
    posts: Stored,
    ledger: Ledger,
    notices: Notices,
    timetable: Timetable | None = None,
) -> int:
    """Returns how many records were added. Both chains are verified in full before any is written."""
    newest = last(linked(source()))
    if newest and timetable and not timetable.has_gate(newest.interval, newest.gate_closed_at):
        raise Conflict(
            f"the backup is of another chain: the gate of its record {newest.interval} closed at "
            f"{newest.gate_closed_at}, but by [timetable] at {timetable.gate_at(newest.interval)}; "
            "nothing was written. Restore a backup of this chain"
        )
    _take_lead(ledger)
    try:
        head = last(walk(ledger))
    except BrokenChain as error:
        raise BrokenChain(
            f"the ledger to restore into is damaged ({error}); nothing was written."
            " Restore into an empty ledger"
        ) from error
    end, held = (record.interval + 1 if record else 0 for record in (newest, head))
    present = min(held, end)
    records, added = itertools.islice(linked(source()), end), 0
    shared = last(itertools.islice(records, present))
    # By hash, since another zlib may pack the lists beside the header otherwise.
    if shared is not None and [each.hash for each in ledger.read(shared.interval, 1)] != [shared.hash]:
        raise Conflict(
            f"the ledger holds another record {shared.interval} than the backup, so their histories differ;"
            " nothing was written. Restore into an empty ledger"
        )
    for record in records:
        if not added:
            _take_lead(ledger)  # reading past what is there already may have outlasted the lease
        ledger.append(record)
        added += 1
    if posts != Stored() and not is_unsigned(notices.notice("grid")):
        restored = Restored(time.time(), end)
        notices.change("grid", lambda data: Stored.from_bytes(data).with_backup(posts, restored).to_bytes())
    return added


def _take_lead(ledger: Ledger) -> None:
    deadline = time.monotonic() + _LEAD_WAIT_S
    while not ledger.lead():
        if time.monotonic() > deadline:
            raise Conflict("a coordinator leads this ledger: stop all coordinators before a restore")
        time.sleep(0.1)
