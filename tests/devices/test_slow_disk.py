"""A disk that hangs holds up neither a home's readings nor the guard of its fuse."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import aiomqtt
import pytest

from hushgrid.devices.adapters import mqtt
from hushgrid.devices.adapters.settings import MqttConfig
from tests.devices.homes import AGENT, BATTERY, Agent, fresh
from tests.devices.owner import Home
from tests.support import PATIENCE_S, eventually


class HungDisk:
    """Inside its `with`, no write is flushed. The test's own work runs on its `worker`."""

    def __init__(self, monkeypatch):
        self.was_asked, self._is_back = threading.Event(), threading.Event()
        self.worker = ThreadPoolExecutor(1)
        monkeypatch.setattr("os.fsync", lambda _: (self.was_asked.set(), self._is_back.wait()))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._is_back.set()
        self.worker.shutdown()


def test_the_fuse_is_kept_while_notes_wait_for_the_disk(tmp_path, monkeypatch):
    agent = Agent(tmp_path, f"[devices.base]\nincludes = []\n{BATTERY}", top="main_fuse_kw = 8")
    agent.home._present_status = lambda: agent.home._status
    agent.report("base", power_kw=1)
    agent.report("battery", power_kw=0, soc_percent=50)
    agent.home.bids(0, AGENT)
    agent.home.act(fresh(base=1, battery=5))
    with HungDisk(monkeypatch) as disk:
        agent.ports["battery"].kept["a note"] = 1.0
        disk.worker.submit(agent.home._tick)
        assert disk.was_asked.wait(PATIENCE_S)
        agent.ports["base"].report("power_kw", 6)
        agent.ports["battery"].kept["a later note"] = 1.0
        disk.worker.submit(agent.home._tick).result(PATIENCE_S)
        assert agent.ports["battery"].command.setpoint_kw == pytest.approx(2)
    agent.home.adapters = mock.Mock()
    agent.home.close()
    assert "a later note" in next(tmp_path.rglob("devices.json")).read_text()


def test_readings_are_taken_while_choices_wait_for_the_disk(tmp_path, monkeypatch):
    home = Home(tmp_path)
    bridge = mqtt.Bridge(MqttConfig(), home.devices, bytes, choices=home.choices)
    reserve = next(topic for topic, key in bridge._controls.items() if key == "battery/reserve_percent")

    async def messages():
        for topic, payload in (reserve, b"70"), (reserve, b"80"), ("hushgrid/home/base/power_kw", b"6"):
            yield aiomqtt.Message(topic, payload, 0, False, 0, None)

    stop = asyncio.Event()
    monkeypatch.setattr(mqtt, "subscribe", mock.AsyncMock(return_value=[]))
    monkeypatch.setattr(mqtt._Backlog, "clear", mock.AsyncMock())
    with ThreadPoolExecutor(1) as pool:
        try:
            with HungDisk(monkeypatch) as disk:
                serving = pool.submit(asyncio.run, bridge._serve(mock.AsyncMock(messages=messages()), stop))
                eventually(lambda: disk.was_asked.is_set() and home.ports["base"].fixed_kw() == 6)
            eventually(lambda: home.choices.values()["battery/reserve_percent"] == 80)
        finally:
            stop.set()
    serving.result()
