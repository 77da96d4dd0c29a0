"""A host's links to its neighbours in one pass: sending a round, and knowing when one has been heard.

Every link carries something in every open round, so that its receiver need not guess. While a host waits, it
sends heartbeats instead: a host that is held up then looks different from one that is gone, and one silence
does not spread through the graph. But heartbeats do not buy time without end: the waiting in each phase has a
limit, and a neighbour that runs it out is no longer waited for. That never costs exactness. In the secret
rounds its unheard edges are void, and in the open rounds the recovery collects what is left on them.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Side, Wiring
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import timeouts
from hushgrid.protocol.messages import Announce, Heartbeat, Shares, SharesKind, pack, view
from hushgrid.protocol.step import Context
from hushgrid.system.errors import Rejected


@dataclass
class LinkHistory:
    """Neighbours that have used up this host's timeout, and get little of it in later passes."""

    dead: set[int] = field(default_factory=set)
    """Their link timed out, and has carried nothing since."""
    slow: Counter[int] = field(default_factory=Counter)
    """How often each has run the limit out, since it last got through the secret rounds in time."""


class Neighbours:
    def __init__(
        self, context: Context, wiring: Wiring, announce: Announce, history: LinkHistory, step_s: float
    ) -> None:
        """`step_s` is how much longer than this host the largest one may need for a step."""
        self._context = context
        self._wiring = wiring
        self._announce = announce
        self._digest = announce.digest
        self._history = history
        self._step_s = step_s
        off_roster = set(announce.off_roster)
        self._out = {host: edges for host, edges in wiring.out.links.items() if host not in off_roster}
        self._rounds_heard = {host: 0 for host in wiring.into.links if host not in off_roster}
        self._heard_at = dict.fromkeys(self._rounds_heard, context.now())
        self.rounds_sent = 0
        self.sent_at = context.now()
        self.too_slow: list[int] = []
        self._blocked_at: float | None = None
        self._begin_phase()

    def send(self, phase: SharesKind, host: int, edges: Ints, totals: Ints) -> None:
        """Some of this round's messages on one link. `edges` are out-edges, ascending."""
        if host in self._out and len(edges):
            on_link = (edges - self._out[host].start).astype(np.int32)
            digest = self._digest if phase == "secret" else b""
            shares = Shares(
                self._announce.pass_id, phase, self.rounds_sent, pack(on_link), pack(totals), digest
            )
            self._context.send([Peer("host", host)], shares)

    def send_open_round(self, sending: Flags, running_sums: Ints) -> None:
        """One frame a link, which also says that the round is over."""
        idle = []
        for host, link in self._out.items():
            edges = np.flatnonzero(sending[link]) + link.start
            if len(edges):
                self.send("open", host, edges, running_sums.take(edges, axis=0))
            else:
                idle.append(host)
        self.rounds_sent += 1
        self.heartbeat(idle)

    def heartbeat(self, hosts: Iterable[int] | None = None) -> None:
        peers = [Peer("host", host) for host in (self._out if hosts is None else hosts)]
        if peers:
            self._context.send(peers, Heartbeat(self._announce.pass_id, self.rounds_sent))
        self.sent_at = self._context.now()

    def heard(self, host: int, rounds: int) -> None:
        if host not in self._wiring.into.links:
            raise Rejected("not_a_neighbour")
        if host in self._rounds_heard:
            self._rounds_heard[host] = max(self._rounds_heard[host], rounds)
            self._heard_at[host] = self._context.now()

    def unpack(self, host: int, shares: Shares, columns: int) -> tuple[Index, Ints]:
        """The in-edges that a frame speaks of, and their rows."""
        if shares.phase == "secret" and shares.digest != self._digest:
            raise Rejected("other_announcement")
        edges = edges_of(self._wiring.into, host, shares.edges)
        return edges, view(shares.totals, np.int64, len(edges), columns)

    @property
    def waiting_for(self) -> list[int]:
        return [host for host, rounds in self._rounds_heard.items() if rounds < self.rounds_sent]

    def caught_up(self) -> bool:
        """Whether every link has delivered as many rounds as this host has sent, or has been given up on."""
        now = self._context.now()
        if self._blocked_at is not None:
            self._waited_s += now - self._blocked_at
        for host in self.waiting_for:
            if now - self._heard_at[host] > self._silence_allowed_s(host):
                self._history.dead.add(host)
                del self._rounds_heard[host]
            elif self._waited_s > self._wait_allowed_s(host):
                self.too_slow.append(host)
                del self._rounds_heard[host]
        self._blocked_at = now if self.waiting_for else None
        return self._blocked_at is None

    def end_secret_rounds(self) -> list[int]:
        """The neighbours that were too slow. It is their own fault: nobody waits in these rounds."""
        for host in self._rounds_heard:
            del self._history.slow[host]
        self._history.slow.update(self.too_slow)
        return list(self.too_slow)

    def excuse(self, seconds: float) -> None:
        """This host was not listening for so long, which is no neighbour's fault."""
        self._heard_at = {host: at + seconds for host, at in self._heard_at.items()}
        if self._blocked_at is not None:
            self._blocked_at = min(self._blocked_at + seconds, self._context.now())

    def _silence_allowed_s(self, host: int) -> float:
        dead = host in self._history.dead
        return (
            timeouts.HEARTBEATS_FOR_A_DEAD_LINK * self._announce.heartbeat_s
            if dead
            else self._announce.timeout_s
        )

    def _wait_allowed_s(self, host: int) -> float:
        rounds = self.rounds_sent - self._first_round
        own_s = self._context.now() - self._phase_began_at - self._waited_s
        hurried = self._history.slow[host] % timeouts.FULL_TIMEOUT_EVERY > 0
        timeout_s = self._announce.timeout_s * (timeouts.SHORT_TIMEOUT if hurried else 1.0)
        lost_s = (
            timeouts.HEARTBEATS_A_ROUND * self._announce.heartbeat_s * (rounds if self._first_round else 1)
        )
        return (
            timeout_s
            + lost_s
            + timeouts.OWN_TIME_FACTOR * own_s
            + self._step_s * (timeouts.STEPS_A_PHASE + rounds)
        )

    def _begin_phase(self) -> None:
        self._phase_began_at = self._context.now()
        self._first_round = self.rounds_sent
        self._waited_s = 0.0
        self._blocked_at = None

    def forget(self, hosts: Collection[int]) -> None:
        for host in hosts:
            self._rounds_heard.pop(host, None)
            self._out.pop(host, None)

    def keep_counted(self, counted_in: Flags, counted_out: Flags) -> None:
        """After the roll call, a link with no counted edge is not used."""
        into = self._wiring.into.links
        self._out = {host: link for host, link in self._out.items() if counted_out[link].any()}
        self._rounds_heard = {h: n for h, n in self._rounds_heard.items() if counted_in[into[h]].any()}
        self._heard_at = dict.fromkeys(self._heard_at, self._context.now())
        self._begin_phase()


def edges_of(into: Side, host: int, positions: memoryview) -> Index:
    """The in-edges that a neighbour names by their positions on its link."""
    if host not in into.links:
        raise Rejected("not_a_neighbour")
    link, edges = into.links[host], view(positions, np.int32)
    in_range = len(edges) and edges[0] >= 0 and edges[-1] < link.stop - link.start
    if not in_range or (edges[1:] <= edges[:-1]).any():
        raise Rejected("unknown_edge")
    named: Index = edges + link.start
    return named
