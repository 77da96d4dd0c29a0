"""What the ledger must show by itself: a chained record an interval, and nothing new in stale ones."""

import bisect
import hashlib
import math
from collections.abc import Iterable, Iterator, Mapping
from typing import Literal

import msgspec
import numpy as np

from hushgrid.market.connection import Terms as GridTerms
from hushgrid.market.controls import Controls
from hushgrid.market.units import Ints
from hushgrid_testbed.check.evidence import Number, Terms
from hushgrid_testbed.check.verdict import Findings

IMBALANCES = ("shortage", "surplus")
_GATE_ROUNDING_S = 0.001


class Entry(msgspec.Struct, frozen=True):
    """A line of `ledger.jsonl`. The fields before `hash` are hashed, in this order."""

    version: int
    interval: int
    status: Literal["fresh", "stale"]
    reason: str | None
    price: float | None
    homes_kw: float
    generators: dict[int, float]
    left_out: list[Number]
    imbalance_kw: float | None
    passes: int
    rounds: int
    gate_closed_at: float
    committed_at: float
    prev_hash: str | None
    price_lo: float | None
    price_hi: float | None
    fill: float | None
    pass_id: int | None
    homes: int
    homes_enrolled: int
    total_lo_kw: float | None
    total_hi_kw: float | None
    bound_kw: float | None
    not_acted: list[Number] | None
    consensus: Literal["tree", "gossip", "sum"] | None
    ratio_terms: list[int]
    countersignature: str | None
    outlooks: list[list[int | float | str | list[int]]]
    lists_root: str | None
    wholesale_price: float | None
    residual_kw: float | None
    import_kw: float | None
    over_limit_kw: float | None
    meter_stale: bool | None
    grid_terms: GridTerms | None
    controls: Controls | None
    coordinator: int | None
    signature: str | None
    offers: dict[int, float]
    steps: dict[int, float]
    hash: str
    enrolled: list[tuple[Number, Number]]
    leaves: list[list[tuple[Number, Number]]]
    later_fields: list[bytes] = []


def hash_of(entry: Entry) -> str:
    """SHA-256 of the fields as a MessagePack array. The lists of agents count only through their root."""
    fields = msgspec.structs.asdict(entry)
    del fields["hash"], fields["enrolled"], fields["leaves"], fields["later_fields"]
    root = _lists_root(entry).hex()
    fields |= {"left_out": b"", "not_acted": b"", "lists_root": root if root == entry.lists_root else None}
    values = [*fields.values(), *map(msgspec.Raw, entry.later_fields)]
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()


def _lists_root(entry: Entry) -> bytes:
    """Of the hash tree that docs/record-format.md describes."""

    def hashed(kind: bytes, data: bytes) -> bytes:
        return hashlib.sha256(kind + data).digest() if any(data) else bytes(32)

    left_out, not_acted = (
        _runs(np.array(each or [], np.int64)) for each in (entry.left_out, entry.not_acted)
    )
    level = []
    for own in entry.leaves:
        known = [_steps(runs, own) for runs in (own, entry.enrolled, left_out)]
        idle = None if entry.not_acted is None else _steps(not_acted, own)
        level.append(hashed(b"\0", msgspec.msgpack.encode([*known, idle])))
    for _ in range(13):
        level = [
            hashed(b"\1", b"".join(level[at : at + 2]).ljust(64, b"\0")) for at in range(0, len(level), 2)
        ]
    return b"".join(level)


def _runs(agents: Ints) -> list[tuple[int, int]]:
    """The first and the last of each run of consecutive numbers."""
    firsts, lasts = np.diff(agents, prepend=-2) != 1, np.diff(agents, append=-2) != 1
    return list(zip(agents[firsts].tolist(), agents[lasts].tolist(), strict=True))


def _steps(runs: list[tuple[int, int]], own: list[tuple[int, int]]) -> list[int]:
    """The gap before each run and its length, for those parts of the runs that are a leaf's own."""
    steps, end = [], 0
    for low, high in own:
        begin = bisect.bisect_left(runs, low, key=lambda run: run[1])
        for first, last in runs[begin : bisect.bisect_right(runs, high, key=lambda run: run[0])]:
            start = max(first, low)
            steps += [start - end, min(last, high) + 1 - start]
            end = min(last, high) + 1
    return steps


def judge_ledger(terms: Terms, lines: Iterable[Mapping[str, object]], found: Findings) -> dict[int, Entry]:
    """Returns each interval's record: the first, where there are several."""
    entries: dict[int, Entry] = {}
    previous = None
    for number, line in enumerate(lines, 1):
        try:
            entry = _parse(line, len(terms.generator))
            true_hash = hash_of(entry)
        except (ValueError, OverflowError, msgspec.ValidationError) as error:
            found.add(3, None, f"record {number} of the ledger is malformed: {error}")
            continue
        if entry.hash != true_hash:
            found.add(3, entry.interval, "the record's hash is not the hash of its fields")
        _judge_place(terms, entry, previous, found)
        for what in _false_statements(terms, entry, previous):
            found.add(3, entry.interval, what)
        if entry.status == "stale":
            _judge_stale(entry, previous, found)
        else:
            _judge_fresh(terms, entry, found)
        if entry.interval in entries:
            found.add(3, entry.interval, "the interval has more than one record")
        entries.setdefault(entry.interval, entry)
        previous = entry
    return entries


def _parse(line: Mapping[str, object], agents: int) -> Entry:
    entry = msgspec.convert(line, Entry, str_keys=True)
    numbers = [*msgspec.structs.astuple(entry), *entry.generators.values()]
    if not all(math.isfinite(number) for number in numbers if isinstance(number, float)):
        raise ValueError("it holds a number that is not finite")
    if max(entry.left_out, default=-1) >= agents:
        raise ValueError(f"it leaves out agent {max(entry.left_out)}, which does not exist")
    if entry.not_acted and max(entry.not_acted) >= agents:
        raise ValueError(f"it says that agent {max(entry.not_acted)} did not act, which does not exist")
    return entry


def _judge_place(terms: Terms, entry: Entry, previous: Entry | None, found: Findings) -> None:
    interval = entry.interval
    if not 0 <= interval < terms.intervals:
        found.add(3, interval, f"there is a record, but the scenario has {terms.intervals} intervals")
    if previous and interval < previous.interval:
        found.add(3, interval, f"the record comes after that of interval {previous.interval}")
    if entry.prev_hash != (previous.hash if previous else None):
        found.add(3, interval, "prev_hash is not the hash of the record before it")
    if not terms.clocks_jumped and entry.committed_at < entry.gate_closed_at:
        found.add(3, interval, "the record was committed before its gate closed")
    if previous and terms.period_s:  # or a record could hide its lateness by naming a later gate
        due_at = previous.gate_closed_at + (interval - previous.interval) * terms.period_s
        if abs(entry.gate_closed_at - due_at) > _GATE_ROUNDING_S:
            found.add(
                3, interval, f"gate_closed_at is {entry.gate_closed_at - due_at:+.3f} s off the timetable"
            )


def _false_statements(terms: Terms, entry: Entry, previous: Entry | None) -> Iterator[str]:
    was_opened = entry.status == "fresh" or entry.reason in IMBALANCES
    enrolled = terms.enrolled_in(entry.interval)
    homes = enrolled & ~terms.generator
    taking_part = int(np.delete(homes, entry.left_out).sum()) if was_opened else 0
    if entry.homes != taking_part:
        yield f"homes is {entry.homes}, and {taking_part} took part"
    if entry.homes_enrolled != homes.sum():
        yield f"homes_enrolled is {entry.homes_enrolled}, and {homes.sum()} were enrolled"
    if entry.enrolled != _runs(np.flatnonzero(enrolled)):
        yield "enrolled does not list just the agents that were enrolled"
    if not enrolled[entry.left_out].all():
        yield "left_out names an agent that was not enrolled"
    scheduled = np.zeros_like(homes)
    if previous and previous.status == "fresh":
        scheduled = terms.enrolled_in(previous.interval)
        scheduled[previous.left_out] = False
    if entry.not_acted is None:
        yield "not_acted is unknown, though the record before it says who took part"
    if blameless := [agent for agent in entry.not_acted or () if not scheduled[agent]]:
        yield f"not_acted names agent {blameless[0]}, which had no setpoint in the interval before"
    if entry.lists_root != _lists_root(entry).hex():
        yield "lists_root is not that of the record's lists"
    if was_opened and entry.passes < 1:
        yield "the record has an answer, but says that no pass was run"
    if entry.consensus and not was_opened:
        yield "the record has no answer, but names a consensus"
    if entry.status == "stale" and (entry.pass_id is not None or entry.ratio_terms):
        yield "a stale record names a pass that found the price"


def _judge_fresh(terms: Terms, entry: Entry, found: Findings) -> None:
    if entry.reason is not None or entry.imbalance_kw is not None:
        found.add(4, entry.interval, "a fresh record gives a reason for refusal, or an imbalance")
    took_s = entry.committed_at - entry.gate_closed_at
    if terms.deadline_s is not None and not terms.clocks_jumped and took_s > terms.deadline_s:
        found.add(4, entry.interval, f"fresh after {took_s:.3f} s, past the {terms.deadline_s:g} s deadline")


def _judge_stale(entry: Entry, previous: Entry | None, found: Findings) -> None:
    interval = entry.interval
    if not entry.reason:
        found.add(4, interval, "a stale record gives no reason")
    before = (previous.price, previous.homes_kw, previous.generators) if previous else (None, 0.0, {})
    if (entry.price, entry.homes_kw, entry.generators) != before:
        found.add(4, interval, "a stale record does not repeat the previous price, homes_kw and generators")
    bracket = (entry.price_lo, entry.price_hi, entry.fill)
    if bracket != (None, None, None) and not (
        previous and bracket == (previous.price_lo, previous.price_hi, previous.fill)
    ):
        found.add(4, interval, "a stale record shows prices that were never committed")
    if (entry.total_lo_kw, entry.total_hi_kw, entry.bound_kw) != (None, None, None):
        found.add(4, interval, "a stale record shows totals that were never committed")
    if entry.reason not in IMBALANCES and (entry.left_out or entry.imbalance_kw is not None):
        found.add(4, interval, f"a record stale for {entry.reason!r} has a left_out or an imbalance_kw")
