"""What a node has to publish.

Frames wait in their sessions until the connection has room, and the sessions then take turns. So a small
frame never waits behind another peer's large frame.

While frames have been waiting for more than a moment, the line is *congested*. It stays so for as long again,
up to a limit, since the last of them have yet to be answered.
"""

import math
import time

from hushgrid.protocol.timeouts import A_HOMES_WORK_S
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.nats import NatsClient
from hushgrid.transport.session import PART_BYTES, Session

_AWAITS_AN_ANSWER_S = 10.0  # longer than a step of a pass
_A_BURST_S = 0.1  # less than the first wait for any answer


class Outbox:
    def __init__(self, client: NatsClient) -> None:
        self.speaks_for_many = False
        """Such a node keeps making sure that its broker is still there, for a while after it has spoken."""
        self._client = client
        self._watches_until = -math.inf
        self._has_spoken = False
        """Since the last tick."""
        self._taking_turns: dict[Session, bytes] = {}
        """Those with something to send, and their subjects."""
        self._waiting_since = math.inf
        """Since when there have been any."""
        self._was_congested = math.inf, -math.inf
        """From when and until when."""

    def congested_since(self) -> float:
        """Returns infinity if it is not congested now."""
        now, (since, until) = time.monotonic(), self._was_congested
        waiting_since = self._waiting_since if now > self._waiting_since + _A_BURST_S else math.inf
        return min(waiting_since, since if now < until else math.inf)

    def publish(self, subject: bytes, packet: bytes) -> None:
        self._client.publish(subject, packet)
        if self.speaks_for_many and not self._has_spoken:
            self._has_spoken = True
            self.watch(TICK_S)

    def watch(self, for_s: float = 0.0) -> None:
        """Keeps making sure that the broker is there, for so long and then while an answer may come."""
        until = self._client.clock.now() + for_s + _AWAITS_AN_ANSWER_S
        self._watches_until = max(self._watches_until, until)
        self._client.check()

    @property
    def is_watching(self) -> bool:
        return self._client.clock.now() < self._watches_until

    def tick(self) -> None:
        """Whatever is heard puts off a check, and the broker may die just after that."""
        self._has_spoken = False
        if self.is_watching:
            self._client.check()

    def send(self, subject: bytes, session: Session, frame: bytes) -> None:
        """A session that has no keys yet keeps its frames until one is sent after that."""
        is_first = session.credential and not session.queued_bytes
        if is_first and len(frame) <= PART_BYTES and self._client.has_room:
            return self.publish(subject, session.seal(frame))
        session.queue(frame)
        if session.credential:
            self._taking_turns[session] = subject
            self._waiting_since = min(self._waiting_since, time.monotonic())
            self.send_what_fits()

    def send_what_fits(self) -> None:
        while self._taking_turns and self._client.has_room:
            session = next(iter(self._taking_turns))
            subject = self._taking_turns.pop(session)
            self.publish(subject, session.next_part())
            if session.queued_bytes:
                self._taking_turns[session] = subject
        self._mind_the_end_of_a_wait()

    def forget(self, session: Session) -> None:
        """Its frames will never be sent."""
        self._taking_turns.pop(session, None)
        session.forget_queue()
        self._mind_the_end_of_a_wait()

    def _mind_the_end_of_a_wait(self) -> None:
        if self._taking_turns or self._waiting_since == math.inf:
            return
        now = time.monotonic()
        if (waited_s := now - self._waiting_since) > _A_BURST_S:
            until = max(self._was_congested[1], now + min(waited_s, A_HOMES_WORK_S))
            self._was_congested = self.congested_since(), until
        self._waiting_since = math.inf
