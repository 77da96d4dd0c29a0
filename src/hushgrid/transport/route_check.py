"""Tells a silent host from a silent broker.

A node that runs cells sends itself *probes*, by the connection that its hosts' messages take, and listens for
them at each broker of the pair. A broker that returns none is dead, frozen or cut off, and so are its hosts
until they have moved. It is written off once they have had the time for that. They need much less if it is
dead or frozen, but only they can tell that it is: see `whereabouts`.

Brokers that still answer the listeners are only slow, as in a rush of logins. The node is then not *cut off*,
and its hosts need no more time than after any short absence.
"""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Sequence

from hushgrid.fleet.broker_access import beacon_subject
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol import timeouts
from hushgrid.protocol.route import Route
from hushgrid.transport.beacon import BEACON_EVERY_S, LEAVES_THE_DEAD_WITHIN_S, LEAVES_WITHIN_S
from hushgrid.transport.nats import ANSWER_S, Credentials, NatsClient
from hushgrid.transport.whereabouts import Whereabouts

MOST_REDIAL_S = 2.5
"""The homes that have left a broker spread their dials over so long, at most."""
_LOGS_IN_WITHIN_S = MOST_REDIAL_S + ANSWER_S
WAY_BACK_S = 30.0
"""A host needs so long to give up a useless broker, wait for its turn, and log in at the other."""
WAY_FROM_THE_DEAD_S = LEAVES_THE_DEAD_WITHIN_S + _LOGS_IN_WITHIN_S
"""The same for a broker that answers no ping, from when the host last heard it."""
_NEXT_HOST_WITHIN_S = ANSWER_S / 2  # of the last, while a broker is behind with their logins
WAY_AFTER_A_RETURN_S = BEACON_EVERY_S + _LOGS_IN_WITHIN_S
"""Once a broker is back, its hosts may go on leaving it until the next beacon."""
assert WAY_BACK_S >= LEAVES_WITHIN_S + _LOGS_IN_WITHIN_S

_IDLE_PROBE_EVERY_S = ANSWER_S / 3
_OWN_WAY_BACK_S = 3 * ANSWER_S
"""This node needs so long to doubt its own broker, give it up, and log in at the other."""


class Returns:
    """Keeps track of the probes that each broker has returned, and judges the route by them."""

    def __init__(self, brokers: Sequence[str], now: float, whereabouts: Whereabouts) -> None:
        self._whereabouts = whereabouts
        self._sent_at = dict.fromkeys(brokers, now)
        """By broker: when the newest probe that it has returned was sent."""
        self._hung_up: set[str] = set()
        """Since that probe."""
        self._settled_at = self._heard_at = -math.inf
        self._returns_at = dict.fromkeys(brokers, (-math.inf, -math.inf))
        """By broker: its first and newest return, of those that followed each other within a way back."""

    def note_hang_up(self, broker: str) -> None:
        self._hung_up.add(broker)

    def note_probe(self, broker: str, sent_at: float) -> None:
        """A broker that is back may have been away for long enough that its hosts are still dialling."""
        was_away = broker in self._hung_up or sent_at > self._sent_at[broker] + ANSWER_S
        if was_away and broker in self._in_use():
            way_s = WAY_BACK_S if self._is_cut(sent_at) else WAY_AFTER_A_RETURN_S
            self._settled_at = max(self._settled_at, sent_at + way_s)
        if was_away:
            first_at, last_at = self._returns_at[broker]
            self._returns_at[broker] = first_at if sent_at < last_at + WAY_BACK_S else sent_at, sent_at
        self._hung_up.discard(broker)
        self._whereabouts.exodus.pop(broker, None)
        self._sent_at[broker] = max(self._sent_at[broker], sent_at)

    def note_life(self, heard_at: float) -> None:
        """A broker has said something. The first word after a cut dates the hosts' way back."""
        if self._is_cut(heard_at):
            self._settled_at = max(self._settled_at, heard_at + WAY_BACK_S)
        self._heard_at = max(self._heard_at, heard_at)

    def note_own_stall(self, stalled_s: float, now: float) -> None:
        """It sent no probe for so long. That says nothing of the brokers, but hosts may have left them."""
        self._sent_at = {broker: at + stalled_s for broker, at in self._sent_at.items()}
        self._settled_at = max(self._settled_at, now + WAY_AFTER_A_RETURN_S)

    def misses_a_broker(self, now: float) -> bool:
        return now > min(self._sent_at.values()) + ANSWER_S

    def route(self, now: float) -> Route:
        sound_at = min(self._in_use().values()) if now >= self._settled_at else -math.inf
        return Route(sound_at, WAY_BACK_S, self._is_cut(now))

    def _is_cut(self, now: float) -> bool:
        return now > max(self._heard_at, *self._sent_at.values()) + _OWN_WAY_BACK_S

    def _in_use(self) -> dict[str, float]:
        """Returns the brokers that may still have hosts. None is written off while no other works."""
        newest_at = max(self._sent_at.values())
        working = {b: at for b, at in self._sent_at.items() if not self._is_empty(b, newest_at)}
        return {b: at for b, at in working.items() if not self._keeps_failing(b, newest_at)} or working

    def _keeps_failing(self, broker: str, now: float) -> bool:
        """Its hosts have then had as long to leave it as if it had stayed away."""
        first_at, last_at = self._returns_at[broker]
        return first_at + _LOGS_IN_WITHIN_S < last_at and first_at + WAY_BACK_S <= now < last_at + WAY_BACK_S

    def _is_empty(self, broker: str, now: float) -> bool:
        """The hosts' word also dates the failure, which may be older than this node's probes."""
        silent_s = now - self._sent_at[broker]
        if not ANSWER_S < silent_s < WAY_BACK_S:
            return silent_s >= WAY_BACK_S
        _, heard_at, came_at = self._whereabouts.exodus[broker]
        quiet_s = now - heard_at if now - heard_at < WAY_BACK_S + silent_s else silent_s
        has_had_time = quiet_s >= WAY_FROM_THE_DEAD_S and now >= came_at + _NEXT_HOST_WITHIN_S
        return has_had_time and self._whereabouts.have_nearly_all_left(broker)


class RouteCheck:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        me: Peer,
        brokers: Sequence[str],
        credentials: Credentials,
        publish: Callable[[bytes, bytes], None],
        whereabouts: Whereabouts,
    ) -> None:
        self.brokers = brokers
        self._publish = publish
        self._subject = beacon_subject("probe", peer_name(me)).encode()
        self._returns = Returns(brokers, time.monotonic(), whereabouts)
        self._probes: dict[bytes, float] = {}
        """When each was sent, oldest first."""
        self._probed_at = -math.inf
        self._ears = [_Ear(loop, broker, credentials, self) for broker in dict.fromkeys(brokers)]
        for ear in self._ears:
            ear.client.subscribe_to({self._subject})

    def route(self) -> Route:
        """While somebody asks, it probes as often as a cell asks its hosts."""
        self._probe(timeouts.PROBE_LAG_S / 2)
        return self._returns.route(time.monotonic())

    def misses_a_broker(self) -> bool:
        return self._returns.misses_a_broker(time.monotonic())

    def is_unsound(self) -> bool:
        """Asking this causes no probes."""
        now = time.monotonic()
        return self._returns.route(now).sound_at < now - ANSWER_S

    def tick(self) -> None:
        self._probe(_IDLE_PROBE_EVERY_S)
        for ear in self._ears:
            ear.client.check()
            ear.client.tick()

    def close(self) -> None:
        for ear in self._ears:
            ear.client.close()

    def hear(self, broker: str, probe: bytes) -> None:
        if probe in self._probes:
            self._returns.note_probe(broker, self._probes[probe])

    def note_hang_up(self, broker: str) -> None:
        self._returns.note_hang_up(broker)

    def _probe(self, every_s: float) -> None:
        """Old probes are forgotten, so that a broker that thaws can't hide its absence by returning them."""
        now = time.monotonic()
        if ANSWER_S < (stalled_s := now - self._probed_at) < math.inf:
            self._returns.note_own_stall(stalled_s, now)
        self._returns.note_life(max(ear.client.heard_at for ear in self._ears))
        if now >= self._probed_at + every_s:
            self._probes = {probe: at for probe, at in self._probes.items() if now < at + ANSWER_S}
            probe = secrets.token_bytes(8)
            self._probes[probe] = self._probed_at = now
            self._publish(self._subject, probe)


class _Ear:
    """A connection to one broker, which only listens."""

    def __init__(
        self, loop: asyncio.AbstractEventLoop, broker: str, credentials: Credentials, check: RouteCheck
    ) -> None:
        self._broker = broker
        self._check = check
        self.client = NatsClient(loop, [broker], 0, credentials, self)

    def broker_up(self, address: str) -> None:
        """Only a probe shows that it is of use."""

    def broker_down(self, address: str, why: str) -> None:
        self._check.note_hang_up(self._broker)

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        self._check.hear(self._broker, payload)

    def broker_has_room(self) -> None:
        """It publishes nothing."""
