"""Having one pass's totals opened by the auditor, a column at a time, until they show where the price is.

First come blurred openings. Only if those prove that the window has the price is the pass opened exactly.
After gossip it reads one device's ratio, and turns to the exact sum only if that leaves too much in doubt.
"""

import logging
from collections import deque

import numpy as np

from hushgrid.consensus.certificate import signed
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.crossing import Imbalance
from hushgrid.market.search import Search
from hushgrid.market.units import (
    MAX_AGENT_KW,
    MAX_FLEET_KW,
    UNITS_PER_KW,
    balance_tolerance_kw,
    dither_kw,
    most_rounding_kw,
)
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.verdict import Verdict
from hushgrid.protocol.record import Record, unpack_flags

log = logging.getLogger(__name__)

_DAMAGE_BEYOND_KW = 1e9  # a smaller total may be true although ratings have been lowered since


class Unsealing:
    def __init__(
        self,
        fleet: Fleet,
        sealed: SealedTotals,
        search: Search,
        standing: m.AuditStanding,
        may_gossip: bool = False,
    ) -> None:
        """While the next pass `may_gossip`, a tree's pass is only opened blurred, to place its window."""
        self.sealed = sealed
        self._only_blurred = may_gossip and not sealed.announce.fanout
        self._folds = sealed.folds
        """They go with the first request."""
        self._fleet = fleet
        self._participants = unpack_flags(sealed.participants, fleet.agents)
        self._gossiped = sealed.gossiped
        self._search = search
        search.begin(sealed.window, sealed.announce.ladder, self.bound_kw, sealed.operator.bid)
        agents = fleet.agent_numbers[self._participants]
        dithers_kw = float(dither_kw(agents).sum())
        self._crossing = search.crossing(len(agents), dithers_kw)
        self._rounding_kw = most_rounding_kw(len(agents), dithers_kw)
        ratings_kw = np.minimum(fleet.rating_of(agents), MAX_AGENT_KW)
        self._most_kw = min(MAX_FLEET_KW, max(_DAMAGE_BEYOND_KW, ratings_kw.sum()))
        self._seals: dict[int, int] = {}
        """By column, of the exact openings."""
        self._used = [each.exact for each in standing.openings]
        self._repeats = deque(
            each
            for each in standing.openings
            if each.pass_number == sealed.announce.number
            and each.price in (self._crossing.probes if each.exact else sealed.announce.probes)
        )
        """What an earlier leader had opened. Asking again is free."""

    @property
    def bound_kw(self) -> float:
        return self._gossiped.bound_kw if self._gossiped else 0.0

    def next_request(self, nonce: int) -> m.AskOpening | None:
        opening = self._repeats.popleft() if self._repeats else self._new_opening()
        if opening is None:
            return None
        announce = self.sealed.announce
        column = announce.probes.index(opening.price)
        folds, self._folds = self._folds, []
        self._asked = m.AskOpening(
            nonce, announce.interval, announce, self.sealed.participants, column, opening.exact, folds
        )
        return self._asked

    def enter(self, opening: m.Opening) -> bool:
        """False if the auditor has used other keys than the certificate covered."""
        if opening.canary_total != self.sealed.canary_seals:
            return False
        column, price = self._asked.column, self.sealed.announce.probes[self._asked.column]
        if not self._asked.exact:
            self._search.opened_blurred(price, self._total_kw(column, opening.total))
            return True
        self._seals[column] = opening.total
        doubt_kw = 2 * self.bound_kw + self._rounding_kw
        if self._gossiped and abs(self._crossing.with_grid_kw(price, self._exact_kw(price))) <= doubt_kw:
            self.read_the_sum()
        self._crossing.opened(price, self._exact_kw(price))
        return True

    def read_the_sum(self) -> None:
        self._gossiped = None
        self._crossing.sharpen(self._exact_kw)

    def finding(self) -> Bracket | Imbalance | None:
        return self._crossing.finding()

    def is_damaged(self) -> bool:
        """Whether the totals have changed since they were certified, or are more than the fleet can bid.

        The checksum wraps, so flips of the top bits of two columns can cancel in it. They leave such totals.
        """
        crossing = self._crossing
        ends = [
            rung for rung in crossing.totals_kw if rung in (crossing.short, crossing.long, crossing.level)
        ]
        totals_kw = [(float(crossing.probes[rung]), crossing.totals_kw[rung]) for rung in ends]
        return self.sealed.is_damaged() or any(
            kw != self._exact_kw(price) or abs(kw) > self._most_kw for price, kw in totals_kw
        )

    def is_balanced_enough(self, record: Record) -> bool:
        """Whether a total that was put down to rounding is within the margin, even if it is all real."""
        bracket = self.finding()
        assert isinstance(bracket, Bracket)
        if bracket.price_lo != bracket.price_hi:
            return True
        net_kw = self._crossing.with_grid_kw(bracket.price_lo, bracket.total_lo_kw)
        drawn_kw = sum(max(0.0, kw) for kw in (record.homes_kw, *record.generators.values()))
        return abs(net_kw) <= balance_tolerance_kw(max(record.supply_kw, drawn_kw)) / 2

    def ask_for_generators(self, nonce: int) -> m.AskGeneratorSeals:
        announce, bracket = self.sealed.announce, self.finding()
        assert isinstance(bracket, Bracket)
        return m.AskGeneratorSeals(
            nonce, announce.interval, announce, self.sealed.participants, self._columns(bracket)
        )

    def ask_to_countersign(
        self, nonce: int, record: Record, term: int, generator_seals: bytes
    ) -> m.AskCountersignature:
        asked, bracket = self.ask_for_generators(nonce), self.finding()
        assert isinstance(bracket, Bracket)
        seals = np.array([self._seals[column] for column in asked.columns], np.int64).tobytes()
        receipts, of_mass = self.sealed.receipts_for(bracket, self._fleet.agents)
        low, high = (self.sealed.at_probes[column] for column in asked.columns)
        return m.AskCountersignature(
            nonce,
            asked.interval,
            record.body,
            term,
            asked,
            seals + generator_seals,
            receipts,
            of_mass,
            (low, high),
        )

    def verdict(self, generator_seals: bytes = b"") -> Verdict:
        """Of a pass that has a finding. A bracket needs the generators' seals at its two prices."""
        sealed, finding = self.sealed, self.finding()
        verdict = Verdict(
            participants=self._participants,
            packed_left_out=sealed.left_out,
            operator=sealed.operator,
            consensus="gossip" if self._gossiped else sealed.consensus,
        )
        if isinstance(finding, Imbalance):
            return verdict._replace(reason=finding.reason, imbalance_kw=finding.imbalance_kw)
        assert finding
        generators = np.flatnonzero(self._participants & self._fleet.generator).tolist()
        rows = m.view(sealed.generators, np.int64, len(generators), len(sealed.at_probes))
        seals = m.view(generator_seals, np.int64, len(generators), 2)
        low_kw, high_kw = (rows[:, self._columns(finding)] - seals).T / UNITS_PER_KW
        claimed_kw = low_kw + finding.fill * (high_kw - low_kw)
        most_kw = np.array(sealed.generator_ratings_kw or MAX_AGENT_KW) + balance_tolerance_kw(0.0)
        for place in np.flatnonzero(np.abs(claimed_kw) > most_kw):
            log.error("generator %d has handed in a false row, beyond its rating", generators[place])
        return verdict._replace(
            bracket=finding,
            generators=dict(zip(generators, np.clip(claimed_kw, -most_kw, most_kw).tolist(), strict=True)),
            pass_id=sealed.announce.pass_id,
            bound_kw=self.bound_kw,
            ratio_terms=sealed.terms_for(finding, self._seals, self._fleet.agents),
        )

    def _new_opening(self) -> m.OpenedPrice | None:
        is_due = self._search.is_proven and not self._only_blurred
        exact = bool(self._seals) or is_due  # a successor's directory may mean another blur
        left = rules.openings_left(self._used, self._fleet.limits, exact)
        price = self._crossing.next_price(left) if exact else self._search.next_blurred(left)
        if price is None:
            return None
        self._used.append(exact)
        return m.OpenedPrice(self.sealed.announce.number, price, exact)

    def _columns(self, bracket: Bracket) -> tuple[int, int]:
        probes = self.sealed.announce.probes
        return probes.index(bracket.price_lo), probes.index(bracket.price_hi)

    def _exact_kw(self, price: float) -> float:
        column = self.sealed.announce.probes.index(price)
        return self._total_kw(column, self._seals[column])

    def _total_kw(self, column: int, seals: int) -> float:
        return signed((self._gossiped or self.sealed).at_probes[column] - seals) / UNITS_PER_KW
