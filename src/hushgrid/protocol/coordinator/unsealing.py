"""Having one pass's totals opened by the auditor, a column at a time, until they show where the price is."""

from collections import deque

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.search import Search, Turnout
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.allowance import Allowance
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.record import unpack_flags


class Unsealing:
    def __init__(self, fleet: Fleet, sealed: SealedTotals, search: Search, allowance: Allowance) -> None:
        self.sealed = sealed
        self.participants = unpack_flags(sealed.participants, fleet.agents)
        announce, standing = sealed.announce, allowance.standing
        self.crossing = search.crossing(
            np.array(announce.probes), turnout_of(fleet, self.participants), sealed.bound_kw
        )
        self.seals: dict[int, int] = {}
        """By rung."""
        self._openings_left = allowance.openings_left
        opened_before = standing.prices if standing.pass_number == announce.number else []
        self._repeats = deque(
            announce.probes.index(price) for price in opened_before if price in announce.probes
        )
        """What an earlier leader had opened. Asking again is free."""
        self._rung = -1

    def next_request(self, nonce: int) -> m.AskOpening | None:
        rung = self._repeats.popleft() if self._repeats else self._new_rung()
        if rung is None:
            return None
        self._rung = rung
        announce = self.sealed.announce
        return m.AskOpening(nonce, announce.interval, announce, self.sealed.participants, rung)

    def enter(self, opening: m.Opening) -> bool:
        """False if the auditor has changed to keys that the certificate did not cover."""
        if opening.canary_total != self.sealed.canary_seals:
            return False
        self.seals[self._rung] = opening.total
        self.crossing.opened(self._rung, self.sealed.total_kw(self._rung, opening.total))
        return True

    def _new_rung(self) -> int | None:
        rung = self.crossing.next_rung(self._openings_left)
        self._openings_left -= 1
        return rung


def turnout_of(fleet: Fleet, agents: Flags) -> Turnout:
    generators = frozenset(np.flatnonzero(agents & fleet.generator).tolist())
    return Turnout(int(np.count_nonzero(agents & fleet.homes)), generators)
