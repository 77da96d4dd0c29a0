"""A host's links to its neighbours in one pass: sending a round, and knowing which links have delivered one.

A link carries only the rounds that its edges have a part in, and the receiver knows which those are. Giving
up on a link never costs exactness: an unheard secret edge is void, and the recovery collects what is left on
an open one.

A round goes out a piece at a time, because memory, not arithmetic, limits a busy machine. A piece stays in
cache from its mask to its socket, and between two pieces the host hears its neighbours.
"""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.step import Context
from hushgrid.system.errors import Rejected

_PIECE_BYTES = 500_000
_NOTHING = memoryview(b"")


class _Piece(NamedTuple):
    place: int
    """Among its link's pieces."""
    first: int
    end: int
    """Among the round's edges."""
    host: int
    last: bool


class Neighbours:
    def __init__(
        self,
        context: Context,
        wiring: Wiring,
        announce: m.Announce,
        alive: Flags,
        keys_for: Callable[[int, Index, bool], bytes] | None = None,
    ) -> None:
        """Agents that crash are struck from `alive` in place. `keys_for` is an inspection's."""
        self._keys_for = keys_for
        self._context = context
        self._wiring = wiring
        self._alive = alive
        self._announce = announce
        self._off_roster = announce.absent
        self._rounds_heard = dict.fromkeys(wiring.into.links, 0)
        self._rounds_missed: dict[int, int] = {}
        """By link, since it last carried anything."""
        self._edges_a_piece = max(1, _PIECE_BYTES // (8 * len(announce.probes)))
        self.unsent: list[_Piece] = []
        """The next is last."""
        self.rounds_sent = 0

    def begin_round(self, edges: Index) -> None:
        """`edges` are out-edges, ascending. The links take turns."""
        out, size = self._wiring.out, self._edges_a_piece
        self._edges = edges
        bounds = pairwise(edges.searchsorted(out.bounds).tolist())
        for host, (first, end) in zip(out.links, bounds, strict=True):
            for at in range(first, end, size):
                self.unsent.append(_Piece(at - first, at, min(at + size, end), host, at + size >= end))
        self.unsent.sort(reverse=True)

    def send_some(self, rows_of: Callable[[Index], Ints]) -> bool:
        """About a piece's worth, of pieces that follow each other. Returns whether the round is now out."""
        unsent, pieces = self.unsent, [self.unsent.pop()] if self.unsent else []
        while unsent and unsent[-1].first == pieces[-1].end < pieces[0].first + self._edges_a_piece // 2:
            pieces.append(unsent.pop())
        if pieces:
            edges = self._edges[pieces[0].first : pieces[-1].end]
            self._send(pieces, edges, rows_of(edges))
        self.rounds_sent += not unsent
        return not unsent

    def hear(self, host: int, shares: m.Shares, columns: int) -> tuple[Index, Ints]:
        """The in-edges that a frame speaks of, and their rows."""
        into = self._wiring.into
        if (link := into.links.get(host)) is None:
            raise Rejected("not_a_neighbour")
        if shares.round < SECRET_ROUNDS and shares.digest != self._announce.cell_digest:
            raise Rejected("other_announcement")
        edges = into.edges_at(link, view(shares.edges, np.int32))
        rows = view(shares.totals, np.int64, len(edges), columns)
        self._rounds_heard[host] = max(self._rounds_heard[host], shares.round + shares.last)
        self._rounds_missed.pop(host, 0)
        return edges, rows

    def last_rounds(self, rounds: Index | Flags) -> dict[int, int]:
        """`rounds` is by in-edge. For each link in the pass, the last of those."""
        into = self._wiring.into
        last = zip(into.links, np.maximum.reduceat(rounds, into.bounds[:-1]).tolist(), strict=True)
        return {host: number for host, number in last if host not in self._off_roster}

    def links_with(self, in_edges: Flags) -> list[int]:
        """Those worth waiting for: a link that has been silent for a whole patience is not."""
        return [
            host
            for host, is_due in self.last_rounds(in_edges).items()
            if is_due and self._rounds_missed.get(host, 0) < timeouts.ROUNDS_IN_A_PATIENCE
        ]

    def note_missed(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            self._rounds_missed[host] = self._rounds_missed.get(host, 0) + 1

    def has_delivered(self, host: int, round_number: int) -> bool:
        return self._rounds_heard[host] > round_number

    def _send(self, pieces: list[_Piece], edges: Index, rows: Ints) -> None:
        out, announce, offset = self._wiring.out, self._announce, pieces[0].first
        places = out.place_on_link[edges]
        alive = (
            None if np.count_nonzero(self._alive) == len(self._alive) else self._alive[out.local_index[edges]]
        )
        digest = announce.cell_digest if self.rounds_sent < SECRET_ROUNDS else b""
        frame = partial(m.Shares, announce.pass_id, self.rounds_sent, digest=digest)
        for _, first, end, host, last in pieces:
            own = slice(first - offset, end - offset)
            sent, on_link, totals, keys = edges[own], places[own], rows[own], b""
            if alive is not None:
                sent, on_link, totals = (
                    each.compress(alive[own], axis=0) for each in (sent, on_link, totals)
                )
            if self._keys_for and self.rounds_sent < m.FIRST_OPEN_ROUND:
                keys = self._keys_for(host, sent, self.rounds_sent < SECRET_ROUNDS)
            if len(on_link) and host not in self._off_roster:
                for _ in range(announce.copies - 1 if digest else 0):
                    self._context.send(out.peers[host], frame(pack(on_link), pack(totals), False, keys=keys))
                self._context.send(out.peers[host], frame(pack(on_link), pack(totals), last, keys=keys))
            if last and m.copies(len(self._alive)) > 1 and host not in self._off_roster:
                self._context.send(out.peers[host], frame(_NOTHING, _NOTHING))  # the round is over
