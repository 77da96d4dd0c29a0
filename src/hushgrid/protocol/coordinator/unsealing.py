"""Having one pass's totals opened by the auditor, column by column, until they show where the price is.

First come blurred openings. Only if those prove that the window has the price is the pass opened exactly.
At the two prices that it ends on, the auditor proves its seals. A false opening elsewhere can only make the
interval stale.
"""

import logging
import zlib
from collections import deque
from functools import cached_property

from msgspec.structs import astuple, replace

from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.fleet import PRIVATE_HOMES, Fleet
from hushgrid.market.bracket import Bracket
from hushgrid.market.connection import GridBid, for_the_record, with_a_coarse_residual, with_grid
from hushgrid.market.crossing import Crossing, Imbalance
from hushgrid.market.events import event_at
from hushgrid.market.search import Search
from hushgrid.market.turnover import without_doubt
from hushgrid.market.units import balance_tolerance_kw
from hushgrid.proof import Commitment, Row
from hushgrid.protocol import agent_runs
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import are_in
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.verdict import Verdict
from hushgrid.protocol.opened import Columns, OpenedRows, digest_of_inputs, show, shown, to_kw
from hushgrid.protocol.record import Record
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)


class Unsealing:
    def __init__(self, fleet: Fleet, sealed: SealedTotals, search: Search, standing: m.AuditStanding) -> None:
        self.sealed = sealed
        self.consensus = sealed.consensus
        self._checksums = [*map(zlib.crc32, sealed.rows)]
        self._fleet = fleet
        self._participants = agent_runs.unpack(sealed.participants, fleet)
        self._search = search
        search.begin(sealed.window, sealed.announce.ladder, sealed.bound_kw, sealed.operator.bid)
        self._used = {*standing.openings}
        self._fixed_search_from = standing.fixed_search_from
        self._repeats = deque(
            each for each in standing.openings if each.pass_number == sealed.announce.number
        )
        """What an earlier leader had opened. Asking again is free."""
        self._is_exact = False

    @cached_property
    def _crossing(self) -> Crossing:
        """It is made once the blurred totals are in."""
        return self._search.crossing()

    @property
    def begins_blurred(self) -> bool:
        return not (self._repeats or self._search.is_proven)

    def next_request(self, nonce: int) -> m.AskOpening | None:
        """It stops if a row has changed in memory, since the auditor lets no misled search go back."""
        if [*map(zlib.crc32, self.sealed.rows)] != self._checksums:
            log.error("the sealed totals have changed in memory; test this machine")
            return None
        if not (prices := self._repeated() or self._new_prices()):
            return None
        announce, inputs = self.sealed.announce, digest_of_inputs(self.sealed.inputs)
        first, *others = map(announce.probes.index, prices)
        about = nonce, announce.interval, announce, self.sealed.participants
        return m.AskOpening(*about, first, self._is_exact, inputs, others)

    def enter(self, asked: m.AskOpening, opening: m.Opening) -> None:
        opened = self._crossing.opened if asked.exact else self._search.opened_blurred
        for column, seals in zip(asked.columns, opening.totals, strict=False):
            price = asked.announce.probes[column]
            self._used.add(m.OpenedPrice(asked.announce.number, price, asked.exact))
            opened(price, to_kw(self.sealed.total(column) - seals))

    def finding(self) -> Bracket | Imbalance | None:
        return self._settled()[1]

    def _settled(self) -> tuple[GridBid | None, Bracket | Imbalance | None]:
        """Returns the connection's bid as a record can have it, and what the openings prove with that."""
        bid, limits = self.sealed.operator.bid, self._fleet.limits
        found = self._crossing.finding() if self._is_exact else None
        if bid is None or not isinstance(found, Bracket):
            return bid, found
        return for_the_record(*without_doubt(bid, found, self.sealed.bound_kw, limits), limits)

    @property
    def columns(self) -> Columns:
        """Those of its finding. An imbalance is at one end of the ladder."""
        finding = self.finding()
        if isinstance(finding, Bracket):
            return self.sealed.columns(finding.price_lo, finding.price_hi)
        end = len(self.sealed.announce.probes) - 1 if finding and finding.reason == "shortage" else 0
        return end, end

    def is_balanced_enough(self, record: Record) -> bool:
        """Whether a total that was put down to rounding is within the margin, even if it is all real."""
        bracket = self.finding()
        if not isinstance(bracket, Bracket) or bracket.price_lo != bracket.price_hi:
            return True
        net_kw = with_grid(bracket, self._settled()[0], self._fleet.limits).total_lo_kw
        drawn_kw = sum(max(0.0, kw) for kw in (record.homes_kw, *record.generators.values()))
        return abs(net_kw) <= balance_tolerance_kw(max(record.supply_kw, drawn_kw)) / 2

    def ask_for_the_seals(self, nonce: int) -> m.AskSealsShown:
        announce = self.sealed.announce
        return m.AskSealsShown(nonce, announce.interval, announce, self.sealed.participants, self.columns)

    def proof(self, fresh: bytes) -> m.ProofOfTotals:
        sealed = self.sealed
        opening = show(sealed.announce, sealed.committed_rows(), self.columns, fresh)
        return m.ProofOfTotals(self.ask_for_the_seals(0), sealed.inputs, opening)

    def verdict(self, seals: m.SealsShown) -> Verdict:
        """Returns its finding's. Raises `Rejected` unless the auditor's proof bears its openings out."""
        sealed, finding, columns = self.sealed, self.finding(), self.columns
        opened = OpenedRows(
            [Mass.of(Row(row), columns, 0) for row in sealed.rows],
            shown(sealed.announce, [*map(Commitment.read, sealed.seals)], columns, seals.opening),
        )
        if opened.totals_kw != tuple(self._crossing.total_kw(sealed.announce.probes[at]) for at in columns):
            raise Rejected("other_seals")
        verdict = Verdict(
            participants=self._participants,
            left_out=agent_runs.unpack(sealed.left_out, self._fleet),
            operator=sealed.operator,
            consensus=self.consensus,
        )
        numbers = self._fleet.generator_numbers
        generators = numbers[are_in(self._participants, numbers)].tolist()
        if isinstance(finding, Imbalance):
            offers = dict(zip(generators, opened.lines_kw(0.0), strict=True))
            return verdict._replace(reason=finding.reason, imbalance_kw=finding.imbalance_kw, offers=offers)
        assert finding
        if (bid := self._settled()[0]) and self._may_round_the_residual():
            bid, finding = with_a_coarse_residual(bid, finding, sealed.bound_kw, self._fleet.limits)
        return verdict._replace(
            bracket=finding,
            operator=replace(sealed.operator, bid=bid),
            generators=dict(zip(generators, opened.lines_kw(finding.fill), strict=True)),
            pass_id=sealed.announce.pass_id,
            bound_kw=sealed.bound_kw,
        )

    def _may_round_the_residual(self) -> bool:
        """Returns False in a small fleet, and if the reading must show whether an event's cap was kept."""
        controls = self.sealed.operator.controls
        is_of_an_event = controls and event_at(controls.events, self.sealed.announce.interval - 1)
        return self._fleet.home_count >= PRIVATE_HOMES and not is_of_an_event

    def _repeated(self) -> list[float]:
        while self._repeats:
            _, price, self._is_exact = astuple(self._repeats.popleft())
            if price in (self._crossing.probes if self._is_exact else self.sealed.announce.probes):
                return [price]
        return []

    def _new_prices(self) -> list[float]:
        """After an exact opening it needs no proof, since a successor's blur may differ."""
        if not self._is_exact:
            prices = self._search.next_blurred(self._left(exact=False))
            if prices or not self._search.has_the_price:
                return prices
            self._is_exact = True
        price = self._crossing.next_price(self._left(exact=True), self._fixed_search_from)
        return [] if price is None else [price]

    def _left(self, exact: bool) -> int:
        return rules.openings_left([each.exact for each in self._used], self._fleet.limits, exact)
