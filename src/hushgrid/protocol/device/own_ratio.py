"""How each device comes to hold the fleet's ratio, from its neighbours. It outlives its pass.

- In *gossip* it holds one already, when the open rounds end.
- In a *tree* only the reader does. The reader's host signs the columns that matter, and each host that hears
  them passes them on once. Devices act meanwhile. A single home passes them along its first
  two edges, and along another for each of those that was void.
  Any other host passes them along all its links, as does everyone where the links are imposed.
- With several *cells*, each one's reader signs the row that it hands in. The fleet's reader adds those up and
  signs, and each cell gives that to a few hosts, which pass it on as before.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.ratio import bracketing, own_totals
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.units import Flags, among
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.open_phase import OpenPhase
from hushgrid.protocol.device.record_check import own_prices
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import is_ratio_of, sign_ratio
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_PASSED_TO = 2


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
    def __init__(self, setting: Setting, played: OpenPhase) -> None:
        self.pass_id = setting.announce.pass_id
        self._setting = setting
        self._is_tree = setting.announce.consensus == "tree"
        self._mass = played.rounds.mass
        if self._is_tree:
            self._mass = self._mass[setting.wiring.agents == played.roll.reader]
        self._reader_host = setting.fleet.host_numbers[setting.fleet.host[played.roll.reader]]
        self._to_spread = self._mass
        """A row, at the reader."""
        self._also_to: list[Peer] = []
        if setting.announce.reader is not None:
            self._reader_host, self._to_spread = setting.announce.reader, self._mass[:0]
        self._to_hand_in = played.readers_row() if setting.fleet.part else self._mass[:0]
        self._counted_out = played.counted_out
        self._signed: m.SignedRatio | None = None

    @property
    def has_come(self) -> bool:
        return self._signed is not None or not self._is_tree

    def to_hand_in(self) -> m.SignedRatio | None:
        """Only a cell's reader has anything."""
        return self._sign(self._to_hand_in[0].tolist()) if len(self._to_hand_in) else None

    def add_up(self, cells: m.CellRatios, leader: Peer) -> None:
        if cells.pass_id != self.pass_id or self._also_to or not cells.ratios:
            return
        for host, ratio in cells.ratios.items():
            self._verify(host, ratio, self._setting.columns.open)
        self._to_spread = np.array([each.columns for each in cells.ratios.values()]).sum(
            axis=0, keepdims=True
        )
        self._also_to = [leader, leader]  # one loss would cost the whole fleet its check

    def spread(self, record: Record) -> None:
        """The reader's host begins, once the record has named the two prices."""
        needed = self._needed(record) if record.ratio_terms else None
        if needed and len(self._to_spread) and self._setting.alive.any() and not self.has_come:
            self._pass_on(self._sign(self._to_spread[0, needed].tolist()))

    def hear(self, ratio: m.SignedRatio) -> None:
        """Only the first that the reader's host has signed."""
        if not self.has_come and self._setting.alive.any():
            self._verify(self._reader_host, ratio, 3 + self._setting.columns.canaries + 1)
            self._pass_on(ratio)

    def prices(self, record: Record) -> OwnPrices:
        agents = self._setting.wiring.agent_numbers
        rows = np.flatnonzero(self._setting.alive & ~among(agents, record.left_out))
        price = np.full(len(agents), np.nan)
        differs = np.zeros(len(agents), np.bool_)
        needed = self._needed(record)
        if self.has_come and needed and record.bracket and len(record.ratio_terms) == len(needed):
            ratios = np.array([self._signed.columns], np.int64) if self._signed else self._mass[:, needed]
            totals = own_totals(ratios, record.ratio_terms)
            price[:], differs[:] = own_prices(record, totals, self._is_tree, self._setting.fleet.limits)
        return OwnPrices(record.interval, agents[rows], price[rows], differs[rows])

    def _pass_on(self, ratio: m.SignedRatio) -> None:
        self._signed = ratio
        fleet, out = self._setting.fleet, self._setting.wiring.out
        hosts = {*out.links}
        if len(self._setting.alive) == 1 and fleet.links is None and not len(self._to_spread):
            by_layer = out.layer.argsort()
            counted_before = self._counted_out[by_layer].cumsum() - self._counted_out[by_layer]
            hosts = {*fleet.host[out.neighbour[by_layer[counted_before < _PASSED_TO]]].tolist()}
        hosts = hosts.difference(self._setting.announce.off_roster)
        peers = self._also_to + self._setting.wiring.peers(sorted(hosts))
        self._setting.context.send(peers, m.Ratio(self.pass_id, ratio))

    def _needed(self, record: Record) -> list[int] | None:
        if record.price_lo is None or record.price_hi is None:
            return None
        return bracketing(
            self._setting.columns, self._setting.announce.ladder, record.price_lo, record.price_hi
        )

    def _sign(self, columns: list[int]) -> m.SignedRatio:
        return sign_ratio(self.pass_id, columns, self._setting.membership)

    def _verify(self, host: int, ratio: m.SignedRatio, width: int) -> None:
        if len(ratio.columns) != width or not is_ratio_of(
            host, self.pass_id, ratio, self._setting.membership
        ):
            raise Rejected("unsigned_ratio")
