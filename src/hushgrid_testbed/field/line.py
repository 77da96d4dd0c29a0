"""An emulated home's connection to its broker: the product's own client, on a line that takes time.

Every packet is delayed, a session's handshake too. A line keeps its order, as TCP does. What a home publishes
within a millisecond travels together, as it would in the client's one write. On a thin line, each packet also
waits for those before it to be sent.
"""

import asyncio
import contextvars
import math
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from hushgrid.transport.nats import NatsClient, Owner, publication

_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_BURST_S = 0.001
_SLOT_S = 0.005

_Arrival = tuple[contextvars.Context, Callable[[Any], None], Any]


class Delays:
    """The timers of all the lines on one event loop. Arrivals in the same slot of time share one."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._slots: dict[int, list[_Arrival]] = {}

    def add(self, due_at: float, arrive: Callable[[Any], None], what: Any) -> None:
        """Rounding to the nearest slot leaves the mean delay as it is. Those due later never come sooner."""
        slot = round(due_at / _SLOT_S)
        if slot not in self._slots:
            self._slots[slot] = []
            self._loop.call_later(slot * _SLOT_S - time.monotonic(), self._hand_over_earliest)
        self._slots[slot].append((contextvars.copy_context(), arrive, what))

    def _hand_over_earliest(self) -> None:
        """A busy loop's timers ring early, since it counts from the start of its turn."""
        slot = min(self._slots)
        if (early_s := slot * _SLOT_S - time.monotonic()) > _SLOT_S / 2:
            self._loop.call_later(early_s, self._hand_over_earliest)
            return
        for context, arrive, what in self._slots.pop(slot):
            context.run(arrive, what)


class _Receiver:
    """The client's owner, except that messages come by way of the line."""

    def __init__(self, owner: Owner, broker_message: Callable[[bytes, bytes], None]) -> None:
        self._owner = owner
        self.broker_message = broker_message

    def __getattr__(self, name: str) -> Any:
        return getattr(self._owner, name)


class Line(NatsClient):
    def __init__(
        self,
        delays: Delays,
        up_s: Callable[[], float],
        down_s: float,
        *arguments: Any,
        up_bits_s: float = math.inf,
    ) -> None:
        """`up_s` draws the delay of what the home sends. The rest is what `NatsClient` takes."""
        super().__init__(*arguments)
        self._delays = delays
        self._up_s = up_s
        self._down_s = down_s
        self._up_bits_s = up_bits_s
        self._sent_at = 0.0
        """When the last byte so far will have left the home."""
        self._home = self._owner
        self._burst: list[bytes] = []
        self._burst_ends_at = 0.0
        self._up_at = self._down_at = 0.0
        """When the last of what is on its way will arrive."""
        self._stalled_until = 0.0
        self._is_cut = False
        if down_s:
            self._delay_what_comes()

    @property
    def stalled_s(self) -> float:
        """For how much longer."""
        return max(0.0, self._stalled_until - time.monotonic())

    def publish(self, subject: bytes, payload: bytes) -> None:
        now, packet = time.monotonic(), publication(subject, payload)
        sending_s = 8 * len(packet) / self._up_bits_s
        if now > self._burst_ends_at or not self._burst or sending_s:
            self._burst = []
            self._burst_ends_at = now + _BURST_S
            self._sent_at = max(now, self._stalled_until, self._sent_at) + sending_s
            self._up_at = max(self._up_at, self._sent_at + self._up_s())
            self._delays.add(self._up_at, self._arrive_up, self._burst)
        self._burst.append(packet)

    def stall(self, seconds: float) -> None:
        self._stalled_until = time.monotonic() + self.stalled_s + seconds
        self._burst_ends_at = 0.0
        self._delay_what_comes()

    def cut(self, *, reset: bool) -> socket.socket | None:
        """Nothing more passes. Without a reset, the broker sees no end until the result is closed."""
        self._is_cut = True
        if self._connection is None:
            return None
        with suppress(OSError):
            self._connection.tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        left_open = None if reset else self._connection.tcp.dup()
        self.close()
        return left_open

    def _delay_what_comes(self) -> None:
        self._owner = _Receiver(self._home, self._receive)

    def _receive(self, subject: bytes, payload: bytes) -> None:
        self._down_at = max(self._down_at, self._stalled_until, time.monotonic() + self._down_s)
        self._delays.add(self._down_at, self._arrive_down, (subject, payload))

    def _arrive_up(self, burst: list[bytes]) -> None:
        if self._takes_more():
            self._send(b"".join(burst))
        burst.clear()

    def _arrive_down(self, packet: tuple[bytes, bytes]) -> None:
        if not self._is_cut:
            self._home.broker_message(*packet)
