"""How many bytes a node takes from a host through a broker. No I/O.

A broker sends a node everything down one line, so a few megabytes a second from anyone would hold up the
rest, at almost no cost in CPU. But hosts speak only in passes, and a pass has few rounds. So the count starts
again with each pass, however fast they come, and the limit is in the largest frames of that link.
Gossip adds one small packet for each of its rounds.
"""

from hushgrid.protocol.messages import Begin, Gossip

_NEIGHBOURS_FRAMES = 8  # seeds, a branch and a ratio, of this plan and of the one before
_REPLY_FRAMES = 48  # a reply comes again each time that it is asked for, but few are near the largest
_PACKET_BYTES = 4096  # its sender can make the broker's own line this long
_FORGET_AFTER_S = 30.0
_MOST_SENDERS = 1 << 16  # a broker can make up names


class ByteLimit:
    def __init__(self, *, runs_cells: bool = False) -> None:
        self._runs_cells = runs_cells
        self._bytes: dict[int, int] = {}
        """By host."""
        self._forget_at = 0.0
        self._plan: int | None = None
        self._gossip_rounds: dict[int, int] = {}

    def announced(self, message: Begin | Gossip) -> None:
        if message.plan != self._plan:
            self._plan, self._gossip_rounds = message.plan, {}
            self._bytes.clear()
        if isinstance(message, Gossip):
            self._gossip_rounds[message.gossip] = message.rounds

    def allows(self, host: int, packet_bytes: int, frame_limit_bytes: int, now: float) -> bool:
        if now >= self._forget_at or len(self._bytes) > _MOST_SENDERS:
            self._forget_at = now + _FORGET_AFTER_S
            self._bytes.clear()
        total = self._bytes[host] = self._bytes.get(host, 0) + packet_bytes
        if self._runs_cells:
            return total <= frame_limit_bytes * _REPLY_FRAMES
        total = self._bytes[host] = total + _PACKET_BYTES
        return total <= frame_limit_bytes * _NEIGHBOURS_FRAMES + 2 * _PACKET_BYTES * sum(
            self._gossip_rounds.values()
        )
