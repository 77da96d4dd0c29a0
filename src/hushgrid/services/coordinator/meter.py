"""The grid connection's meter: posting its readings for the leader, and hearing them over MQTT.

A reading is filed under the record that is in force when it comes, and the last one before a gate counts.
One that comes between a gate and its record counts nowhere, since the schedule is about to change.
Every coordinator listens and posts, so that none is lost while the lead changes. Few messages carry a time,
so these rules keep an old reading from replacing a newer one:
- A coordinator looks at what is posted, and then waits for a round trip to the broker. By then it has heard
  whatever another had posted. It posts the newest that it has heard, unless another has posted since.
- After a pause it can't tell under which record the waiting messages came, so it drops them and dials again.
- A message that does carry its time is dropped if it is from before the gate of the record in force.
"""

import asyncio
import logging
import ssl
import threading
import time
from pathlib import Path

import aiomqtt
import msgspec

from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.ledger.posts import Posts
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Reading
from hushgrid.market.posts import Post
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import LedgerReader, Unavailable
from hushgrid.services.coordinator.config import MeterMqtt
from hushgrid.system.errors import BadInput
from hushgrid.system.mqtt_readings import Heard, read, refusal, subscribe
from hushgrid.system.sensor_clock import SensorClock

log = logging.getLogger(__name__)

_REDIAL_S = 2.0
_KEEPALIVE_S = 20
_TICK_S = 0.05
_LEAST_PAUSE_S = 2.0
_POSTS_A_PERIOD = 60
_ANY_TERMS = Terms()


class _Paused(Exception):
    """The process stood still, or the ledger's store or the broker held it up."""


def interval_in_force(reader: LedgerReader) -> int:
    head = reader.head()
    return head.interval if head else -1


def is_from_before(interval: int, taken_at: float | None, timetable: Timetable) -> bool:
    """Whether a reading says that it was taken before that interval's gate."""
    return taken_at is not None and taken_at < (timetable.gate_at(interval) or 0.0)


def replace_reading(posts: Posts, seen: Reading | None, reading: Reading) -> bool:
    """False if what is posted is no longer `seen`."""
    numbered = msgspec.structs.replace(reading, number=seen.number + 1 if seen else 1)
    now_posted = posts.add(lambda old: Post(reading=numbered) if _same(old.reading, seen) else None).reading
    return now_posted is not None and (_same(now_posted, numbered) or not reading.replaces(now_posted))


def _same(one: Reading | None, other: Reading | None) -> bool:
    """Unlike `==`, this holds for a reading that is not a number."""
    return msgspec.msgpack.encode(one) == msgspec.msgpack.encode(other)


class MqttMeter:
    def __init__(
        self,
        config: MeterMqtt,
        ledger: LedgerConfig,
        timetable: Timetable,
        posts: Posts,
        terms: Terms = _ANY_TERMS,
    ) -> None:
        """A reading beyond the range in `terms` is left out of its interval's mean."""
        self._terms = terms
        self.problem: str | None = "not connected yet"
        self.clock_error_s = 0.0
        """How far this machine's clock is ahead of the market's."""
        self._config = config
        self._tls = _tls(config.ca_file)
        self._reader = open_reader(ledger)
        self._posts = posts
        self._timetable = timetable
        self._gap_s = (timetable.period_s or 0.0) / _POSTS_A_PERIOD
        self._posted: tuple[int, float] | None = None
        """The interval of the last reading that it posted, and when."""
        self._heard: tuple[Heard, float] | None = None
        """The newest reading and when it was heard, until it is filed under an interval."""
        self._clock = SensorClock()
        self._taken_at = 0.0
        """Of the newest reading that said when it was taken."""
        self._filed: Reading | None = None
        """The newest reading, until it is posted."""
        self._pause_s = max(_LEAST_PAUSE_S, self._gap_s)
        self._awake_at = 0.0
        self._stopped = threading.Event()

    def start(self) -> None:
        threading.Thread(target=lambda: asyncio.run(self._listen()), daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    async def _listen(self) -> None:
        config = self._config
        while not self._stopped.is_set():
            self._heard = self._filed = None
            try:
                async with self._client() as client:
                    self._awake_at = time.monotonic()
                    await self._subscribe(client)
                    self.problem = None
                    await self._relay(client)
            except _Paused:
                log.warning("this process was held up, so the meter's waiting readings are dropped")
                continue
            except aiomqtt.MqttError as error:
                if self.problem != (problem := f"{config.host}:{config.port}: {error}"):
                    log.warning("the meter's MQTT broker can't be used at %s", problem)
                self.problem = problem
            await asyncio.sleep(_REDIAL_S)

    async def _subscribe(self, client: aiomqtt.Client) -> None:
        if refused := await subscribe(client, [self._config.topic]):
            raise aiomqtt.MqttError(refusal(refused))

    def _client(self) -> aiomqtt.Client:
        config, hear = self._config, self._hear

        class Unqueued(asyncio.Queue[aiomqtt.Message]):
            """Hands a message over as it is read, and so before any reply that the broker sent after it."""

            def put_nowait(self, item: aiomqtt.Message) -> None:
                hear(item)

        return aiomqtt.Client(
            config.host,
            config.port,
            username=config.username,
            password=config.password,
            tls_context=self._tls,
            keepalive=_KEEPALIVE_S,
            queue_type=Unqueued,
        )

    def _hear(self, message: aiomqtt.Message) -> None:
        if message.retain:  # it has waited for who knows how long, and comes again with each round trip
            return
        heard = read(message.payload, self._config.field or None, self._config.time_field)
        if heard and heard.taken_at is not None:
            now = max(time.time(), self._now())  # a stamp is ahead only if it is so by both
            taken_at = now - max(self._clock.age_s(now - heard.taken_at, now), 0.0)
            if taken_at < self._taken_at <= now:
                return
            heard, self._taken_at = heard._replace(taken_at=taken_at), taken_at
        if heard:
            self._heard = heard, time.monotonic()

    async def _relay(self, client: aiomqtt.Client) -> None:
        disconnected = asyncio.ensure_future(anext(client.messages))  # since nothing is ever queued
        try:
            while not self._stopped.is_set():
                if disconnected.done():
                    disconnected.result()
                try:
                    await self._post_if_due(client)
                except Unavailable as error:
                    log.debug("a reading of the meter could not be posted yet: %s", error)
                await asyncio.wait([disconnected], timeout=_TICK_S)
        finally:
            disconnected.cancel()

    async def _post_if_due(self, client: aiomqtt.Client) -> None:
        if (reading := self._newest()) is None or not self._is_due(reading):
            return
        seen = self._posts.read().reading
        await self._subscribe(client)  # the round trip
        if (reading := self._newest()) and replace_reading(
            self._posts, seen, reading.after(seen, self._terms)
        ):
            self._posted = reading.interval, time.monotonic()
            self._filed = None

    def _newest(self) -> Reading | None:
        """The reading that waits to be posted. Raises `_Paused`."""
        self._check_for_a_pause()
        if self._heard is not None:
            heard, heard_at = self._heard
            self._filed = None
            interval = interval_in_force(self._reader)
            has_waited = time.monotonic() > heard_at + self._pause_s  # the ledger may have moved on meanwhile
            is_old = is_from_before(interval, heard.taken_at, self._timetable)
            came_at = self._now()
            reading = Reading(
                interval, heard.value * self._config.kw_per_unit, came_at=came_at, taken_at=heard.taken_at
            )
            if not (has_waited or is_old or reading.is_late(self._timetable)):
                self._filed = reading
            self._heard = None
        return self._filed

    def _now(self) -> float:
        """Returns the market's time."""
        return time.time() - self.clock_error_s

    def _check_for_a_pause(self) -> None:
        now = time.monotonic()
        if now > self._awake_at + self._pause_s:
            raise _Paused
        self._awake_at = now

    def _is_due(self, reading: Reading) -> bool:
        """One that follows closely on another waits, to spare the ledger's store, but not past a gate."""
        if self._posted is None or self._posted[0] != reading.interval:
            return True
        now, interval_at = self._now(), self._timetable.interval_at
        is_near_a_gate = interval_at(now) != interval_at(now + self._gap_s)
        return is_near_a_gate or time.monotonic() >= self._posted[1] + self._gap_s


def _tls(ca_file: Path | None) -> ssl.SSLContext | None:
    try:
        return ssl.create_default_context(cafile=ca_file) if ca_file else None
    except OSError as error:
        raise BadInput(f"{ca_file}: [grid.mqtt] ca_file must be a PEM certificate: {error}") from error
