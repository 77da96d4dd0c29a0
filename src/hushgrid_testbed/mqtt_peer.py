"""An MQTT client that stands in for a home's devices."""

import json
import threading
from typing import Any

import paho.mqtt.client as paho
from paho.mqtt.enums import CallbackAPIVersion


class MqttPeer:
    """Hears everything on the broker, and repeats `readings` (values or functions) a few times a second."""

    def __init__(self, port: int, readings: dict[str, object] | None = None) -> None:
        self.readings = dict(readings or {})
        self.heard: dict[str, list[bytes]] = {}
        self.client = paho.Client(CallbackAPIVersion.VERSION2)
        self.client.on_connect = lambda client, *_: client.subscribe("#")
        self.client.on_message = self._hear
        self.client.reconnect_delay_set(1, 1)
        self.client.connect_async("127.0.0.1", port)
        self._closed = threading.Event()

    def __enter__(self) -> "MqttPeer":
        self.client.loop_start()
        threading.Thread(target=self._repeat, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()
        self.client.disconnect()
        self.client.loop_stop()

    def last(self, topic: str) -> bytes | None:
        return self.heard[topic][-1] if self.heard.get(topic) else None

    def last_json(self, topic: str) -> Any:
        return json.loads(self.last(topic) or "{}")

    def _hear(self, _: object, __: object, got: paho.MQTTMessage) -> None:
        self.heard.setdefault(got.topic, []).append(bytes(got.payload))

    def _repeat(self) -> None:
        while not self._closed.wait(0.2):
            for topic, value in list(self.readings.items()):
                self.client.publish(topic, str(value() if callable(value) else value))
