"""How many bytes a node takes from a host through a broker. No I/O.

A broker sends a node everything down one line, so a few megabytes a second from anyone would hold up the
rest, at almost no cost in CPU. But hosts speak only in passes, and a pass has few rounds. So the count starts
again with each pass, however fast they come, and the limit is in the largest frames of that link.
Gossip adds many rounds, but in each an agent sends on only some of its edges.
"""

import math

from hushgrid.consensus.open_rounds import gossip_rounds
from hushgrid.fleet.graph import LAYERS
from hushgrid.protocol.messages import Announce

_TREE_FRAMES = 24  # two passes, each with three copies of three secret rounds, the masked inputs and the mass
_REPLY_FRAMES = 48  # a reply comes again each time that it is asked for, but few are near the largest
_GOSSIP_PASSES = 2
_ROUNDS = {fanout: gossip_rounds(fanout, agents=2) for fanout in range(1, LAYERS + 1)}  # the most
_PACKET_BYTES = 4096  # its sender can make the broker's own line this long
_FORGET_AFTER_S = 30.0
_STARTING_S = 120.0  # a node may start in the middle of gossip that was never announced to it
_MOST_SENDERS = 1 << 16  # a broker can make up names


class ByteLimit:
    def __init__(self, *, runs_cells: bool = False) -> None:
        self._runs_cells = runs_cells
        self._bytes: dict[int, int] = {}
        """By host."""
        self._forget_at = 0.0
        self._pass_id: int | None = None
        self._fanouts: set[int] = set()

    def announced(self, announce: Announce) -> None:
        """A slow neighbour may still be sending gossip long after, so that is never forgotten."""
        if announce.fanout:
            self._fanouts.add(min(announce.fanout, LAYERS))
        if announce.pass_id != self._pass_id:
            self._pass_id = announce.pass_id
            self._bytes.clear()

    def allows(
        self, host: int, packet_bytes: int, frame_limit_bytes: int, now: float, rows_bytes: float = math.inf
    ) -> bool:
        """`now` is by the `LinkClock`, which starts at zero. `rows_bytes` is a row for each of its agents."""
        if now >= self._forget_at or len(self._bytes) > _MOST_SENDERS:
            self._forget_at = now + _FORGET_AFTER_S
            self._bytes.clear()
        total = self._bytes[host] = self._bytes.get(host, 0) + packet_bytes
        if self._runs_cells:
            return total <= frame_limit_bytes * _REPLY_FRAMES
        total = self._bytes[host] = total + _PACKET_BYTES
        if (over_bytes := total - frame_limit_bytes * _TREE_FRAMES) <= 0:
            return True
        fanouts = _ROUNDS.keys() if self._pass_id is None and now < _STARTING_S else self._fanouts
        return any(
            over_bytes
            <= _GOSSIP_PASSES * _ROUNDS[fanout] * _round_bytes(min(frame_limit_bytes, fanout * rows_bytes))
            for fanout in fanouts
        )


def _round_bytes(rows_bytes: float) -> float:
    """A second packet says that the round is over."""
    return rows_bytes + 2 * _PACKET_BYTES
