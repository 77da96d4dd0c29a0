"""Has `check` judge the records of a run with stand-ins: the chain, the lists, the price and the totals.

For the price, all of a kind that took part are one agent with their summed bid, which is the same market.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags, Index
from hushgrid_testbed.check.clearing import judge_fresh
from hushgrid_testbed.check.devices import Blame, Offers, Seating, seat_acts
from hushgrid_testbed.check.evidence import Acts, Terms
from hushgrid_testbed.check.grid import grid_curves
from hushgrid_testbed.check.records import Entry, judge_ledger
from hushgrid_testbed.check.verdict import Finding, Findings
from hushgrid_testbed.stand_in.market import KINDS, Market, kind_of


def judge(
    market: Market, fleet: Fleet, intervals: int, lines: Iterable[Mapping[str, Any]]
) -> tuple[dict[int, Entry], list[Finding]]:
    """`fleet` is the authority's at the end. A record may name any of it as enrolled, but must drop none."""
    found, runs = Findings(), {}

    def noted(line: Mapping[str, Any]) -> Mapping[str, Any]:
        runs[line["interval"]] = line["enrolled"]
        return line

    def enrolled(interval: int) -> Flags:
        flags = np.zeros(fleet.agents, np.bool_)
        for first, last in (*runs.get(interval - 1, ()), *runs[interval]):
            flags[first : last + 1] = True
        return flags & fleet.active

    terms = Terms(fleet.generator, intervals, *fleet.limits, enrolled=enrolled)
    entries = judge_ledger(terms, map(noted, lines), found)
    for interval in range(intervals):
        if (entry := entries.get(interval)) is None or entry.status != "fresh":
            found.add(5, interval, f"stale for {entry.reason!r}" if entry else "the interval has no record")
            continue
        agents = agents_of(entry)
        if entry.left_out != agents[market.absent(interval, agents)].tolist():
            found.add(5, interval, "left_out does not name just the homes that were absent")
        if entry.not_acted:
            found.add(3, interval, f"not_acted names {len(entry.not_acted)} homes, and all had acted")
        judge_price(market, fleet, entry, found)
    return entries, found.kept


def judge_price(market: Market, fleet: Fleet, entry: Entry, found: Findings) -> None:
    counts = np.bincount(kind_of(agents_of(entry)), minlength=KINDS)
    counts -= np.bincount(kind_of(np.array(entry.left_out, np.int32)), minlength=KINDS)
    bids = market.bids(entry.interval)
    many = counts[bids.agent]
    bids = replace(bids, p_max_kw=many * bids.p_max_kw, p_min_kw=many * bids.p_min_kw)
    terms, seating = Terms(np.zeros(KINDS, np.bool_), entry.interval + 1, *fleet.limits), Seating()
    offers, blame = Offers(seating, bids, seating.admit(bids)[0]), Blame(entry.interval, seating, found)
    offers.public = grid_curves(terms, entry)
    conduct = seat_acts(Acts.from_journals([]), offers, entry.hash, blame)
    judge_fresh(terms, entry, counts > 0, offers, conduct, blame)


def agents_of(entry: Entry) -> Index:
    return np.concatenate([np.arange(first, last + 1, dtype=np.int32) for first, last in entry.enrolled])
