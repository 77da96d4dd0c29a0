"""A host's links to its neighbours in one pass: sending a round, and knowing when one has been heard.

Every link carries something in every open round, so that its receiver need not guess. While a host waits, it
sends pulses instead: a host that is held up then looks different from one that is gone, and one silence
does not spread through the graph.
"""

from collections.abc import Collection, Iterable
from typing import Literal

import numpy as np

from hushgrid.consensus.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.wire.messages import Announce, Pulse, Shares, pack, view
from hushgrid.wire.world import Peer, Rejected, World

Phase = Literal["secret", "will", "open"]

_PULSES_FOR_A_DEAD_LINK = 3


class Neighbours:
    def __init__(self, world: World, wiring: Wiring, announce: Announce, dead: set[int]) -> None:
        """`dead` outlives the pass: hosts whose link timed out, and has carried nothing since."""
        self._dead = dead
        self._world, self._wiring, self._announce = world, wiring, announce
        off_roster = set(announce.off_roster)
        self._out = {host: edges for host, edges in wiring.out.links.items() if host not in off_roster}
        self._rounds_heard = {host: 0 for host in wiring.into.links if host not in off_roster}
        self._heard_at = dict.fromkeys(self._rounds_heard, world.now())
        self.rounds_sent = 0
        self.sent_at = world.now()

    def send(self, phase: Phase, host: int, edges: Ints, totals: Ints) -> None:
        """Some of this round's messages on one link. `edges` are out-edges, ascending."""
        if host in self._out and len(edges):
            on_link = (edges - self._out[host].start).astype(np.int32)
            shares = Shares(self._announce.pass_id, phase, self.rounds_sent, pack(on_link), pack(totals))
            self._world.send([Peer("host", host)], shares)

    def send_open_round(self, sending: Flags, books: Ints) -> None:
        """One frame a link, which also says that the round is over."""
        idle = []
        for host, link in self._out.items():
            edges = np.flatnonzero(sending[link]) + link.start
            self.send("open", host, edges, books.take(edges, axis=0))
            idle += [host] * (not len(edges))
        self.rounds_sent += 1
        self.pulse(idle)

    def pulse(self, hosts: Iterable[int] | None = None) -> None:
        peers = [Peer("host", host) for host in (self._out if hosts is None else hosts)]
        if peers:
            self._world.send(peers, Pulse(self._announce.pass_id, self.rounds_sent))
        self.sent_at = self._world.now()

    def heard(self, host: int, rounds: int) -> None:
        if host not in self._wiring.into.links:
            raise Rejected("not_a_neighbour")
        if host in self._rounds_heard:
            self._rounds_heard[host] = max(self._rounds_heard[host], rounds)
            self._heard_at[host] = self._world.now()

    def open(self, host: int, shares: Shares, columns: int) -> tuple[Index, Ints]:
        """The in-edges that a frame speaks of, and their rows."""
        link, edges = self._wiring.into.links[host], view(shares.edges, np.int32)
        in_range = len(edges) and edges[0] >= 0 and edges[-1] < link.stop - link.start
        if not in_range or (edges[1:] <= edges[:-1]).any():
            raise Rejected("unknown_edge")
        return edges + link.start, view(shares.totals, np.int64, len(edges), columns)

    def caught_up(self) -> bool:
        """Whether every link has delivered as many rounds as this host has sent, or has been given up on."""
        announce, now = self._announce, self._world.now()
        behind = [host for host, rounds in self._rounds_heard.items() if rounds < self.rounds_sent]
        for host in behind:
            patience_s = (
                _PULSES_FOR_A_DEAD_LINK * announce.pulse_s if host in self._dead else announce.patience_s
            )
            if now - self._heard_at[host] <= patience_s:
                return False
            self._dead.add(host)
            del self._rounds_heard[host]
        return True

    def excuse(self, seconds: float) -> None:
        """This host was not listening for so long, which is no neighbour's fault."""
        self._heard_at = {host: at + seconds for host, at in self._heard_at.items()}

    def forget(self, hosts: Collection[int]) -> None:
        for host in hosts:
            self._rounds_heard.pop(host, None)
            self._out.pop(host, None)

    def keep_counted(self, counted_in: Flags, counted_out: Flags) -> None:
        """After the roll call, a link with no counted edge is not used."""
        into = self._wiring.into.links
        self._out = {host: link for host, link in self._out.items() if counted_out[link].any()}
        self._rounds_heard = {h: n for h, n in self._rounds_heard.items() if counted_in[into[h]].any()}
        self._heard_at = dict.fromkeys(self._heard_at, self._world.now())
