"""A real MQTT broker, and patches to the clients that speak to it."""

import contextlib
import selectors
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import aiomqtt
import paho.mqtt.client as paho
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.reasoncodes import ReasonCode

from tests.support import eventually


def listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def mosquitto(folder: Path, port: int) -> Iterator[subprocess.Popen]:
    program = shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")
    assert program, "install the Debian package mosquitto"
    config = folder / "mosquitto.conf"
    config.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\nlog_dest none\n")
    with subprocess.Popen([program, "-c", config]) as broker:
        try:
            eventually(lambda: listening(port))
            yield broker
        finally:
            broker.kill()


@contextlib.contextmanager
def refusing(monkeypatch) -> Iterator[set[str]]:
    """The topics to which our client's subscriptions are answered as a broker's refusal is.

    Mosquitto's plain rules of access grant every subscription, and then send nothing.
    """
    topics, subscribe = set(), aiomqtt.Client.subscribe

    async def unless_refused(client, topic):
        return (
            [ReasonCode(PacketTypes.SUBACK, identifier=0x80)]
            if topic in topics
            else await subscribe(client, topic)
        )

    monkeypatch.setattr(aiomqtt.Client, "subscribe", unless_refused)
    yield topics


def _select(readers: list, writers: list, _: list, timeout_s: float) -> tuple[list, list, list]:
    """In place of paho's `select`, which fails in a process that has over 1,024 files open."""
    with selectors.PollSelector() as selector:
        for each in {*readers, *writers}:
            events = selectors.EVENT_READ * (each in readers) | selectors.EVENT_WRITE * (each in writers)
            selector.register(each, events)
        ready = selector.select(timeout_s)
    readable = [key.fileobj for key, events in ready if events & selectors.EVENT_READ]
    return readable, [key.fileobj for key, events in ready if events & selectors.EVENT_WRITE], []


paho.select = SimpleNamespace(select=_select)
