"""A cell's *beacon*: a small message to its hosts from whoever runs it, every few seconds.

Its subject names the sender, so a host learns whom to call, wherever the leader has put its cell.
A broker may be up and useless, because it can't reach the one that the leader is on. So a node that hears
nothing from the leader tries another. Hearing costs a home no message, and keeps its router from forgetting
the connection. The beacon is not signed: a broker that forges it does no more than dropping messages would.

The route between two brokers may also come and go. So a beacon names its sender's broker, and is numbered.
A node at another broker that finds one missing moves to the sender's, where it needs no route.

A cell of homes has a first broker. After a failure its concentrator goes back to that between two gates, and
its homes follow, a few at each beacon.

Between gates a broker's failure costs nothing, and most beacons would only keep the brokers busy. So some are
also sent on a *sparse* subject: all that are near a gate, and otherwise just enough for a home's router. Each
beacon says when the next of those will come. A host at the sender's broker listens to them alone, until one
is overdue.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Sequence
from typing import Literal

import msgspec

from hushgrid.fleet.broker_access import beacon_subject, guard_subject, new_queue_group
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.nats import ANSWER_S, Credentials, NatsClient
from hushgrid.transport.revocations import GuardFeed

BEACONS = beacon_subject("", "").encode()[:-1]
"""How their subjects start."""
BEACON_EVERY_S = 2.5
LEFT = b"L"
"""How a guard's word to whoever runs cells starts, if it lists hosts whose connections have ended."""

CHECK_AFTER_S = BEACON_EVERY_S + 1
OVERDUE_S = 12.5
"""Without a beacon for so long, nobody runs the cell, or this broker is cut off."""
_FIRST_WAIT_S = 15.0  # longer than it takes to replace a leader, or its broker
_LONGEST_WAIT_S = 120.0  # with no leader at all, a whole fleet keeps dialling
_SPREAD = 4 / 3
_LONGEST_REST_S = 39  # with the usual wait, that is just too short for a host to ping its broker
_BEAT_WITHIN_S = BEACON_EVERY_S + 2 * TICK_S
_FROM_A_GUARD = guard_subject("").encode()
_NAMED_FOR_S = 10.0  # a guard repeats itself at each look
_LOOK_AGAIN_S = 2.0
_CROSSES_WITHIN_S = 3.0  # from broker to broker, so that a burst of beacons is no cut
_LEADER_STAYS_LONGER = 4  # times, at a useless broker; or it and the hosts could keep changing places
GO_BACK_SHARE = 0.1  # at each beacon
_GO_BACK_AFTER_S = 15.0  # of a try, and twice as long after each that did not last
_GO_BACK_WITHIN_S = 900.0

LEAVES_WITHIN_S = _SPREAD * _FIRST_WAIT_S + _LOOK_AGAIN_S
"""A host leaves a broker so long after the last beacon, at most."""
LEAVES_THE_DEAD_WITHIN_S = CHECK_AFTER_S + ANSWER_S + 2 * TICK_S
"""It leaves one that does not even answer a ping so long after it last heard it."""

NewFeed = Callable[[NatsClient], GuardFeed]
BrokerState = Literal["up", "down", "cut_off"]
"""Cut off: it takes connections, but the leader's beacon does not come through it."""


class Beacon(msgspec.Struct, frozen=True, array_like=True):
    """It only gains fields, at its end, and a reader skips those that it does not know."""

    broker: str
    """The sender's."""
    number: int
    """It starts again when the sender connects."""
    is_calm: bool = False
    """No gate is near, so a host may change brokers."""
    rest_s: int | None = None
    """The next on the sparse subject may come so much later than usual. None if the sender has no such."""


class SparseBeacons:
    """Chooses which of a node's beacons also go on the sparse subject."""

    def __init__(self) -> None:
        self._due_at = -math.inf

    def beat(self, now: float, may_rest_s: float) -> tuple[bool, int]:
        """Returns whether this beacon does, and its `rest_s`. All do once `may_rest_s` has passed."""
        is_due = min(self._due_at - now, may_rest_s) < _BEAT_WITHIN_S
        if is_due:
            self._due_at = now + min(may_rest_s, BEACON_EVERY_S + _LONGEST_REST_S)
        return is_due, math.ceil(max(0.0, self._due_at - now - BEACON_EVERY_S))


class WayBack:
    """Takes a node back to its cell's first broker. It can't know whether that is up, so it tries."""

    __slots__ = ("_client", "_due_at", "_wait_s")

    def __init__(self, client: NatsClient) -> None:
        self._client = client
        self._due_at = 0.0
        self._wait_s = _GO_BACK_AFTER_S

    def offer(self, broker: str) -> None:
        """Call it at each beacon that is calm."""
        now = self._client.clock.now()
        if self._client.could_move_to(broker) and now >= self._due_at and random.random() < GO_BACK_SHARE:
            has_lasted = now > self._due_at + _GO_BACK_WITHIN_S
            self._wait_s = _GO_BACK_AFTER_S if has_lasted else min(2 * self._wait_s, _GO_BACK_WITHIN_S)
            self._due_at = now + self._wait_s
            self._client.move_to(broker, "it goes back to its cell's first broker")


class BrokerTrial:
    """Leaves a broker that has long been of no use, and gives the next one twice as long."""

    def __init__(self, client: NatsClient, *, may_rest: bool = False) -> None:
        self._client = client
        self._may_rest = may_rest
        self._spread = random.uniform(1, _SPREAD)
        self._began_at = client.clock.now()
        self.disconnected()
        self.passed()

    def disconnected(self) -> None:
        self._began_at = min(self._began_at, self._client.clock.now())
        self._last_subject, self._last = b"", Beacon("", 0)
        self.wants_few = False
        """Whether it listens to the sparse beacons alone."""
        self._rests_until = -math.inf

    def heard_beacon(self, subject: bytes, payload: bytes) -> None:
        self._rests_until = -math.inf
        self.passed()
        try:
            beacon = msgspec.msgpack.decode(payload, type=Beacon)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return
        is_same_way = (subject, beacon.broker) == (self._last_subject, self._last.broker)
        if is_same_way and beacon.number > self._last.number + 1:
            self._client.move_to(beacon.broker, "its route to the leader's broker loses messages")
        self._last_subject, self._last = subject, beacon
        self.wants_few = self._may_rest and beacon.rest_s is not None and beacon.broker == self._client.server
        if self.wants_few and beacon.rest_s:
            self._rests_until = self._client.clock.now() + min(beacon.rest_s, _LONGEST_REST_S)
            self.passed()

    @property
    def has_rested(self) -> bool:
        """Whether the last beacon gave it a rest."""
        return self._rests_until > -math.inf

    @property
    def rest_s(self) -> float:
        """For how much longer it expects no beacon."""
        return max(0.0, self._rests_until - self._client.clock.now())

    @property
    def sender_is_new(self) -> bool:
        """The last beacon was the first since its sender connected."""
        return self._last.number == 1

    def is_calm_at(self, broker: str) -> bool:
        """Returns whether the last beacon came from that broker, with no gate near."""
        return self._last.is_calm and self._last.broker == broker

    def heard_frame(self) -> None:
        """On a thin line the beacon may be far behind. But a route that is seldom up carries frames too."""
        if not self._client.could_move_to(self._last.broker):
            self.passed()

    def passed(self) -> None:
        """The broker has just been of use."""
        self._began_at = max(self._client.clock.now(), self._rests_until)
        self._wait_s = _FIRST_WAIT_S
        self._checked = False

    def tick(self, *, leads: bool) -> float:
        """Returns the seconds until the next is due. Only time with a connection counts."""
        now = self._client.clock.now()
        useless_s = (now - self._began_at) / (_LEADER_STAYS_LONGER if leads else 1)
        if useless_s > self._spread * self._wait_s:
            self._client.try_another("it does not join the leader to the hosts")
            self._began_at = now
            self._wait_s = min(2 * self._wait_s, _LONGEST_WAIT_S)
            return 0.0
        if useless_s > CHECK_AFTER_S and not self._checked:
            self._checked, self.wants_few = True, False
            self._client.check(within_s=0.0)
            return 0.0
        return _LOOK_AGAIN_S if self._checked else CHECK_AFTER_S - useless_s


class BrokerWatch:
    """A coordinator listens for one cell's beacon at each broker of a pair, to say which is at fault.

    It also hears whom their guards have cut off, and tells them which tokens are revoked.
    """

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        addresses: Sequence[str],
        cell: int,
        credentials: Credentials,
        new_feed: NewFeed,
    ) -> None:
        self._listeners: dict[str, _Listener] = {}
        self._check_at = 0.0
        group = new_queue_group()  # so that only one of them answers a guard
        for address in dict.fromkeys(addresses):
            listener = _Listener(loop, address, credentials, new_feed, self._listeners)
            self._listeners[address] = listener
            listener.client.subscribe_to(
                {beacon_subject(cell, "*").encode(), _FROM_A_GUARD + b"*", listener.feed.inbox + b" " + group}
            )

    def states(self) -> dict[str, BrokerState]:
        return {address: listener.state() for address, listener in self._listeners.items()}

    def cut_off(self) -> dict[int, str]:
        said = (each for listener in self._listeners.values() for each in listener.guards.values())
        return {
            host: why
            for at, named in said
            if time.monotonic() < at + _NAMED_FOR_S
            for host, why in named.items()
        }

    def tick(self, every_s: float) -> None:
        """It pings a quiet broker, and dials one that is down, about so often."""
        if is_due := time.monotonic() >= self._check_at:
            self._check_at = time.monotonic() + every_s
        for listener in self._listeners.values():
            listener.client.redial_within_s = 2 * every_s
            if is_due:
                listener.client.check()
            listener.client.tick()
            listener.feed.tick()

    def close(self) -> None:
        for listener in self._listeners.values():
            listener.client.close()


class _Listener:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        address: str,
        credentials: Credentials,
        new_feed: NewFeed,
        listeners: dict[str, "_Listener"],
    ) -> None:
        self._listeners = listeners
        self._heard_elsewhere = 0
        """Beacons that the others have heard since this one last did."""
        self._ahead_at = 0.0
        """When they got to be more than one beacon ahead."""
        self.guards: dict[bytes, tuple[float, dict[int, str]]] = {}
        """When each last spoke, and whom it named."""
        self.client = NatsClient(loop, [address], 0, credentials, self)
        self.feed = new_feed(self.client)

    def state(self) -> BrokerState:
        """Each of the others may hear one beacon, or a burst, just before this one does."""
        if not self.client.up:
            return "down"
        is_behind = self._heard_elsewhere >= len(self._listeners)
        return "cut_off" if is_behind and time.monotonic() > self._ahead_at + _CROSSES_WITHIN_S else "up"

    def broker_up(self, address: str) -> None:
        self._heard_elsewhere = 0

    def broker_down(self, address: str, why: str) -> None:
        """`state` asks the client."""

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        if subject == self.feed.inbox:
            if not payload.startswith(LEFT):
                self.feed.hear(payload)
            return
        if subject.startswith(_FROM_A_GUARD):
            with contextlib.suppress(msgspec.DecodeError):
                self.guards[subject] = time.monotonic(), msgspec.json.decode(payload, type=dict[int, str])
            return
        for listener in self._listeners.values():
            listener._heard_elsewhere += 1
            if listener._heard_elsewhere == len(self._listeners):
                listener._ahead_at = time.monotonic()
        self._heard_elsewhere = 0

    def broker_has_room(self) -> None:
        """It publishes nothing."""
