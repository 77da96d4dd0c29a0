"""How many bytes a node takes from a host through a broker. No I/O.

A broker sends a node everything down one line, so a few megabytes a second from anyone would hold up the
rest, at almost no cost in CPU. But a host sends each large thing about once in a plan. So the count starts
again with each new plan, however fast they come, and the limit is in the largest frames of that link.
Between neighbours, small packets count too, and gossip adds one for each of its rounds.
"""

from collections import deque

from hushgrid.protocol.messages import Begin, Gossip

_NEIGHBOURS_FRAMES = 4  # one branch in each plan, and a host may miss a few plans
_NEIGHBOURS_PACKETS = 300  # mostly seeds, which go on coming to a host that is in no plan
_CELLS_FRAMES = 48  # a host may give back weeks of records, or answer many summons that were in a queue
_PACKET_BYTES = 4096  # its sender can make the broker's own line this long
_SHARE_BYTES = 256
_FORGET_AFTER_S = 30.0
_MOST_SENDERS = 1 << 16  # a broker can make up names
_PLANS_KEPT = 64  # more than the cells on one pair of brokers


class ByteLimit:
    def __init__(self, *, runs_cells: bool = False) -> None:
        self._runs_cells = runs_cells
        self._bytes: dict[int, int] = {}
        """By host."""
        self._forget_at = 0.0
        self._plans: deque[int] = deque(maxlen=_PLANS_KEPT)
        """The newest is first."""
        self._gossip_rounds: dict[int, int] = {}

    def announced(self, message: Begin | Gossip) -> None:
        if message.plan not in self._plans:
            self._plans.appendleft(message.plan)
            self._gossip_rounds.clear()
            self._bytes.clear()
        if isinstance(message, Gossip):
            self._gossip_rounds[message.gossip] = message.rounds

    def allows(self, host: int, packet_bytes: int, frame_limit_bytes: int, now: float) -> bool:
        if now >= self._forget_at or len(self._bytes) > _MOST_SENDERS:
            self._forget_at = now + _FORGET_AFTER_S
            self._bytes.clear()
        total = self._bytes[host] = self._bytes.get(host, 0) + packet_bytes
        if self._runs_cells:
            return total <= frame_limit_bytes * _CELLS_FRAMES
        total = self._bytes[host] = total + _PACKET_BYTES
        packets = _NEIGHBOURS_PACKETS + sum(self._gossip_rounds.values())
        return total <= frame_limit_bytes * _NEIGHBOURS_FRAMES + (_PACKET_BYTES + _SHARE_BYTES) * packets
