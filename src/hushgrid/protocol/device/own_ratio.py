"""How a host comes to hold the fleet's ratio, and works out the price from it. It outlives its pass.

After gossip it holds one already. Otherwise some hosts of each cell are given the cells' sealed masses and
weights, and each host passes on the first ratio that bears the record out. One that gets none asks its cell.

The record's totals are proved, so a ratio that differs is the fault of whoever sent it. A device that gets
no other says that it can't tell.
"""

import math

import numpy as np

from hushgrid.consensus.ratio import TOLERANCE_KW, Mass, own_totals_kw
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import peers
from hushgrid.market.bracket import prices_between
from hushgrid.market.connection import ends_kw
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.units import Limits, among
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.record import Record
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context

PASSED_TO = 1
"""So many neighbours get it from a single home. Any other host gives it to all, as on imposed links."""
_MESSAGES_UNTIL_THE_RATIO = 4  # for each host: its record, the notices, its answer and its ratio


class OwnRatio:
    def __init__(self, context: Context, played: DevicePass) -> None:
        self.pass_id = played.announce.pass_id
        self._context = context
        self._played = played
        self._record: Record | None = None
        self._early: dict[Peer, Mass] = {}
        self._totals_kw: tuple[float, float] | None = None
        self._ask = Resend(math.inf)

    @property
    def has_come(self) -> bool:
        return self._totals_kw is not None

    def take_record(self, record: Record) -> None:
        self._record = record
        is_passed_on = record.consensus != "gossip"
        within_s = comes_within_s(self._played.wiring.fleet) * is_passed_on
        self._ask = Resend(self._context.now() + within_s, timeouts.ACTS_WITHIN_S)
        gossiping = self._played.gossiping
        if record.consensus == "gossip" and gossiping and gossiping.reported:
            self._totals_kw = borne_out(record, gossiping.reported)
        for sender, mass in self._early.items():
            self.hear(sender, mass)

    def hear(self, sender: Peer, mass: Mass) -> None:
        record, played = self._record, self._played
        if record is None:
            self._early[sender] = mass
        elif not self.has_come and played.alive.any():
            self._totals_kw = borne_out(record, mass.scaled_to(record.homes + len(record.generators)))
            is_one_of_many = len(played.alive) == 1 and played.wiring.fleet.links is None
            neighbours = played.role.out[:PASSED_TO] if is_one_of_many else played.role.out
            if self.has_come:
                self._context.send(
                    peers(played.wiring.fleet, neighbours), m.Ratio(self.pass_id, mass.to_bytes())
                )

    def ask_if_due(self, cells: set[Peer]) -> float:
        """Returns the seconds until that is next due."""
        if self._context.now() >= self._ask.due_at:
            self._ask.sent(self._context.now())
            self._context.send(sorted(cells), m.AskMasses(self.pass_id))
        return self._ask.due_at - self._context.now()

    def prices(self) -> OwnPrices:
        record, wiring = self._record, self._played.wiring
        assert record
        agents = wiring.agent_numbers[self._played.alive & ~among(wiring.agent_numbers, record.left_out)]
        price = price_of(record, self._totals_kw, wiring.fleet.limits) if self._totals_kw else np.nan
        return OwnPrices(record.interval, agents, np.full(len(agents), price))


def comes_within_s(cell: Fleet) -> float:
    """Returns how long after the record a host waits for its neighbours' ratio, before it asks its cell."""
    return timeouts.ACTS_WITHIN_S + _MESSAGES_UNTIL_THE_RATIO * timeouts.QUEUE_S_A_HOST * cell.hosts


def price_of(record: Record, totals_kw: tuple[float, float], limits: Limits) -> float:
    """Returns the price at which totals that bear the record out would balance."""
    bracket = record.bracket
    assert bracket
    short_kw, long_kw = np.add(totals_kw, ends_kw(record.grid, bracket, limits))
    fill = short_kw / (short_kw - long_kw) if short_kw > long_kw else 0.0
    return float(prices_between(bracket.price_lo, bracket.price_hi, np.clip([fill], 0, 1), limits)[0])


def borne_out(record: Record, total: Mass) -> tuple[float, float] | None:
    """Returns the totals that a sealed mass gives, if they are the record's."""
    if record.bracket is None or len(record.ratio_terms) != len(total):
        return None
    own_kw = own_totals_kw(total, record.ratio_terms)
    claimed_kw = record.bracket.total_lo_kw, record.bracket.total_hi_kw
    agrees = all(
        math.isclose(own, claimed, rel_tol=1e-12, abs_tol=2 * TOLERANCE_KW)
        for own, claimed in zip(own_kw, claimed_kw, strict=True)
    )
    return own_kw if agrees else None
