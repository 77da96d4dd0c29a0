"""A new broker joins the one that stays, which is not restarted."""

import asyncio
import json
import socket
from types import SimpleNamespace

import pytest
import uvloop

from hushgrid.fleet.broker_access import beacon_subject
from hushgrid.fleet.broker_servers import Server
from hushgrid.system.addresses import parse_address
from tests.authority.enrolled import COORDINATOR
from tests.authority.joining import Board
from tests.support import eventually, free_broker
from tests.transport.clients import Client

pytestmark = pytest.mark.processes


def started(board, folder, machine):
    (board.grid / "nodes" / folder).rename(board.machine(machine))
    board.start(machine)

    def log():
        assert board.exit_code(machine) is None
        return (board.machine(machine) / "log").read_text()

    eventually(lambda: "Listening for route connections" in log())


def await_a_message(board, said_at, heard_at):
    """Waits until a coordinator at one broker has reached a host at the other."""
    net = SimpleNamespace(loop=uvloop.new_event_loop(), closing=[])
    anyones, leaders = (beacon_subject(0, each).encode() for each in ("*", COORDINATOR))
    host = Client(net, board.machine("host-0"), anyones, server=Server.at(heard_at))
    coordinator = Client(net, board.machine(COORDINATOR), server=Server.at(said_at))

    def say_it():
        coordinator.nats.publish(leaders, b"hello")
        for client in net.closing:
            client.tick()
        net.loop.run_until_complete(asyncio.sleep(0.02))

    try:
        eventually(lambda: host.got, meanwhile=say_it)
    finally:
        for client in net.closing:
            client.close()
        net.loop.run_until_complete(asyncio.sleep(0.02))
        net.loop.close()


@pytest.mark.parametrize("is_alone", [True, False])
def test_the_two_become_a_pair(tmp_path, is_alone):
    with Board(tmp_path, 1, *["--broker", free_broker()] * (not is_alone), broker=True) as board:
        *others, kept = board.register.directory.brokers[0]
        started(board, f"broker-{len(others)}", "broker-kept")
        board.enroll(f"brokers --pair 0 {kept} {(new := free_broker())}")
        started(board, "broker-1", "broker-new")
        await_a_message(board, said_at=new, heard_at=kept)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it has no port for a partner until it restarts"
)
def test_so_does_a_lone_one_of_the_last_release(tmp_path):
    with Board(tmp_path, 1, broker=True) as board:
        (kept,), config = board.register.directory.brokers[0], board.grid / "nodes/broker-0/nats.conf"
        config.write_text(
            json.dumps({k: v for k, v in json.loads(config.read_text()).items() if k != "cluster"})
        )
        config.parent.rename(board.machine("broker-kept"))
        board.start("broker-kept")
        eventually(lambda: "Server is ready" in (board.machine("broker-kept") / "log").read_text())
        board.enroll(f"brokers --pair 0 {kept} {free_broker()}")
        started(board, "broker-1", "broker-new")
        with socket.socket() as partner:
            assert partner.connect_ex(parse_address(Server.at(kept).cluster_address)) == 0


def test_a_lone_one_starts_though_the_next_port_is_taken(tmp_path):
    with Board(tmp_path, 1, broker=True) as board:
        (address,) = board.register.directory.brokers[0]
        with socket.create_server(parse_address(Server.at(address).cluster_address)):
            started(board, "broker-0", "broker-alone")
            await_a_message(board, said_at=address, heard_at=address)
