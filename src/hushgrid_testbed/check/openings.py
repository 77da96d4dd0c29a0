"""The auditor's rules, as far as its log of openings and the ledger show them.

The log gives only the size of each set, and the signature is not verified: that takes the directory.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

from hushgrid_testbed.check.evidence import Fault, Opening, Terms
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.check.verdict import Findings

_MOST_OPENINGS = (("exactly", {True}, 16), ("blurred", {False}, 13), ("in all", {True, False}, 24))
_MOST_OF_A_LOOK = 13
_HOMES_FOR_A_LOOK = 50_000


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
    fell_in: list[int] = []
    for interval, opened in sorted(by_interval.items()):
        of_passes = [each for each in opened if not each.look]
        for what in (*_look(terms, opened), *(_passes(terms, of_passes, fell_in) if of_passes else ())):
            found.add(6, interval, what)
    lost_until = max(map(_log_lost_until, faults), default=-1)
    for interval, entry in entries.items():
        if entry.status == "fresh":
            for what in _record(
                terms,
                entry,
                [each for each in by_interval[interval] if each.exact],
                may_be_lost=interval <= lost_until,
            ):
                found.add(6, interval, what)


def _log_lost_until(fault: Fault) -> int:
    """An auditor that was killed may have come back to an older disk."""
    return {"auditor_kill": fault.interval, "auditor_wipe": fault.last}.get(fault.kind, -1)


def _look(terms: Terms, opened: Sequence[Opening]) -> Iterator[str]:
    if not (looked := [each for each in opened if each.look]):
        return
    if (homes := int((terms.enrolled_in(opened[0].interval) & ~terms.generator).sum())) < _HOMES_FOR_A_LOOK:
        yield f"a fleet of {homes} homes had a look, and only one of {_HOMES_FOR_A_LOOK} may"
    if len(looked) > _MOST_OF_A_LOOK:
        yield f"{len(looked)} columns of a look were opened, and {_MOST_OF_A_LOOK} may be"
    if any(each.exact for each in looked):
        yield "a look was opened exactly"
    if len({each.homes for each in looked}) > 1:
        yield "a look has two sets"
    if looked != [*opened[: len(looked)]]:
        yield "a look was opened after a pass"


def _passes(terms: Terms, opened: Sequence[Opening], fell_in: list[int]) -> Iterator[str]:
    """It adds the interval to `fell_in` if a set needed the low share."""
    for how, kinds, most in _MOST_OPENINGS:
        if (count := sum(opening.exact in kinds for opening in opened)) > most:
            yield f"{count} columns were opened {how}, and {most} may be"
    interval, fewest = opened[0].interval, min(opening.homes for opening in opened)
    counted = terms.enrolled_in(0) & terms.enrolled_in(interval)
    if fewest < terms.fewest_homes(counted, terms.may_fall(interval, fell_in)):
        yield f"a total of {fewest} homes was opened, which is too few"
    elif fewest < terms.fewest_homes(counted):
        fell_in.append(interval)
    if len(exact_passes := {opening.pass_number for opening in opened if opening.exact}) > 1:
        yield f"{len(exact_passes)} passes were opened exactly, and one may be"
    sets = sorted({(opening.pass_number, opening.homes) for opening in opened})
    for (number, homes), (next_number, next_homes) in pairwise(sets):
        if number == next_number:
            yield f"pass {number} has two sets, of {homes} and {next_homes} homes"
    for before, after in pairwise(opened):
        if before.pass_number != after.pass_number and before.homes < after.homes:
            yield f"a set of {after.homes} homes was opened after one of {before.homes}, and sets only shrink"
    if exact_passes and opened[-1].pass_number not in exact_passes:
        yield f"pass {opened[-1].pass_number} was opened after the exact one"


def _record(terms: Terms, entry: Entry, opened: Sequence[Opening], *, may_be_lost: bool) -> Iterator[str]:
    if not entry.countersignature:
        yield "a fresh record has no countersignature"
    if not opened or not opened[-1].countersigned:
        if not may_be_lost:
            yield "the auditor's log does not lead up to this fresh record"
        return
    last = opened[-1]
    is_a_home = terms.enrolled_in(entry.interval) & ~terms.generator
    homes = int(is_a_home.sum() - is_a_home[entry.left_out].sum())
    if homes != last.homes:
        yield f"the record has {homes} homes, and the set that was opened exactly has {last.homes}"
    prices = {opening.price for opening in opened if opening.pass_number == last.pass_number}
    if not {entry.price_lo, entry.price_hi} <= prices:
        yield "the record's `price_lo` and `price_hi` were not both opened exactly"
