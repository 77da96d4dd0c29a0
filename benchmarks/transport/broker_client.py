"""What the broker's client costs, with many in one process.

    python -m benchmarks.transport.broker_client [CONNECTIONS]

Each connection has its own token, and sends small messages to the next through one real server, with TLS.
That is done twice: with the bare client, and with sessions on top, where each has its own keys too.
"""

import asyncio
import multiprocessing
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import uvloop

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE, subject
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, Server, server_name
from hushgrid.fleet.directory import open_directory
from hushgrid.fleet.identity import Identity, public_key, read_authority
from hushgrid.fleet.names import Peer
from hushgrid.services.host.config import HostConfig
from hushgrid.system.process import allow_open_files
from hushgrid.transport.broker_links import BrokerLinks
from hushgrid.transport.config import DIRECTORY_FILE, load_config
from hushgrid.transport.nats import NatsClient, trusting
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.simulator.cluster import make_fleet

MESSAGE = bytes(300)
ROUNDS = 30


class Counter:
    """The owner of every client, and the far end of every node's events."""

    received = 0

    def frame(self, *_):
        self.received += 1

    def ignore(self, *_):
        pass

    broker_message = frame
    broker_up = broker_down = broker_has_room = drop = used = is_cut_off = ignore


def bare(configs, counter):
    """Returns how to start a node. That returns the node, and how to send to the next."""

    def start(config):
        me, following = (f"host-{(config.number + step) % len(configs)}" for step in (0, 1))
        pem, token = ((config.keys / name).read_text() for name in (BROKER_AUTHORITY_FILE, TOKEN_FILE))
        context, to = trusting(pem), subject(me, following).encode()
        client = NatsClient(asyncio.get_running_loop(), config.broker, 0, lambda: (context, token), counter)
        client.subscribe_to({subject("*", me).encode() + b" 0"})
        return client, lambda: client.publish(to, MESSAGE)

    return start


def with_sessions(configs, counter):
    signed = (configs[0].keys.parent / DIRECTORY_FILE).read_bytes()
    directory = open_directory(signed, public_key(read_authority(configs[0].keys)))
    identities = [Identity(config.keys, config.peer) for config in configs]

    def start(config):
        member = SimpleNamespace(
            directory=directory, signed=signed, fleet=directory.fleet, identity=identities[config.number]
        )
        links = BrokerLinks(asyncio.get_running_loop(), config, member, counter)
        following = Peer("host", (config.number + 1) % len(configs))
        links.prepare([following], [])
        return links, lambda: links.send(following, MESSAGE)

    return start


async def measure(kind, configs, server):
    counter, me, count = Counter(), psutil.Process(), len(configs)
    start, nodes = kind(configs, counter), []

    def costs():
        """CPU and memory, here and at the server."""
        return np.array([(sum(each.cpu_times()[:2]), each.memory_info().rss) for each in (me, server)])

    async def one_round():
        due, tick_at = counter.received + count, time.monotonic() + 1
        for _, send in nodes:
            send()
        while counter.received < due and time.monotonic() < tick_at:
            await asyncio.sleep(0.001)
        return counter.received >= due

    before = costs()
    for config in configs:
        nodes.append(start(config))
        await asyncio.sleep(0.0005)
    while not await one_round():
        for node, _ in nodes:
            node.tick()
    await asyncio.sleep(1)
    connected, received = costs(), counter.received
    for _ in range(ROUNDS):
        await one_round()
    each = (connected - before) / count
    message_us = 1e6 * (costs() - connected)[:, 0] / (counter.received - received)
    for name, (connect_s, size), cost_us in zip(
        (kind.__name__, "  its server"), each, message_us, strict=True
    ):
        print(
            f"{name:14} {1000 * connect_s:5.2f} ms and {size / 1000:4.0f} kB a connection, "
            f"{cost_us:3.0f} µs a message"
        )


def run(kind, folder, count):
    configs = [load_config(folder / f"host-{number}/node.toml", HostConfig) for number in range(count)]
    argv = broker_argv(folder / server_name(0) / SERVER_CONFIG_FILE)
    server = psutil.Popen(argv, stderr=subprocess.DEVNULL)
    try:
        time.sleep(1)
        uvloop.run(measure(kind, configs, server))
    finally:
        server.kill()
        server.wait()


def main(count=5000):
    allow_open_files()
    ports, each = Ports(), np.arange(count)
    with tempfile.TemporaryDirectory() as folder:
        server = Server.at(f"127.0.0.1:{ports.reserve_in_a_row(2)}")
        nodes = [("", HostConfig(number=number, broker=(server.address,))) for number in range(count)]
        provision(Path(folder), make_fleet(each < 1, each, 0, 100), nodes, [server], cell_hosts=count)
        for kind in (bare, with_sessions):
            process = multiprocessing.get_context("spawn").Process(
                target=run, args=(kind, Path(folder), count)
            )
            process.start()
            process.join()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
