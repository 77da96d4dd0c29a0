"""What a broker spends on each way of giving a record to a cell: `python -m benchmarks.alternatives.fan_out`.

A real broker has a TLS connection for each of 2,500 homes. The payloads have the sizes of the product's, and
mean nothing. journal/design/delivery.md says why the product sends each home its own copy.
"""

import asyncio
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, GuardAccess
from hushgrid.fleet.broker_servers import GUARD_KEY_FILE, SERVER_CONFIG_FILE, Server, server_name
from hushgrid.services.host.config import HostConfig
from hushgrid.system.process import tune_process
from hushgrid.transport.nats import NatsClient, trusting
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.simulator.cluster import make_fleet

HOMES, ROUNDS = 2500, 9
RECORD, NOTICE, ACTED = bytes(2150), bytes(60), bytes(1200)
EACH = [b"home.%d" % home for home in range(HOMES)]
DOWN = {
    "a record to each": (EACH, [RECORD]),
    "a record and three notices to each": (EACH, [RECORD, NOTICE, NOTICE, NOTICE]),
    "four records to each": (EACH, [RECORD] * 4),
    "one record for all": ([b"all"], [RECORD]),
    "one record and three notices for all": ([b"all"], [RECORD, NOTICE, NOTICE, NOTICE]),
    "four records for all": ([b"all"], [RECORD] * 4),
}
UP = {"an Acted from each": ACTED, "a notice from each": NOTICE}


class Counter:
    """It owns every client."""

    owed = 0

    def broker_message(self, _subject, _payload):
        self.owed -= 1

    def broker_up(self, *_):
        pass

    broker_down = broker_has_room = broker_up


async def until(is_so):
    while not is_so():
        await asyncio.sleep(0.002)


async def measure(broker, address, credentials):
    counter, clients = Counter(), []
    for subjects in [{b"cell"}, *({own, b"all"} for own in EACH)]:
        clients.append(NatsClient(asyncio.get_running_loop(), [address], 0, lambda: credentials, counter))
        clients[-1].subscribe_to(subjects)
        await until(lambda: clients[len(clients) * 49 // 50 - 1].up)
    await until(lambda: all(client.up for client in clients))
    cell, *homes = clients
    ways = {
        name: (len(payloads), [(cell, to, each) for to in subjects for each in payloads])
        for name, (subjects, payloads) in DOWN.items()
    } | {name: (1, [(home, b"cell", payload) for home in homes]) for name, payload in UP.items()}
    cpu_clock, spent_us = ~broker.pid << 3 | 2, {name: [] for name in ways}
    for name in [*ways] * ROUNDS:
        await asyncio.sleep(0.2)
        counter.owed, began_s = HOMES * ways[name][0], time.clock_gettime(cpu_clock)
        for client, to, payload in ways[name][1]:
            if not client.has_room:
                await until(lambda: client.has_room)  # noqa: B023
            client.publish(to, payload)
        await until(lambda: not counter.owed)
        spent_us[name].append(1e6 * (time.clock_gettime(cpu_clock) - began_s) / HOMES)
    for name, each_us in spent_us.items():
        print(f"{name}: {statistics.median(each_us):.0f} µs a home, and {min(each_us):.0f} at best")


def main():
    tune_process()
    with tempfile.TemporaryDirectory() as scratch:
        server = Server.at(f"127.0.0.1:{Ports().reserve_in_a_row(2)}")
        fleet = make_fleet(np.arange(2) < 1, np.arange(2), 0, 300)
        provision(Path(scratch), fleet, [("", HostConfig(number=number)) for number in range(2)], [server])
        folder = Path(scratch) / server_name(0)
        config = json.loads((folder / SERVER_CONFIG_FILE).read_bytes())
        token = GuardAccess(config, (folder / GUARD_KEY_FILE).read_bytes()).fleet_token()
        credentials = trusting((folder / BROKER_AUTHORITY_FILE).read_text()), token
        broker = subprocess.Popen(broker_argv(folder / SERVER_CONFIG_FILE), stderr=subprocess.DEVNULL)
        try:
            uvloop.run(measure(broker, server.address, credentials))
        finally:
            broker.terminate()


if __name__ == "__main__":
    main()
