"""Readings in and setpoints out, over the home's own MQTT broker. docs/mqtt.md lists the topics.

Rules:
- A retained reading is ignored unless it says when it was taken. Setpoints are never retained, because they
  would outlive us; they are repeated instead, for a device that has just connected.
- Readings that may have waited through a pause, ours or the broker's, are dated from its start.
- Retained commands are ignored too, or an old one would undo its owner's later choice at each restart.
  So is an empty message, which is how a retained one is cleared.
- Every setpoint says when it lapses, and our last will marks us offline.
- A subscription that the broker refuses is reported, and asked for again until it is granted.
- Without the broker we keep dialling, and its devices count as cut off.
"""

import asyncio
import logging
import math
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, Protocol

import aiomqtt
import msgspec

from hushgrid.devices.adapters.discovery import announcements, command_topic
from hushgrid.devices.adapters.evcc import EvccModes
from hushgrid.devices.adapters.port import PAUSED_S, POLL_S, Command, Port, uptime
from hushgrid.devices.adapters.relay import Relay
from hushgrid.devices.adapters.settings import Device, MqttConfig
from hushgrid.devices.adapters.sg_ready import Relays
from hushgrid.devices.adapters.sources import Source, Sum
from hushgrid.devices.choices import Choices
from hushgrid.devices.trace import Sample
from hushgrid.system.errors import BadInput
from hushgrid.system.mqtt_readings import MAX_PAYLOAD_BYTES, refusal, subscribe
from hushgrid.system.sensor_clock import SensorClock

_REDIAL_S = 2.0
_REPEAT_S = 10.0
_TIMEOUT_S = 10.0
_KEEPALIVE_S = 20
_MAX_QUEUED = 1000
_MAX_CHOICES_QUEUED = 32
_UNUSED_TOPIC = "unused"

log = logging.getLogger(__name__)
# The library logs a line for each packet that it dislikes, and so would let a broker fill the disk.
_packets_log = logging.getLogger(f"{__name__}.packets")
_packets_log.setLevel(logging.CRITICAL)


class _Client(aiomqtt.Client):
    """Mends the library, through its private parts: it keeps payloads of any size, and a broken socket."""

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, logger=_packets_log, **options)
        self._disconnected.add_done_callback(lambda _: self.hang_up())
        self._receive = self._client._sock_recv
        self._client._sock_recv = self._receive_cut_short  # type: ignore[method-assign]

    def _receive_cut_short(self, bufsize: int) -> bytes:
        """A packet may have 256 MB. What is kept has room for its topic and a payload that is too long."""
        del self._client._in_packet["packet"][3 * MAX_PAYLOAD_BYTES :]
        return self._receive(min(bufsize, MAX_PAYLOAD_BYTES))

    def hang_up(self) -> None:
        """Or else it would fail on the same bad packet for ever, as fast as it can."""
        if self._disconnected.done() and not self._disconnected.cancelled():
            self._disconnected.exception()  # asyncio logs one that nobody has looked at
        self._client._sock_close()

    def _on_message(self, client: Any, userdata: Any, message: Any) -> None:
        message.payload = message.payload[: MAX_PAYLOAD_BYTES + 1]
        super()._on_message(client, userdata, message)


class _Backlog:
    """How long a message may have waited for us, on one connection."""

    def __init__(self) -> None:
        self._ran_at = uptime()
        self._since = math.inf
        self._taken = 0

    def take(self) -> float:
        """The most that the next message's age can be."""
        self._taken += 1
        return max(0.0, self._notice_pause() - self._since)

    async def clear(self, client: aiomqtt.Client, unused_topic: str) -> None:
        """Call often. A broker's answer comes behind every message that it had for us when we asked."""
        asked_at = self._notice_pause()
        if self._since == math.inf:
            return
        await client.unsubscribe(unused_topic)
        last = self._taken + len(client.messages)
        await asyncio.sleep(POLL_S)
        while self._taken < last:
            await asyncio.sleep(POLL_S)
        self._since = asked_at if self._notice_pause() - asked_at > PAUSED_S else math.inf

    def _notice_pause(self) -> float:
        now = uptime()
        if now - self._ran_at > PAUSED_S:
            self._since = min(self._since, self._ran_at)
        self._ran_at = now
        return now


class _Switch(Protocol):
    """It steers a device through topics that are not ours."""

    told_at: dict[str, float]

    @property
    def state_topics(self) -> tuple[str, ...]: ...

    def hear(self, topic: str, payload: bytes, now_s: float) -> None: ...

    def messages(self, now_s: float, wall_s: float) -> dict[str, str]:
        """Returns the payload for each topic. It is sent when it changes, and every ten seconds."""


class Bridge:
    def __init__(
        self,
        config: MqttConfig,
        devices: Sequence[Device],
        status: Callable[[], bytes],
        tls: ssl.SSLContext | None = None,
        choices: Choices | None = None,
    ) -> None:
        self.problem: str | None = "no MQTT broker: not connected yet"
        self._config, self._status, self._tls = config, status, tls
        self._choices = choices
        self._to_choose: asyncio.Queue[dict[str, str]] = asyncio.Queue(_MAX_CHOICES_QUEUED)
        controls = list(choices.controls.values()) if choices else []
        self._controls = {command_topic(config, control): control.key for control in controls}
        self._announcements = announcements(config, [device.name for device in devices], controls)
        self._ports = {device.name: device.port for device in devices if device.wiring.steered_over_mqtt}
        self._switches = [switch for device in devices if (switch := _switch_of(device))]
        self._switch_states = {topic: switch for switch in self._switches for topic in switch.state_topics}
        self._timeless: set[Source] = set()
        self._clocks: defaultdict[Source, SensorClock] = defaultdict(SensorClock)
        self._listeners: dict[str, list[tuple[Port, str, Source, Sum]]] = {}
        for device in devices:
            topics = device.wiring.topics.items()
            sums = {reading: Sum(len(parts)) for reading, parts in topics if isinstance(parts, tuple)}
            if more := [("power_kw", source) for source in device.more_power]:
                sums["power_kw"] = Sum(optional=device.more_power, kept_s=device.wiring.silent_after_s)
            for reading, source in (*device.sources, *more, *_own_sources(config, device)):
                listener = device.port, reading, source, sums.get(reading, Sum())
                self._listeners.setdefault(source.topic, []).append(listener)

    async def run(self, stop: asyncio.Event) -> None:
        """Serve until `stop`, then send the last commands and sign off."""
        while not stop.is_set():
            client = self._client()
            try:
                async with client:
                    await self._serve(client, stop)
            except* aiomqtt.MqttError as errors:
                problem = f"no MQTT broker: {self._config.host}:{self._config.port}: {errors.exceptions[0]}"
                self._complain(problem)
                for port in self._ports.values():
                    port.lose_broker(f"silent: {problem}")
            finally:
                client.hang_up()
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), _REDIAL_S)

    def _complain(self, problem: str | None) -> None:
        if problem and problem != self.problem:
            log.warning("%s", problem)
        self.problem = problem

    def _client(self) -> _Client:
        config = self._config
        return _Client(
            config.host,
            config.port,
            username=config.username,
            password=config.password,
            identifier=f"hushgrid-{config.home}",
            will=aiomqtt.Will(f"{config.prefix}/availability", "offline", qos=1, retain=True),
            tls_context=self._tls,
            timeout=_TIMEOUT_S,
            keepalive=_KEEPALIVE_S,
            max_queued_incoming_messages=_MAX_QUEUED,
            max_queued_outgoing_messages=_MAX_QUEUED,
        )

    async def _serve(self, client: aiomqtt.Client, stop: asyncio.Event) -> None:
        availability = f"{self._config.prefix}/availability"
        backlog = _Backlog()
        refused = await subscribe(client, (*self._listeners, *self._controls, *self._switch_states))
        for topic, announcement in self._announcements.items():
            await client.publish(topic, msgspec.json.encode(announcement), qos=1, retain=True)
        for port in self._ports.values():
            port.regain_broker()
        sent: dict[str, Command | None] = {}
        await self._send_news(client, sent)  # or an earlier life's setpoints would count again
        await client.publish(availability, "online", qos=1, retain=True)
        self._complain(refusal(refused) if refused else None)
        async with asyncio.TaskGroup() as tasks:
            chores = self._listen(client, backlog), self._choose(client), self._ask_again(client, refused)
            helpers = [tasks.create_task(chore) for chore in chores]
            await self._speak(client, backlog, sent, stop)
            for helper in helpers:
                helper.cancel()
        await client.publish(availability, "offline", qos=1, retain=True)

    async def _ask_again(self, client: aiomqtt.Client, refused: list[str]) -> None:
        while refused:
            await asyncio.sleep(_REPEAT_S)
            refused = await subscribe(client, refused)
            self._complain(refusal(refused) if refused else None)

    async def _listen(self, client: aiomqtt.Client, backlog: _Backlog) -> None:
        async for message in client.messages:
            age_s = backlog.take()
            for port, reading, source, whole in self._listeners.get(message.topic.value, ()):
                if (heard := source.read(reading, message.payload)) is None:
                    continue
                if heard.taken_at is not None:
                    stamped_age_s = time.time() - heard.taken_at
                    if not message.retain:
                        stamped_age_s = self._clocks[source].age_s(stamped_age_s, uptime())
                    report, own_age_s = port.report_if_newer, max(age_s, stamped_age_s)
                elif not message.retain:
                    report, own_age_s = port.report, age_s
                    self._miss_the_time(source)
                else:
                    continue
                part = Sample(heard.value, uptime() - own_age_s)
                if total := whole.hear(source, part):
                    report(reading, total.value, uptime() - total.at, part.at - total.at)
            if switch := self._switch_states.get(message.topic.value):
                switch.hear(message.topic.value, message.payload, uptime())
            if message.payload and not message.retain and (key := self._controls.get(message.topic.value)):
                await self._to_choose.put({key: message.payload.decode(errors="replace")})

    def _miss_the_time(self, source: Source) -> None:
        if source.time and source not in self._timeless:
            self._timeless.add(source)
            log.warning("%s has no time at %s, so its readings count as new", source.topic, source.time)

    async def _choose(self, client: aiomqtt.Client) -> None:
        """Saves choices in turn, so that no reading waits for the disk."""
        while self._choices:
            try:
                await asyncio.to_thread(self._choices.choose, await self._to_choose.get())
            except BadInput as error:
                await client.publish(f"{self._config.prefix}/refused", f"Nothing was changed: {error}")

    async def _speak(
        self, client: aiomqtt.Client, backlog: _Backlog, sent: dict[str, Command | None], stop: asyncio.Event
    ) -> None:
        switched: dict[str, str] = {}
        sent_status, repeat_at, stopping = b"", 0.0, False
        while not stopping:
            await asyncio.sleep(POLL_S)
            await backlog.clear(client, f"{self._config.prefix}/{_UNUSED_TOPIC}")
            stopping = stop.is_set()
            if time.monotonic() >= repeat_at:
                commands = {name: self._ports[name].command_and_left_s() for name in sent}
                sent = {name: sent[name] for name in sent if _is_running_out(*commands[name])}
                sent_status, repeat_at = b"", time.monotonic() + _REPEAT_S
                switched.clear()
            await self._switch(client, switched)
            await self._send_news(client, sent)
            if (status := self._status()) != sent_status:
                await client.publish(f"{self._config.prefix}/status", status)
                sent_status = status

    async def _send_news(self, client: aiomqtt.Client, sent: dict[str, Command | None]) -> None:
        """Sends each command that differs from the one in `sent`, and notes it there."""
        for name, port in self._ports.items():
            command, left_s = port.ceiling_and_left_s()
            if name not in sent or _is_news(command, left_s, sent[name]):
                is_over = name not in sent and _is_running_out(command, left_s)
                payload = _payload(command, left_s, is_over)
                await client.publish(f"{self._config.prefix}/{name}/setpoint", payload, qos=1)
            sent[name] = command

    async def _switch(self, client: aiomqtt.Client, switched: dict[str, str]) -> None:
        for switch in self._switches:
            for topic, payload in switch.messages(now_s := uptime(), time.time()).items():
                if switched.get(topic) != payload:
                    await client.publish(topic, payload, qos=1)
                    switched[topic], switch.told_at[topic] = payload, now_s


def _switch_of(device: Device) -> _Switch | None:
    wiring = device.wiring
    if wiring.sg_ready:
        return Relays(wiring.sg_ready, device.port)
    if wiring.evcc and wiring.kind == "battery":
        return EvccModes(wiring.evcc, device.port)
    return Relay(wiring.relay, device.port) if wiring.relay else None


def _own_sources(config: MqttConfig, device: Device) -> list[tuple[str, Source]]:
    """Our own topic, for each reading that comes from nowhere else."""
    if not device.wiring.steered_over_mqtt:
        return []
    elsewhere = {reading for reading, _ in device.sources}
    if device.wiring.sg_ready:
        elsewhere.add("held")
    readings = [reading for reading in device.port.ranges if reading not in elsewhere]
    return [(reading, Source(f"{config.prefix}/{device.name}/{reading}")) for reading in readings]


def _is_running_out(command: Command | None, left_s: float) -> bool:
    """Its period is over, so to repeat it would pass it off as fresh."""
    return command is not None and not command.stale and left_s < 0


def _is_news(command: Command | None, left_s: float, sent: Command | None) -> bool:
    """The times of one that is running out change only with the clock, and it is about to be replaced."""
    if command and sent and _is_running_out(command, left_s):
        return command._replace(ends_at=sent.ends_at, valid_until=sent.valid_until) != sent
    return command != sent


def _payload(command: Command | None, left_s: float, is_over: bool) -> bytes:
    """`is_over` is for a new connection, which after a pause can come before the command is marked stale."""
    if command is None:
        return msgspec.json.encode({"setpoint_kw": None})
    return msgspec.json.encode(
        {
            "setpoint_kw": command.setpoint_kw,
            "stale": command.stale or is_over,
            "valid_until": command.valid_until,
            "valid_for_s": round(max(0.0, left_s + command.valid_until - command.ends_at), 1),
            **({"mode": command.mode} if command.mode else {}),
            **({} if command.run is None else {"run": command.run}),
        }
    )
