"""The leader's reads of the ledger for hosts that are behind. Concentrators do the rest: see `cell.shelf`."""

import logging

from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.delivery import BATCH
from hushgrid.protocol.coordinator.jobs import ReadPage
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_genuine
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, result_of
from hushgrid.protocol.world import Membership

log = logging.getLogger(__name__)


def batch_from(
    first: int, head: Record | None, context: Context, membership: Membership
) -> Work[tuple[range, m.Deliver] | None]:
    """Returns the first batch that ends in a genuine record, and the intervals that it serves for.

    Hosts can verify no other. The batch is for no host until its `greeted` is filled in.
    """
    start = first
    while head and is_genuine(head, membership):
        newest, records = yield from result_of(context.do(ReadPage(start, BATCH)))
        if not (newest and records):
            break
        start = records[-1].interval + 1
        while records and not is_genuine(records[-1], membership):
            records = records[:-1]
        if not records:
            continue
        last, damaged_from = records[-1].interval, first if records[0].interval > first else None
        if damaged_from is not None:
            log.warning(
                "hosts pass over records %d to %d: damaged, or unsigned", first, records[0].interval - 1
            )
        bodies = [record.body for record in records]
        return range(first, last + 1), m.Deliver(
            bodies, last >= newest.interval, 0, damaged_from=damaged_from
        )
    return None
