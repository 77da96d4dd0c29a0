"""Asking the generators for their setpoints at a price that has been found.

Their hosts answer from their journals. So this needs no pass, and works for a new leader or a restarted host.
"""

import math
from collections.abc import Set

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bracket import Bracket
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.coordinator.verdict import Verdict
from hushgrid.protocol.step import Context


class Proposal:
    def __init__(self, context: Context, fleet: Fleet, unsealing: Unsealing, bracket: Bracket) -> None:
        self.unsealing = unsealing
        self._bracket = bracket
        self._context = context
        self._fleet = fleet
        announce, reader = unsealing.sealed.announce, unsealing.sealed.reader
        self._request = m.Propose(announce.pass_id, bracket.price_lo, bracket.price_hi, bracket.fill)
        self._every_s = timeouts.HEARTBEATS_BEFORE_A_POLL * announce.heartbeat_s
        self._generators = set(np.flatnonzero(unsealing.participants & fleet.generator).tolist())
        self._generators_kw: dict[int, float] = {}
        self.silent = self._hosts_of(self._generators | ({reader} if reader is not None else set()))
        """The hosts that have yet to answer."""
        self._sent_at = -math.inf
        self._give_up_at = context.now() + announce.timeout_s
        self.last_hope = False

    def verdict(self) -> Verdict | None:
        """None if a participating generator's setpoint is missing."""
        if self._generators_kw.keys() != self._generators:
            return None
        sealed = self.unsealing.sealed
        return Verdict(
            bracket=self._bracket,
            participants=self.unsealing.participants,
            packed_left_out=sealed.left_out,
            generators=dict(sorted(self._generators_kw.items())),
            pass_id=sealed.announce.pass_id,
            bound_kw=sealed.bound_kw,
            consensus=sealed.announce.consensus,
            ratio_terms=sealed.terms_for(self._bracket, self.unsealing.seals, self._fleet.agents),
        )

    def wait_longer(self, seconds: float) -> None:
        """No other set of homes is allowed, so even a generator whose host is down is worth waiting for."""
        self.last_hope = True
        self.silent = self._hosts_of(self._generators - self._generators_kw.keys())
        self._give_up_at = self._context.now() + seconds

    def is_over(self, connected: Set[int]) -> bool:
        now = self._context.now()
        if not (self.silent if self.last_hope else self.silent & connected) or now >= self._give_up_at:
            return True
        if now - self._sent_at >= self._every_s:
            self._sent_at = now
            # Twice, since it is on the main job's path and nothing else would show its loss.
            self._context.send([Peer("host", host) for host in sorted(self.silent)] * 2, self._request)
        return False

    def receive(self, host: int, dispatch: m.Dispatch) -> None:
        if dispatch.pass_id != self._request.pass_id or host not in self.silent:
            return
        self.silent.remove(host)
        for agent in dispatch.generators.keys() & self._generators:
            if self._fleet.host[agent] == host:
                self._generators_kw[agent] = dispatch.generators[agent]

    def _hosts_of(self, agents: Set[int]) -> set[int]:
        return set(self._fleet.host[sorted(agents)].tolist())
