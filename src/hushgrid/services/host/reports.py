"""What a host tells the `hushgrid box` that started it: a line of JSON for each newest record, down a pipe.

That box may be many releases older than the host, so the line only gains fields.
"""

import contextlib
import os
import time

import msgspec

from hushgrid.market.units import Index, among
from hushgrid.protocol.record import Record

DESCRIPTOR_VARIABLE = "HUSHGRID_BOX_FD"


class Report(msgspec.Struct, frozen=True):
    interval: int
    is_fresh: bool
    took_part: bool
    """An agent of this host was in the record's set, and its equipment took the setpoints."""
    clock_behind_s: float = 0.0
    """How far this machine's wall clock is behind the market's."""


def report_to_the_box(record: Record, followed: Index, market_s: float) -> None:
    """The pipe never blocks, so a box that does not read can't hold up its host."""
    if descriptor := os.environ.get(DESCRIPTOR_VARIABLE):
        is_fresh = record.status == "fresh"
        took_part = is_fresh and not among(followed, record.left_out).all()
        report = Report(record.interval, is_fresh, took_part, market_s - time.time())
        with contextlib.suppress(OSError):
            os.write(int(descriptor), msgspec.json.encode(report) + b"\n")
