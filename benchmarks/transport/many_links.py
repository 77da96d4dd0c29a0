"""What links cost the end that has many: thousands of hosts dial it at once, as after a restart.

    python benchmarks/transport/many_links.py [HOSTS]

The hub has a coordinator's links but none of its logic. It sends every host a small message and waits for
all the answers, twenty times. The hosts are real `Links`, shared among a few processes.
"""

import multiprocessing
import os
import resource
import signal
import socket
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Ping
from hushgrid.services.host.config import HostConfig
from hushgrid.system.process import tune_process
from hushgrid.transport.config import NodeConfig, load_config
from hushgrid.transport.links import Links
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.runtime import Runtime
from hushgrid_testbed.cluster.provision import provision

PROCESSES = 8
ROUNDS = 20


class HubConfig(NodeConfig, frozen=True, kw_only=True):
    role = "coordinator"


class Hub:
    def __init__(self, world, hosts):
        self.world, self.hosts, self.up, self.heard = world, hosts, set(), None
        self.since = time.monotonic(), time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss

    def connected(self, peer):
        self.up.add(peer)

    def disconnected(self, peer):
        self.up.remove(peer)

    def receive(self, peer, message):
        self.heard += 1
        if self.heard == ROUNDS * self.hosts:
            self.report("a message each way", ROUNDS)
            os.kill(os.getpid(), signal.SIGTERM)
        elif self.heard % self.hosts == 0:
            self.world.send(self.up, Ping())

    def poll(self):
        if self.heard is None and len(self.up) == self.hosts:
            self.report("connecting", 1)
            self.heard = 0
            self.world.send(self.up, Ping())
        return 1.0

    def report(self, what, repeats):
        now = time.monotonic(), time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        wall_s, cpu_s, grown_kb = np.subtract(now, self.since) / repeats
        cpu_us = 1e6 * cpu_s / self.hosts
        print(f"{what}: {wall_s:.3f} s; a host {cpu_us:.0f} µs, {grown_kb / self.hosts:.0f} kB")
        self.since = now


class Echo:
    """A host, and the membership that its links need. The directory is shared."""

    def __init__(self, loop, config, shared, listener):
        self.identity = Identity(config.keys, config.peer)
        self.directory, self.signed, self.fleet = shared.directory, shared.signed, shared.fleet
        self.fetcher = shared.fetcher
        self.links = Links(loop, config, self, listener, self)

    def frame(self, peer, frame):
        self.links.send(peer, bytes(frame))

    def connected(self, *_):
        pass

    disconnected = drop = used = is_cut_off = connected


def run_hosts(made, numbers, ready):
    tune_process()
    loop, listener = uvloop.new_event_loop(), socket.create_server(("127.0.0.1", 0))
    configs = [load_config(made.config_path(Peer("host", number)), HostConfig) for number in numbers]
    configs[0].data_dir.mkdir(exist_ok=True)
    shared = FileMembership(configs[0])
    for config in configs:
        Echo(loop, config, shared, listener)
    ready.wait()
    loop.run_forever()


def main(hosts):
    with socket.create_server(("127.0.0.1", 0)) as free:
        nodes = [(f"127.0.0.1:{free.getsockname()[1]}", HubConfig(number=0, log_level="warning"))]
    nodes += [("127.0.0.1:1", HostConfig(number=number)) for number in range(hosts)]
    each, ready = np.arange(hosts, dtype=np.int32), multiprocessing.Barrier(PROCESSES + 1)
    with tempfile.TemporaryDirectory() as folder:
        started = time.monotonic()
        made = provision(
            Path(folder), Fleet(1, b"s", 0.0, 1.0, 1, hosts, each, each < 0, each >= 0, each), nodes
        )
        print(f"provisioning {hosts} hosts: {time.monotonic() - started:.1f} s")
        for first in range(PROCESSES):
            share = range(first, hosts, PROCESSES)
            multiprocessing.Process(target=run_hosts, args=(made, share, ready), daemon=True).start()
        with Runtime(load_config(made.config_path(Peer("coordinator", 0)), HubConfig)) as runtime:
            ready.wait()
            runtime.run(Hub(runtime, hosts))
        print("dropped:", dict(runtime.dropped))


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 1000)
