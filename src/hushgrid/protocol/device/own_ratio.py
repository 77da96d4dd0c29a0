"""How each device comes to hold the fleet's ratio, from its neighbours. It outlives its pass.

- In *gossip* it holds one already, when the open rounds end.
- In a *tree* only the reader does. The reader signs the columns that matter, and each device that hears them
  passes them on along its own out-edges, once. That happens while the record is being committed.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.ratio import bracketing, own_totals
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.neighbours import edges_of
from hushgrid.protocol.device.open_phase import OpenPhase
from hushgrid.protocol.device.record_check import own_prices
from hushgrid.protocol.messages import pack
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected


class Setting(NamedTuple):
    """A pass, as one host sees it."""

    context: Context
    membership: Membership
    announce: m.Announce
    fleet: Fleet
    wiring: Wiring
    columns: Columns
    alive: Flags
    """By local index. Agents that crash are struck from it in place."""


class OwnRatio:
    """In gossip. `SpreadRatio` adds what a tree needs."""

    def __init__(self, setting: Setting, played: OpenPhase) -> None:
        self.pass_id = setting.announce.pass_id
        self.wait_s = 0.0
        """For how long after the record it is worth waiting for."""
        self._setting = setting
        self._mass = played.rounds.mass

    def is_complete(self) -> bool:
        return True

    def propose(self, propose: m.Propose) -> None:
        """The leader has named the two prices."""

    def hear(self, host: int, message: m.Ratio) -> None:
        raise Rejected("unexpected_message")

    def tick(self) -> float:
        return math.inf

    def prices(self, record: Record) -> OwnPrices:
        """As far as the ratio has come by now."""
        agents = self._setting.wiring.agents
        rows = np.flatnonzero(self._setting.alive & ~np.isin(agents, record.left_out))
        price = np.full(len(agents), np.nan)
        differs = np.zeros(len(agents), np.bool_)
        needed = self._needed(record.price_lo, record.price_hi)
        if needed and record.bracket and len(record.ratio_terms) == len(needed):
            holders, ratios = self._held(needed)
            if holders.any():
                exact = self._setting.announce.consensus == "tree"
                totals = own_totals(ratios, record.ratio_terms)
                price[holders], differs[holders] = own_prices(
                    record, totals, exact, self._setting.fleet.limits
                )
        return OwnPrices(record.interval, agents[rows], price[rows], differs[rows])

    def _held(self, needed: list[int]) -> tuple[Flags, Ints]:
        """The agents that hold a ratio, and a row for each of them, or one for them all."""
        return np.ones(len(self._mass), np.bool_), self._mass[:, needed]

    def _needed(self, price_lo: float | None, price_hi: float | None) -> list[int] | None:
        if price_lo is None or price_hi is None:
            return None
        return bracketing(self._setting.columns, np.array(self._setting.announce.probes), price_lo, price_hi)


class SpreadRatio(OwnRatio):
    def __init__(self, setting: Setting, played: OpenPhase) -> None:
        super().__init__(setting, played)
        self.wait_s = setting.announce.timeout_s + played.roll.rounds * setting.announce.heartbeat_s
        self._reader = played.roll.reader
        self._mass = played.rounds.mass[setting.wiring.agents == self._reader]
        self._counted_out = played.counted_out
        self._ratio: m.SignedRatio | None = None
        self._heard = np.zeros(len(setting.alive), np.bool_)
        self._passed_on = np.zeros(len(setting.alive), np.bool_)
        self._hops = 0
        self._pass_on_at = math.inf
        self._passed_on_at = -math.inf

    def is_complete(self) -> bool:
        return not (self._setting.alive & ~self._passed_on).any()

    def propose(self, propose: m.Propose) -> None:
        needed = self._needed(propose.price_lo, propose.price_hi)
        reader_here = (self._setting.wiring.agents == self._reader) & self._setting.alive
        if needed and reader_here.any() and self._ratio is None:
            columns = self._mass[0, needed].tolist()
            membership = self._setting.membership
            self._ratio = m.SignedRatio(
                columns, membership.sign(self._statement(columns)), membership.certificate
            )
            self._note_heard(np.flatnonzero(reader_here))

    def hear(self, host: int, message: m.Ratio) -> None:
        edges = edges_of(self._setting.wiring.into, host, message.edges)
        if message.ratio != self._ratio:
            self._accept(message.ratio)
        self._hops = max(self._hops, min(message.round + 1, m.MAX_ROUNDS))
        self._note_heard(self._setting.wiring.into.local_index[edges])

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        context, out = self._setting.context, self._setting.wiring.out
        if context.now() < self._pass_on_at:
            return self._pass_on_at - context.now()
        assert self._ratio
        senders = self._heard & ~self._passed_on & self._setting.alive
        sending = senders[out.local_index] & self._counted_out
        for host, link in out.links.items():
            if len(edges := np.flatnonzero(sending[link]).astype(np.int32)):
                context.send(
                    [Peer("host", host)], m.Ratio(self.pass_id, self._hops, pack(edges), self._ratio)
                )
        self._passed_on |= senders
        self._passed_on_at = context.now()
        self._pass_on_at = math.inf
        return math.inf

    def _accept(self, ratio: m.SignedRatio) -> None:
        """Only the first that the reader's host has signed."""
        reader_host = int(self._setting.fleet.host[self._reader])
        columns = self._setting.columns
        if (
            self._ratio is not None
            or len(ratio.columns) != 2 + columns.open - columns.first_canary
            or not self._setting.membership.verify_host(
                reader_host, ratio.certificate, self._statement(ratio.columns), ratio.signature
            )
        ):
            raise Rejected("unsigned_ratio")
        self._ratio = ratio

    def _note_heard(self, agents: Ints | Index) -> None:
        if not self._heard[agents].all():
            self._heard[agents] = True
            self._pass_on_at = self._passed_on_at + timeouts.SPREAD_EVERY_S

    def _held(self, needed: list[int]) -> tuple[Flags, Ints]:
        return self._heard, np.array([self._ratio.columns if self._ratio else []], np.int64)

    def _statement(self, columns: list[int]) -> bytes:
        return b"hushgrid ratio " + msgspec.msgpack.encode([self.pass_id, columns])
