"""Runs a home's adapters on a thread of their own, so that no device can hold up clearing."""

import asyncio
import logging
import math
import signal
import socket
import ssl
import threading
import time
from collections.abc import Callable, Sequence

from hushgrid.devices.adapters.central_system import CentralSystem
from hushgrid.devices.adapters.mqtt import Bridge
from hushgrid.devices.adapters.port import PAUSED_S, POLL_S, DeviceProblem, uptime
from hushgrid.devices.adapters.settings import Device, MqttConfig, OcppConfig
from hushgrid.devices.adapters.sunspec import links_to
from hushgrid.devices.choices import Choices
from hushgrid.system.errors import BadInput
from hushgrid.system.tcp import server_tls

_SIGN_OFF_S = 5.0
_CATCH_UP_S = 0.5
_FIRST_READING_S = 1.0
"""With `_CATCH_UP_S`, less than the 2 s that a host always allows for reading bids."""

log = logging.getLogger(__name__)


class Adapters:
    """`tick` is called several times a second, and returns the status to publish."""

    def __init__(
        self,
        mqtt: MqttConfig | None,
        ocpp: OcppConfig,
        devices: Sequence[Device],
        tick: Callable[[], bytes],
        choices: Choices | None = None,
    ) -> None:
        self.failed = False
        self._devices = devices
        self._tick, self._status = tick, b""
        self._bridge = None
        if mqtt:
            self._bridge = Bridge(mqtt, devices, lambda: self._status, _client_tls(mqtt), choices)
        self._central_system = None
        if any(device.wiring.ocpp for device in devices):
            tls = server_tls(ocpp.certificate_file, "ocpp.certificate_file")
            self._central_system = CentralSystem(_listen(ocpp), devices, tls)
        self._links = links_to(devices)
        self._ticked_at = math.inf
        self._started_at = -math.inf
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._run, name="devices", daemon=True)

    @property
    def broker_problem(self) -> str | None:
        return self._bridge.problem if self._bridge else None

    def start(self) -> None:
        self._started_at = uptime()
        self._thread.start()

    def await_first_readings(self) -> None:
        """Just after a start, a device that has yet to be heard should not be bid as silent."""
        while uptime() < self._started_at + _FIRST_READING_S:
            try:
                for device in self._devices:
                    device.port.reading()
            except DeviceProblem:
                time.sleep(POLL_S / 5)
            else:
                return

    def catch_up(self) -> None:
        """Call before using the readings, from another thread. Returns at once, except after a pause."""
        time.sleep(self._catch_up_s())

    def close(self) -> None:
        """Sends each device its last command, if it can be reached in time."""
        self._closing.set()
        self._thread.join(_SIGN_OFF_S)

    def _catch_up_s(self) -> float:
        """After this process was paused, the present readings are still waiting in its sockets."""
        return _CATCH_UP_S if uptime() - self._ticked_at > PAUSED_S else 0.0

    def _run(self) -> None:
        try:
            asyncio.run(self._serve())
        except Exception:
            # An agent that bids on without its devices helps nobody. Stop, and be restarted.
            log.exception("the device adapters failed")
            self.failed = True
            signal.raise_signal(signal.SIGTERM)

    async def _serve(self) -> None:
        stop = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for adapter in (self._bridge, self._central_system, *self._links):
                if adapter is not None:
                    tasks.create_task(adapter.run(stop))
            while not stop.is_set():
                if self._closing.is_set():
                    stop.set()
                self._ticked_at = uptime()
                self._status = self._tick()
                await asyncio.sleep(POLL_S)
                await asyncio.sleep(self._catch_up_s())


def _listen(config: OcppConfig) -> socket.socket:
    family = socket.AF_INET6 if ":" in config.host else socket.AF_INET
    try:
        return socket.create_server((config.host, config.port), family=family)
    except OSError as error:
        raise BadInput(f"[ocpp]: can't listen on {config.host}:{config.port}: {error.strerror}") from error


def _client_tls(config: MqttConfig) -> ssl.SSLContext | None:
    try:
        return ssl.create_default_context(cafile=config.ca_file) if config.ca_file else None
    except OSError as error:
        raise BadInput(f"{config.ca_file}: `mqtt.ca_file` is not a readable PEM file: {error}") from error
