"""What a campaign did, and what its outside clients saw. Times are Unix seconds by the true clock."""

import math
from typing import Literal

import msgspec

from hushgrid.market.timetable import Timetable
from hushgrid_testbed.chaos.storms import Blow

HISTORY_FILE = "history.json"


class Struck(msgspec.Struct):
    blow: Blow
    """With the leader named."""
    at: float
    landed_at: float
    """When its victims were surely hit."""
    until: float
    """When it was undone, and any host that it had killed was running again."""
    interval: int = 0
    """The first that had no record when it landed."""
    damaged: dict[str, list[str]] = {}
    """By victim, the files that it must report."""


class Sighting(msgspec.Struct, frozen=True, array_like=True):
    """One answer to "what is the newest record?". Of several equal ones, the first and last are kept."""

    source: str
    asked_at: float
    answered_at: float
    interval: int
    """-1 while there is none."""
    hash: str | None
    """None from a source that shows only the price."""
    price: float | None
    via: Literal["ledger", "api", "metrics", "log"] = "ledger"
    """Only the ledger promises the newest record. The others may lag."""


class Calm(msgspec.Struct, frozen=True):
    """A time with no fault, after a storm."""

    at: float
    until: float


class History(msgspec.Struct):
    timetable: Timetable
    struck: list[Struck] = []
    calms: list[Calm] = []
    sightings: list[Sighting] = []
    failures: list[str] = []
    """Nodes that died, or logged an exception, by their own fault."""
    errors: dict[str, list[str]] = {}
    """By node, what it logged as errors."""
    auditors: int = 1

    def spans(self, intervals: int) -> list[tuple[float, float]]:
        """For each interval, times between which its gate surely closed and its record was committed."""
        not_yet_at, seen_at = [0.0] * (intervals + 1), [math.inf] * (intervals + 1)
        for seen in self.sightings:
            if seen.via == "ledger" and seen.interval < intervals:
                not_yet_at[seen.interval + 1] = max(not_yet_at[seen.interval + 1], seen.asked_at)
                seen_at[seen.interval + 1] = min(seen_at[seen.interval + 1], seen.answered_at)
        for after in range(1, intervals + 1):
            not_yet_at[after] = max(not_yet_at[after], not_yet_at[after - 1])
            seen_at[-after - 1] = min(seen_at[-after - 1], seen_at[-after])
        return [
            (self.timetable.gate_at(n) or (not_yet_at[n - 1] if n else 0.0), seen_at[n + 1])
            for n in range(intervals)
        ]

    def during(self, at: float, until: float) -> list[Struck]:
        return [one for one in self.struck if one.at <= until and one.until >= at]

    def hits(self, name: str, *kinds: str) -> list[Struck]:
        return [one for one in self.struck if name in one.blow.victims and one.blow.kind in kinds]
