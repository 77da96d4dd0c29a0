"""The auditor's rules, as far as its log of openings and the ledger show them.

The log gives only the size of each set, and the signature is not verified: that takes the directory.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

from hushgrid_testbed.check.evidence import Fault, Opening, Terms
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.check.verdict import Findings

_MOST_OPENINGS = 24
_BENCH_SHARE = 0.002
_BENCH_LIMITS = 20, 200
_ALL_BENCHES_SHARE = 0.004
_MAY_LOSE_THE_LOG = ("auditor_kill", "auditor_wipe")


def judge_openings(
    terms: Terms,
    entries: Mapping[int, Entry],
    openings: Iterable[Opening],
    faults: Sequence[Fault],
    found: Findings,
) -> None:
    by_interval: defaultdict[int, list[Opening]] = defaultdict(list)
    for opening in openings:
        by_interval[opening.interval].append(opening)
    for interval, opened in by_interval.items():
        for what in (*_passes(terms, opened), *_benches(terms, opened)):
            found.add(6, interval, what)
    lost_until = max((fault.last for fault in faults if fault.kind in _MAY_LOSE_THE_LOG), default=-1)
    for interval, entry in entries.items():
        if entry.status == "fresh":
            for what in _record(terms, entry, by_interval[interval], may_be_lost=interval <= lost_until):
                found.add(6, interval, what)


def _passes(terms: Terms, opened: Sequence[Opening]) -> Iterator[str]:
    if len(opened) > _MOST_OPENINGS:
        yield f"{len(opened)} columns were opened, and {_MOST_OPENINGS} may be"
    if (fewest := min(opening.homes for opening in opened)) < terms.fewest_homes:
        yield f"a total of {fewest} homes was opened, which is too few"
    for before, after in pairwise(opened):
        if after.pass_number < before.pass_number:
            yield f"pass {after.pass_number} was opened after pass {before.pass_number}"
        elif after.pass_number == before.pass_number and after.homes != before.homes:
            yield f"pass {after.pass_number} has two sets, of {before.homes} and {after.homes} homes"


def _benches(terms: Terms, opened: Sequence[Opening]) -> Iterator[str]:
    enrolled = int((~terms.generator).sum())
    smallest, largest = _BENCH_LIMITS
    bench = min(max(math.floor(_BENCH_SHARE * enrolled), smallest), largest)
    changes = [
        (before.homes, after.homes) for before, after in pairwise(opened) if before.homes != after.homes
    ]
    for before, after in changes:
        if after > before - bench:
            yield f"a set of {after} homes followed one of {before}: it must lack a bench of {bench}"
    if len(changes) * bench > round(_ALL_BENCHES_SHARE * enrolled, 6):
        yield f"{len(changes)} benches of {bench} are more than {_ALL_BENCHES_SHARE:.1%} of {enrolled} homes"


def _record(terms: Terms, entry: Entry, opened: Sequence[Opening], *, may_be_lost: bool) -> Iterator[str]:
    if not entry.countersignature:
        yield "a fresh record has no countersignature"
    if not opened or not opened[-1].countersigned:
        if not may_be_lost:
            yield "the auditor's log does not lead up to this fresh record"
        return
    last = opened[-1]
    homes = int((~terms.generator).sum() - (~terms.generator[entry.left_out]).sum())
    if homes != last.homes:
        yield f"the record has {homes} homes, and the last set that was opened has {last.homes}"
    prices = {opening.price for opening in opened if opening.pass_number == last.pass_number}
    if not {entry.price_lo, entry.price_hi} <= prices:
        yield "the record's `price_lo` and `price_hi` were not both opened in the last pass"
