"""Judges a run that is held in memory, one interval at a time. No I/O.

    verdict = judge(
        Terms(generator=fleet.generator, intervals=3, price_floor=-1000.0, price_cap=17500.0),
        records=[record.to_json() for record in ledger],       # lines of ledger.jsonl, in ledger order
        bids_of=market.bids,                                   # interval -> all agents' Bids
        acts_of=lambda i: Acts.from_journals(setpoints[i]),    # each host's Setpoints for interval i
        faults=[Fault(interval=1, kind="agent_crash", agents=[7])],    # lines of faults.jsonl
    )
    assert verdict.ok, [str(finding) for finding in verdict.findings]

`bids_of` and `acts_of` are called at most once for each interval, in order, and what they return is not
kept. `Terms`, `Fault` and `Acts` are in `evidence`, and `Verdict` is in `verdict`.
"""

import dataclasses
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Flags
from hushgrid_testbed.check import clearing
from hushgrid_testbed.check.calls import Calls
from hushgrid_testbed.check.credits import Credits
from hushgrid_testbed.check.devices import Blame, Conduct, Offers, Seating, seat_acts
from hushgrid_testbed.check.evidence import Acts, Fault, Opening, Terms
from hushgrid_testbed.check.grid import Connection, grid_curves
from hushgrid_testbed.check.liars import Liars
from hushgrid_testbed.check.memory import Memory
from hushgrid_testbed.check.openings import judge_openings
from hushgrid_testbed.check.orders import Orders
from hushgrid_testbed.check.participation import Attendance, Excuses
from hushgrid_testbed.check.records import IMBALANCES, Entry, judge_ledger
from hushgrid_testbed.check.verdict import ClearingTimes, Findings, Verdict


def judge(
    terms: Terms,
    records: Iterable[Mapping[str, object]],
    bids_of: Callable[[int], Bids],
    acts_of: Callable[[int], Acts],
    faults: Sequence[Fault] = (),
    found: Findings | None = None,
    openings: Iterable[Opening] | None = None,
    calls: Iterable[Iterable[Setpoints]] | None = None,
) -> Verdict:
    """`found` may hold what the caller has found already, such as files that can't be read.

    Without `openings`, the auditor's rules are not judged. `calls` are by host, if a witness saw them.
    """
    found = found or Findings()
    if any(fault.kind == "clock_jump" for fault in faults):
        terms = dataclasses.replace(terms, clocks_jumped=True)
    entries = judge_ledger(terms, records, found)
    if openings is not None:
        judge_openings(terms, entries, openings, faults, found)
    trial = _Trial(terms, faults, None if calls is None else Calls(calls, found), found)
    for interval in range(terms.intervals):
        acts = acts_of(interval)
        if interval in entries:
            trial.hear(entries[interval], bids_of(interval), acts)
        else:
            acted = f", yet {len(acts.agent)} devices followed one" if len(acts.agent) else ""
            found.add(3, interval, f"the interval has no record{acted}")
    return trial.verdict()


class _Trial:
    def __init__(self, terms: Terms, faults: Sequence[Fault], calls: Calls | None, found: Findings) -> None:
        self._terms, self._found = terms, found
        self._liars = Liars(terms, terms.lies, faults) if terms.lies else None
        self._excuses = Excuses(terms, [*faults, *(self._liars.excuses if self._liars else ())])
        self._attendance = Attendance(terms, found)
        self._credits = Credits(self._excuses, calls)
        self._orders = Orders(terms)
        self._have_run = terms.enrolled_in(0)
        """A home that is enrolled later counts towards `min_share` once it has taken part."""
        self._fell_in: list[int] = []
        """The fresh intervals that needed the low share."""
        self._seating = Seating()
        self._memory = Memory(terms.expire_after, terms.envelopes is not None)
        self._connection = Connection(terms)
        self._consensus: Counter[str] = Counter()
        self._own_price_shares: list[float] = []
        self._wrong_own_price: list[int] = []
        self._stale: dict[int, str | None] = {}
        self._feasible_but_stale: list[int] = []
        self._never_acted: list[int] = []
        self._clearing_s: dict[int, float] = {}

    def hear(self, entry: Entry, bids: Bids, acts: Acts) -> None:
        terms, interval = self._terms, entry.interval
        blame = Blame(interval, self._seating, self._found)
        out = self._orders.judge(entry, blame)
        own_bids = bids
        if out.any():
            bids = bids.switched_off(np.setdiff1d(np.flatnonzero(out), [*entry.generators]))
        seat, newcomers = self._seating.admit(bids)
        self._memory.make_room(newcomers)
        self._connection.make_room(newcomers)
        self._connection.judge(entry, blame)
        offers = Offers(self._seating, bids, seat, terms)
        offers.public = grid_curves(terms, entry)
        conduct = seat_acts(acts, offers, entry.hash, blame)
        taking_part = terms.enrolled_in(interval)
        taking_part[entry.left_out] = False
        offers.imbalance_kw = np.where(taking_part[offers.agent], entry.imbalance_kw or 0.0, 0.0)
        up, healthy = self._excuses.stayed_up_and_healthy(interval)
        in_the_market = terms.enrolled_in(interval) & ~out
        healthy &= in_the_market
        disk_lost = self._excuses.disk_lost(interval)[offers.agent]

        if self._liars:
            self._liars.judge(entry, bids, taking_part, blame)
        ignored = _judge_rows(entry, taking_part, offers, conduct, disk_lost, blame)
        self._credits.judge(entry, taking_part, blame)
        self._credits.note(entry, taking_part, bids, offers, conduct)
        self._memory.judge_holding(offers, conduct, disk_lost, blame)
        if out.any():
            unaware = out[offers.agent] & offers.made & np.isnan(conduct.acted_at)
            self._memory.allow_a_cut(unaware, Offers(self._seating, own_bids, seat, terms).limits_kw)
        in_reach = (taking_part & ~self._excuses.may_hear_late(interval))[offers.agent] & ~disk_lost
        _judge_acting(offers.made & in_reach, ignored, conduct, blame)
        if not terms.clocks_jumped:
            if terms.fresh_for_s == np.inf:  # then no record is too late
                blame.devices(3, ignored & ~in_reach, "a participant's device ignored its setpoint")
            self._memory.judge_order(entry.committed_at, conduct, blame)
            self._memory.judge_age(entry.gate_closed_at + terms.fresh_for_s, ignored, conduct, blame)
        if entry.status == "fresh":
            self._consensus[entry.consensus or "unnamed"] += 1
            self._have_run |= taking_part
            counted = self._have_run & terms.enrolled_in(interval)
            if clearing.judge_quorum(
                terms, taking_part, counted, terms.may_fall(interval, self._fell_in), blame
            ):
                self._fell_in.append(interval)
            right, power_kw = clearing.judge_fresh(terms, entry, taking_part, offers, conduct, blame)
            self._connection.read_the_meter(
                entry, taking_part[offers.agent] & offers.made, power_kw, offers, conduct
            )
            self._count_own_prices(
                interval, right, (up & taking_part)[offers.agent] & ~disk_lost, offers, conduct
            )
            self._attendance.judge_fresh(interval, taking_part, healthy)
            self._time(entry, conduct, up[offers.agent] & conduct.fresh & ~disk_lost)
        else:
            self._stale[interval] = entry.reason
            self._connection.read_the_meter(
                entry, np.zeros_like(offers.made), conduct.setpoint_kw, offers, conduct
            )
            if entry.reason in IMBALANCES:
                clearing.judge_imbalance(terms, entry, taking_part, offers, blame)
            if not self._excuses.may_be_stale(interval):
                at_most = self._excuses.may_have_stayed_up(interval, entry.gate_closed_at)
                clearing.judge_refusal(terms, entry, healthy, at_most & in_the_market, blame)
            if clearing.could_clear(terms, entry, healthy, offers):
                self._feasible_but_stale.append(interval)
            self._time(entry, conduct, (healthy & taking_part)[offers.agent])
        awaited = self._excuses.awaited(interval) & in_the_market
        clearing.judge_against_all(terms, entry, taking_part, awaited, offers, blame)

    def verdict(self) -> Verdict:
        self._attendance.judge_run()
        return Verdict(
            ok=not self._found.counts,
            broken=dict(sorted(self._found.counts.items())),
            findings=self._found.kept,
            fresh=self._consensus.total(),
            stale=self._stale,
            feasible_but_stale=self._feasible_but_stale,
            never_acted=self._never_acted,
            lowest_participation=self._attendance.lowest_share,
            lowest_own_price_share=min(self._own_price_shares, default=None),
            wrong_own_price=self._wrong_own_price,
            consensus=dict(self._consensus),
            clearing=ClearingTimes.of(list(self._clearing_s.values())),
            clearing_s=self._clearing_s,
        )

    def _count_own_prices(
        self, interval: int, right: Flags, due: Flags, offers: Offers, conduct: Conduct
    ) -> None:
        if (~right & ~np.isnan(conduct.own_price)).any():
            self._wrong_own_price.append(interval)
        agents, with_a_price = (
            np.count_nonzero(np.bincount(offers.agent[rows & offers.made])) for rows in (due, due & right)
        )
        if agents:
            self._own_price_shares.append(float(with_a_price / agents))

    def _time(self, entry: Entry, conduct: Conduct, awaited: Flags) -> None:
        acted_at = conduct.acted_at[awaited]
        if entry.status == "fresh" and np.isnan(acted_at).any():
            self._never_acted.append(entry.interval)
        last_at = float(np.fmax.reduce(acted_at, initial=entry.committed_at))
        self._clearing_s[entry.interval] = last_at - entry.gate_closed_at


def _judge_acting(in_reach: Flags, ignored: Flags, conduct: Conduct, blame: Blame) -> None:
    """A participant that no fault kept from its record acts on it, fresh or stale."""
    unexplained = "with no fault to explain it"
    blame.devices(3, in_reach & ignored, f"a participant's device ignored its setpoint, {unexplained}")
    blame.devices(
        3, in_reach & np.isnan(conduct.acted_at), f"a participant's device never acted, {unexplained}"
    )


def _judge_rows(
    entry: Entry, taking_part: Flags, offers: Offers, conduct: Conduct, disk_lost: Flags, blame: Blame
) -> Flags:
    """Only scheduled devices have fresh rows. Returns those that have a stale one, which needs an excuse."""
    scheduled = offers.made & taking_part[offers.agent] & (entry.status == "fresh")
    owed = scheduled & ~disk_lost
    blame.devices(3, owed & ~conduct.has_row, "a participant's device has no row")
    blame.devices(4, conduct.fresh & ~scheduled, "a device that was not scheduled does not know it is stale")
    return owed & conduct.has_row & ~conduct.fresh
