"""An emulated home's line, to a real broker."""

import asyncio
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import psutil
import pytest
import uvloop

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE, subject
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, Server
from hushgrid.transport.nats import trusting
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.field.line import Delays, Line
from tests.support import eventually
from tests.testbed.cluster.runs import callers
from tests.transport.support import free_addresses, provision_small

pytestmark = pytest.mark.processes

TO_NEIGHBOUR = subject("host-0", "host-1").encode()


class End:
    def __init__(self, loop: asyncio.AbstractEventLoop, keys: Path, server: Server) -> None:
        credentials = trusting((keys / BROKER_AUTHORITY_FILE).read_text()), (keys / TOKEN_FILE).read_text()
        up_s = iter([0.3, 0.2, 0.25])
        self.heard: list[tuple[bytes, float]] = []
        self.line = Line(
            Delays(loop), lambda: next(up_s), 0.1, loop, [server.address], 0, lambda: credentials, self
        )
        self.line.subscribe_to({subject("*", keys.name).encode() + b" 0"})

    def broker_message(self, _subject: bytes, payload: bytearray) -> None:
        self.heard.append((bytes(payload), time.monotonic()))

    def broker_up(self, *_: object) -> None:
        pass

    broker_down = broker_has_room = broker_up


class Street:
    def __init__(self, folder: Path, server: Server, broker: psutil.Process) -> None:
        self.loop, self.broker = uvloop.new_event_loop(), broker
        self.home, self.neighbour = (End(self.loop, folder / name, server) for name in ("host-0", "host-1"))
        self.until(lambda: self.home.line.up and self.neighbour.line.up)

    def wait(self, seconds: float = 0.01) -> None:
        self.loop.run_until_complete(asyncio.sleep(seconds))

    def until(self, condition: Callable[[], object]) -> None:
        eventually(condition, 30, self.wait)

    def connections(self) -> int:
        return len(callers(self.broker))

    def close(self) -> None:
        self.home.line.close()
        self.neighbour.line.close()
        self.loop.close()


@pytest.fixture
def street(tmp_path: Path) -> Iterator[Street]:
    server = Server(*free_addresses(2))
    provision_small(tmp_path, [server])
    argv = broker_argv(tmp_path / "broker-0" / SERVER_CONFIG_FILE)
    with psutil.Popen(argv, stderr=subprocess.DEVNULL) as broker:
        try:
            with closing(Street(tmp_path, server, broker)) as street:
                yield street
        finally:
            broker.kill()


@pytest.mark.parametrize("stall_s", [0.0, 0.3])
def test_packets_take_their_time_on_both_lines_and_keep_their_order(street: Street, stall_s: float) -> None:
    sent_at, heard = time.monotonic(), street.neighbour.heard
    street.home.line.stall(stall_s)
    for packet in (b"1", b"2", b"3"):
        street.home.line.publish(TO_NEIGHBOUR, packet)
    street.until(lambda: len(heard) == 3)
    assert [packet for packet, _ in heard] == [b"1", b"2", b"3"]
    assert heard[0][1] - sent_at > stall_s + 0.28


def test_a_thin_line_sends_one_packet_after_another(street: Street) -> None:
    street.home.line._up_bits_s = 100_000
    sent_at, heard = time.monotonic(), street.neighbour.heard
    for _ in range(3):
        street.home.line.publish(TO_NEIGHBOUR, bytes(5000))
    street.until(lambda: len(heard) == 3)
    assert heard[2][1] - sent_at > 3 * 0.4 + 0.25


def test_a_reset_ends_the_connection(street: Street) -> None:
    assert street.home.line.cut(reset=True) is None
    street.until(lambda: street.connections() == 1)


def test_a_home_that_just_stops_still_seems_connected(street: Street) -> None:
    street.home.line.publish(TO_NEIGHBOUR, b"last words")
    with closing(street.home.line.cut(reset=False)):
        street.wait(0.6)
        assert street.connections() == 2 and not street.neighbour.heard
    street.until(lambda: street.connections() == 1)
