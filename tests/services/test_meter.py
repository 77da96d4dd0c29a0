"""Coordinators that hear the meter through a real MQTT broker."""

import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from hushgrid.ledger.location import LedgerConfig
from hushgrid.ledger.notices import FileNotices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.stored_posts import Stored, post_in
from hushgrid.market.timetable import Timetable
from hushgrid.services.coordinator.config import MeterMqtt
from hushgrid.services.coordinator.meter import MqttMeter
from hushgrid_testbed.mqtt_peer import MqttPeer
from tests.console.support import Site
from tests.devices.support import mosquitto, refusing
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes


class Store(FileNotices):
    """Lists the readings that it changes, and can hold its coordinator up just before a write."""

    def __init__(self, ledger: Path) -> None:
        super().__init__(ledger)
        self.written: list[tuple[int, float]] = []
        self.is_open, self.is_reached = threading.Event(), threading.Event()
        self.is_open.set()

    def change(self, topic, change):
        def listed(data: bytes) -> bytes:
            if (changed := change(data)) != data:
                reading = post_in(Stored.from_bytes(changed).posts[-1]).reading
                self.written.append((reading.interval, reading.import_kw))
            return changed

        self.is_reached.set()
        self.is_open.wait()
        return super().change(topic, listed)


class Substation:
    def __init__(self, site: Site, port: int, peer: MqttPeer) -> None:
        self.site, self._port, self._peer = site, port, peer
        self.meters: list[MqttMeter] = []

    def coordinator(self, period_s: float, fast_s: float = 3600, **fields: str) -> Store:
        """Its clock is `fast_s` ahead of the market's, so by default no gate closes during a test."""
        ledger = LedgerConfig(path=self.site.ledger_file)
        config, store = self.site.config, Store(self.site.ledger_file)
        posts = Posts(config, store, Signer.from_files(config))
        meter = MqttMeter(
            MeterMqtt("meter", port=self._port, **fields), ledger, Timetable(period_s, time.time()), posts
        )
        meter.clock_error_s = fast_s
        self.meters.append(meter)
        meter.start()
        eventually(lambda: meter.problem is None)
        return store

    def send(self, import_kw: float | str) -> None:
        self._peer.client.publish("meter", str(import_kw))

    def await_posted(self, import_kw: float) -> None:
        def posted_kw() -> float | None:
            reading = self.site.posted().reading
            return reading and reading.import_kw

        eventually(lambda: posted_kw() == import_kw)


@pytest.fixture
def substation(tmp_path: Path) -> Iterator[Substation]:
    port, site = free_port(), Site(tmp_path)
    site.commit()
    with mosquitto(tmp_path, port), MqttPeer(port) as peer:
        eventually(peer.client.is_connected)
        substation = Substation(site, port, peer)
        yield substation
        for meter in substation.meters:
            meter.stop()


def test_a_reading_that_follows_closely_on_another_is_not_lost(substation: Substation) -> None:
    substation.coordinator(period_s=60)
    for import_kw in 100, 200:
        substation.send(import_kw)
        substation.await_posted(import_kw)


def test_a_reading_says_when_it_came(substation: Substation) -> None:
    substation.coordinator(period_s=3600, fast_s=0)
    sent_at = time.time()
    substation.send(100)
    substation.await_posted(100)
    assert sent_at <= substation.site.posted().reading.came_at <= time.time()


def test_a_reading_that_comes_after_the_gate_replaces_none_from_before_it(substation: Substation) -> None:
    store = substation.coordinator(period_s=1, field="kw", time_field="at")
    (meter,), taken_at = substation.meters, time.time()
    substation.send(f'{{"kw": 100, "at": {taken_at}}}')
    substation.await_posted(100)
    meter.clock_error_s = -1
    substation.send(f'{{"kw": 200, "at": {time.time()}}}')
    eventually(lambda: meter._taken_at > taken_at and meter._heard is None and meter._filed is None)
    assert store.written == [(0, 100)]


def test_a_coordinator_that_was_held_up_never_posts_over_a_newer_reading(substation: Substation) -> None:
    substation.coordinator(period_s=1)
    slow = substation.coordinator(period_s=3600)
    slow.is_open.clear()
    substation.send(1000)
    assert slow.is_reached.wait(30)
    for import_kw in 2000, 300:
        substation.send(import_kw)
        substation.await_posted(import_kw)
    slow.is_open.set()
    eventually(lambda: slow.written)
    assert slow.written == [(0, 300)]


def test_what_came_during_a_pause_is_not_filed_under_a_later_record(substation: Substation) -> None:
    paused = substation.coordinator(period_s=1)
    paused.is_open.clear()
    substation.send(100)
    assert paused.is_reached.wait(30)
    substation.send(200)
    time.sleep(2.5)
    substation.site.commit()
    paused.is_open.set()
    time.sleep(0.5)
    eventually(lambda: substation.send(300) or (1, 300) in paused.written)
    assert set(paused.written) == {(0, 100), (1, 300)}


def test_other_messages_on_its_topic_and_odd_fields_cost_no_reading(substation: Substation) -> None:
    substation.coordinator(period_s=60, field="params.16.7.0")
    for import_kw in 100, 200:
        substation.send(f'{{"params": {{"hz": nan, "16.7.0": {import_kw}}}}}')
        substation.send('{"params": {"energy": 5}}')
        substation.await_posted(import_kw)


def test_a_reading_that_was_taken_before_the_gate_or_before_another_is_dropped(
    substation: Substation,
) -> None:
    store = substation.coordinator(period_s=6, field="kw", time_field="at")
    taken_at = time.time()
    substation.send(f'{{"kw": 1, "at": {taken_at - 600}}}')
    eventually(lambda: substation.meters[0]._taken_at and substation.meters[0]._heard is None)
    for import_kw, at in (100, taken_at), (2, taken_at - 0.001):
        substation.send(f'{{"kw": {import_kw}, "at": {at}}}')
    substation.await_posted(100)
    substation.send(f'{{"kw": 200, "at": {time.time()}}}')
    substation.await_posted(200)
    assert [import_kw for _, import_kw in store.written] == [100, 200]


def test_a_meter_whose_clock_is_set_back_is_followed_again(substation: Substation) -> None:
    store = substation.coordinator(period_s=6, field="kw", time_field="at")
    substation.send(f'{{"kw": 100, "at": {time.time()}}}')
    substation.await_posted(100)
    eventually(
        lambda: substation.send(f'{{"kw": 900, "at": {time.time() - 3600}}}') or (0, 900) in store.written
    )


def test_a_subscription_that_is_refused_is_a_problem(substation: Substation, monkeypatch) -> None:
    substation.coordinator(period_s=60)
    with refusing(monkeypatch) as refused:
        refused.add("meter")
        substation.send(100)
        eventually(lambda: "refuses a subscription to meter" in (substation.meters[0].problem or ""))
        refused.clear()
        eventually(lambda: substation.meters[0].problem is None)


def test_a_slow_clock_drops_no_reading_that_has_its_true_time(substation: Substation) -> None:
    substation.coordinator(period_s=3600, fast_s=-1800, field="kw", time_field="at")
    (meter,) = substation.meters
    meter._timetable = Timetable(3600, time.time() + 900)
    substation.send(f'{{"kw": 100, "at": {time.time() + 1800}}}')
    substation.await_posted(100)
