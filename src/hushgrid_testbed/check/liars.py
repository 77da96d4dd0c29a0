"""Whether homes that claimed more than their rating were left out and named, and nobody else was.

A liar that is counted also makes the price wrong, since every other rule holds the run to the true bids.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags
from hushgrid_testbed.check.devices import Blame
from hushgrid_testbed.check.evidence import Fault, Lies, Terms
from hushgrid_testbed.check.participation import Excuses
from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.faults.injection import lie_at

_SLACK = 1.005  # of a rating, for a proof's rounding and the price's tolerance


class Liars:
    def __init__(self, terms: Terms, lies: Lies, faults: Sequence[Fault]) -> None:
        self._terms = terms
        self._lies = lies
        self._other_faults = Excuses(terms, (fault for fault in faults if fault.kind != "liar"))
        self._lying: defaultdict[int, list[int]] = defaultdict(list)
        self.excuses: list[Fault] = []
        """For the homes that share a liar's proof."""
        for fault in (fault for fault in faults if fault.kind == "liar"):
            self.excuses.append(replace(fault, agents=lies.with_their_members(fault.agents)))
            for interval in range(fault.interval, min(fault.last + 1, terms.intervals)):
                self._lying[interval] += fault.agents

    def judge(self, entry: Entry, bids: Bids, taking_part: Flags, blame: Blame) -> None:
        """A liar that had another fault, or whose server had one, may be left out without being named.

        Naming follows the commit, and a simulated fault after that counts as the next interval's.
        """
        interval = entry.interval
        lying, beside_a_liar, named = np.zeros((3, len(taking_part)), np.bool_)
        lying[self._lying[interval]] = True
        beside_a_liar[self._lies.with_their_members(self._lying[interval])] = True
        named[[agent for agent in self._lies.named.get(interval, ()) if agent < len(named)]] = True
        _, healthy = self._other_faults.stayed_up_and_healthy(interval)
        blame.agents(5, named & healthy & ~beside_a_liar, "an honest agent was named for a false power")
        if entry.status != "fresh" or entry.price is None or not lying.any():
            return
        true_kw = np.bincount(bids.agent, bids.power_kw(entry.price), len(lying))
        claimed_kw = true_kw + lying * lie_at(np.array(entry.price), self._lies.lie_kw)
        member = np.arange(len(lying)) if self._lies.member is None else self._lies.member
        together_kw, rating_kw = (
            np.bincount(member, kw)[member] for kw in (claimed_kw, self._lies.rating_kw())
        )
        beyond = lying & (np.abs(together_kw) > _SLACK * rating_kw)
        blame.agents(5, beyond & taking_part, "a home that claimed more than its rating was counted")
        until_delivered = range(interval, min(interval + 2, self._terms.intervals))
        if not any(map(self._other_faults.may_be_stale, until_delivered)):
            unnamed = beyond & healthy & ~taking_part & ~named & self._terms.enrolled_in(interval)
            blame.agents(5, unnamed, "a home that claimed more than its rating was not named")
