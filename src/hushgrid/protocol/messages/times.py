"""What a cell says of where its time went in a pass. It travels in `Summed`, and nothing rests on it."""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import Count, Seconds, Word

WAITS_NAMED = 4


class Waited(msgspec.Struct, frozen=True, array_like=True):
    """A host that held up its cell."""

    host: Count
    """Its number in the whole fleet."""
    owed: Word
    """It is "bid", "branch", "row", "keys" or "evidence"."""
    outcome: Word
    """It is "paid", "left_out", or "owing" if the cell gave up its plan."""
    from_s: Seconds
    until_s: Seconds
    silent_s: Seconds
    """For so long it answered nothing. For the rest it was at work, or had yet to be asked."""


class CellTimes(msgspec.Struct, frozen=True, array_like=True):
    """The times are seconds after the gate. Those that may be None are of the last plan, if it got so far."""

    asked_s: Seconds
    ended_s: Seconds
    begun_s: Seconds | None = None
    """It had its plan, and sent each host its `Begin`."""
    most_bids_s: Seconds | None = None
    all_bids_s: Seconds | None = None
    """Each host had bid, or had been left out."""
    all_rows_s: Seconds | None = None
    """It had every row, and the keys of every edge to an absent host."""
    seals_s: Seconds | None = None
    plans: Count = 0
    repairs: Count = 0
    """How often it left hosts out, and had to ask their neighbours for keys."""
    left_out: Count = 0
    waits: Annotated[tuple[Waited, ...], msgspec.Meta(max_length=WAITS_NAMED)] = ()
    """The last, and the longest of those that led up to it, in order."""
