"""What a concentrator spends on the way between its cell and its broker.

    python -m benchmarks.transport.cell_wire [HOMES]

A real concentrator sends each home a `Begin` of 80 prices through a real broker, and gets a `HandIn` back.
Its cell only counts them. One other process plays all the homes, on one connection.
"""

import asyncio
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from hushgrid.consensus.plan import Role
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, GuardAccess, subject
from hushgrid.fleet.broker_servers import GUARD_KEY_FILE, SERVER_CONFIG_FILE, Server, server_name
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.services.concentrator.concentrator import ConcentratorNode
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.transport.config import load_config
from hushgrid.transport.nats import NatsClient, trusting
from hushgrid.transport.session import KNOCK, PART, WELCOME, Session
from hushgrid.transport.worker_links import ConcentratorRuntime
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.simulator.cluster import make_fleet

RUNNER = Peer("concentrator", 0)
ROUNDS = 30
ROLE = Role(out=[*range(1000, 1006)], into=[*range(2000, 2006)], parent=1000)
HAND_IN = m.encode(m.HandIn(1, 1, m.Bid(b"", [bytes(2200)], salt=bytes(16))))


class Homes:
    """They answer once all have their `Begin`, so that the two directions can be timed apart."""

    def __init__(self, folder, count, address):
        broker = folder / server_name(0)
        config = json.loads((broker / SERVER_CONFIG_FILE).read_bytes())
        token = GuardAccess(config, (broker / GUARD_KEY_FILE).read_bytes()).fleet_token()
        context = trusting((broker / BROKER_AUTHORITY_FILE).read_text())
        self.homes, self.begun = {}, 0
        for peer in (Peer("host", number) for number in range(count)):
            identity, names = Identity(folder / peer_name(peer), peer), (peer_name(RUNNER), peer_name(peer))
            home = identity, Session.call(identity, RUNNER), subject(*names[::-1]).encode()
            self.homes[subject(*names).encode()] = home
        self.client = NatsClient(asyncio.get_running_loop(), [address], 0, lambda: (context, token), self)
        self.client.subscribe_to({subject(peer_name(RUNNER), "*").encode()})
        self.answers = []

    def broker_message(self, heard_on, packet):
        identity, session, to = self.homes[heard_on]
        if packet == KNOCK and not session.credential:
            self.client.publish(to, session.greeting)
        elif packet.startswith(WELCOME) and not session.credential:
            session.welcomed(identity, packet)
            self.client.publish(to, session.seal(b""))
        elif packet.startswith(PART):
            self.begun += 1
            if self.begun % len(self.homes) == 0:
                self.answers = [(to, session.seal(HAND_IN)) for _, session, to in self.homes.values()]
                self.broker_has_room()

    def broker_has_room(self):
        while self.answers and self.client.has_room:
            self.client.publish(*self.answers.pop())

    def broker_up(self, *_):
        pass

    broker_down = broker_up


class Counting(ConcentratorNode):
    """It is its own cell."""

    def __init__(self, world, membership):
        super().__init__(world, membership)
        self.hosts = [Peer("host", number) for number in range(membership.fleet.hosts)]
        self.concentrator.serve([0])
        self.out_us, self.in_us, self.owed, self.sent_at = [], [], 0, 0.0

    def poll(self):
        if self.owed or len(self.concentrator.connected) < len(self.hosts):
            return super().poll()
        if self.sent_at:
            self.in_us.append(1e6 * (time.process_time() - self.sent_at) / len(self.hosts))
        if len(self.in_us) == ROUNDS:
            os.kill(os.getpid(), signal.SIGTERM)
        self.concentrator.cells = {0: Cell(self)}
        announce = m.Announce(0, 1, len(self.in_us), 1, 1.0, np.linspace(10, 300, 80).tolist(), bytes(32))
        context, self.owed = self.concentrator._context, len(self.hosts)
        for peer in self.hosts:
            context.send([peer], m.Begin(len(self.in_us), announce, 1 << 60, ROLE, b"", 0.0))
        began_at = time.process_time()
        wait_s = super().poll()
        self.sent_at = time.process_time()
        self.out_us.append(1e6 * (self.sent_at - began_at) / len(self.hosts))
        return wait_s


class Cell:
    def __init__(self, node):
        self.node = node

    def receive(self, _host, _message):
        self.node.owed -= 1


def play_homes(*arguments):
    async def play():
        homes = Homes(*arguments)
        while True:
            homes.client.tick()
            await asyncio.sleep(0.2)

    uvloop.run(play())


def main(count):
    with tempfile.TemporaryDirectory() as scratch:
        folder, ports = Path(scratch), Ports()
        server = Server.at(f"127.0.0.1:{ports.reserve_in_a_row(2)}")
        nodes = [("", HostConfig(number=number)) for number in range(count)]
        nodes.append((f"127.0.0.1:{ports.reserve()}", ConcentratorConfig(number=0)))
        fleet = make_fleet(np.arange(count) < 1, np.arange(count), 0, 300)
        made = provision(folder, fleet, nodes, [server], cell_hosts=count + 1)
        argv = broker_argv(folder / server_name(0) / SERVER_CONFIG_FILE)
        broker = subprocess.Popen(argv, stderr=subprocess.DEVNULL)
        homes = multiprocessing.Process(target=play_homes, args=(folder, count, server.address))
        homes.start()
        try:
            with ConcentratorRuntime(load_config(made.config_path(RUNNER), ConcentratorConfig)) as runtime:
                node = Counting(runtime, runtime.membership)
                runtime.run(node)
        finally:
            homes.kill()
            broker.kill()
    for name, each_us in (("a Begin out", node.out_us), ("a HandIn in", node.in_us)):
        print(f"{name}: {statistics.median(each_us):.1f} µs of CPU, and {min(each_us):.1f} at best")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 2500)
