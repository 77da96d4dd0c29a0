"""A host's part in gossip. It plays a round once it has heard the last one, or has waited for it in vain."""

import math

from hushgrid.consensus.gossip import WEIGHT_A_HOST, PushSum
from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import peers
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.step import Context


class Gossiping:
    def __init__(self, context: Context, cell: Peer, fleet: Fleet, request: m.Gossip, row: Row) -> None:
        self.request = request
        self.reported: Mass | None = None
        """The estimate of the fleet's sealed total that the cell has judged."""
        self._context = context
        self._cell = cell
        self._fleet = fleet
        mass = Mass.sum([Mass.of(row, request.columns, WEIGHT_A_HOST), Mass.read(request.extra)])
        self._push_sum = PushSum(mass, [*dict.fromkeys(request.out)], request.into, request.fanout)
        self._play_by = self._asked_at = context.now()

    def answer(self, request: m.Gossip) -> None:
        if request.version > self.request.version:
            self._push_sum.keep_only(request.out, request.into)
            self._push_sum.add(Mass.sum([Mass.read(request.extra)], [Mass.read(self.request.extra)]))
        self.request = max(self.request, request, key=lambda each: (each.version, each.rounds))
        self._asked_at = self._context.now()
        self._report()

    def hear(self, host_number: int, share: m.Share) -> bool:
        """Returns whether the share is of this gossip."""
        if is_ours := share.gossip == self.request.gossip:
            neighbour = self._fleet.own_host.get(host_number, -1)
            self._push_sum.hear(neighbour, share.round, share.next_round, Mass.read(share.running_sum))
        return is_ours

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        push_sum, request, now = self._push_sum, self.request, self._context.now()
        if push_sum.round >= request.rounds or now > self._asked_at + timeouts.GOSSIP_UNASKED_S:
            return math.inf
        if now < self._play_by and not push_sum.has_heard_enough:
            return self._play_by - now
        self._play_by, played = now + timeouts.GOSSIP_ROUND_S, push_sum.round
        for neighbour, next_round, running_sum in push_sum.play():
            share = m.Share(request.plan, request.gossip, played, next_round, running_sum.to_bytes())
            self._context.send(peers(self._fleet, [neighbour]), share)
        if push_sum.round == request.rounds:
            self._report()
        return 0.0

    def _report(self) -> None:
        push_sum, request = self._push_sum, self.request
        self.reported = total = push_sum.total(request.hosts)
        edges = push_sum.late, request.version, push_sum.given.to_bytes() * any(push_sum.given)
        estimate = m.Estimate(request.plan, request.gossip, push_sum.round, total.to_bytes(), *edges)
        self._context.send([self._cell], estimate)
