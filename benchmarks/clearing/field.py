"""What a host costs the coordinator when every home is its own host.

    python benchmarks/clearing/field.py [HOSTS ...] [--intervals N] [--workers W] [--brokers B]

The coordinator is the real service in a process of its own, with SQLite, and a mutual-TLS link from every
host. The hosts are real `Host`s of one agent each, sharing a few worker processes. What is not real is on
their side only: neighbours talk through queues, journals are in memory, and a worker draws the graph once.
With `--brokers` each host has its own connection to a real NATS server instead, and neighbours talk through
that.

A first coordinator is dialled by all hosts at once, waits for a gate that is far off, and takes the lead
anew. A second one replaces it, and clears intervals back to back while 2% of the homes fall silent in each.
A real auditor serves both. The usual judge checks the answers.

A host that owes an answer sends ten heartbeats in `silence_s`. Workers take longer the more hosts they carry,
so `silence_s` grows with the fleet. Heartbeats are in every figure, and have a line of their own.
"""

import argparse
import contextlib
import functools
import heapq
import multiprocessing
import os
import queue
import signal
import socket
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import Future
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE, Server
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.device import device
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.service import serve as serve_auditor
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.coordinator.service import serve
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.host import Host
from hushgrid.system.errors import Rejected
from hushgrid.system.process import tune_process
from hushgrid.transport.broker_links import BrokerLinks
from hushgrid.transport.config import load_config
from hushgrid.transport.links import Links
from hushgrid.transport.membership import SIGNATURE_CONTEXT, FileMembership
from hushgrid_testbed.check.evidence import Acts, Fault, Terms
from hushgrid_testbed.check.judge import judge
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.scenario.generate import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.stores import Disk, VirtualJournal

GENERATORS = 60
SILENT_SHARE = 0.02
IDLE_S = 10.0
DEADLINE_S = 900.0
POLLS_A_TURN = 50
COORDINATOR = Peer("coordinator", 0)
AUDITOR = Peer("auditor", 0)


class Home:
    """One host: its `World`, its `Membership`, its equipment, and the far end of its links' events."""

    now, wall, entropy = map(staticmethod, (time.monotonic, time.time, os.urandom))

    def __init__(self, worker, config, listener):
        self.worker, self.peer, self.disk = worker, config.peer, Disk()
        self.identity, self.directory = Identity(config.keys, config.peer), worker.membership.directory
        self.fleet, self.verify = self.directory.fleet, worker.membership.verify
        self.verify_auditor = worker.membership.verify_auditor
        self.verify_host = worker.membership.verify_host
        self.certificate = self.identity.certificate
        self.seal_key = self.identity.exchange_key.seal_key(
            self.directory.auditor.exchange_key, config.number
        )
        self.poll_at, self.interval, self.sends_left = np.inf, -1, np.inf
        journal = VirtualJournal(self.disk, self.now, lambda moment: None)
        self.brokered = bool(config.broker)
        if self.brokered:
            self.links = BrokerLinks(worker.loop, config, self, self)
            self.prepare = self.links.prepare
        else:
            self.links = Links(worker.loop, config, self, listener, self)
        self.host = Host(self, config.number, self, config.timetable, journal, self)
        self.connected, self.disconnected = self.host.connected, self.host.disconnected

    def send(self, peers, message):
        frame = m.encode(message)
        for peer in peers:
            if peer == COORDINATOR or (self.brokered and peer != self.peer):
                self.worker.count("from it" if peer == COORDINATOR else "to neighbours", message, frame)
                self.links.send(peer, frame)
            else:
                self.worker.post(self.peer.number, peer.number, frame)
        self.sends_left -= isinstance(message, m.Shares)

    def sign(self, data):
        return self.identity.key.sign(SIGNATURE_CONTEXT + data)

    def submit(self, work):
        future = Future()
        future.set_result(work())
        self.worker.due[self] = None
        return future

    def frame(self, peer, frame):
        message = m.decode(frame)
        if peer == COORDINATOR:
            self.worker.count("to it", message, frame)
            if isinstance(message, m.Announce) and message.interval > self.interval:
                self.interval = message.interval
                self.sends_left = self.worker.silences[self.interval].get(self.peer.number, np.inf)
                self.host.device.regain()
        with contextlib.suppress(Rejected):
            self.host.receive(peer, message)
        self.worker.due[self] = None

    def used(self, peer, cpu_s):
        pass

    def is_cut_off(self, peer):
        return False

    def poll(self):
        if self.sends_left <= 0:
            self.sends_left = np.inf
            self.host.device.lose(self.host.device.agents)
            self.worker.faults.append(Fault(self.interval, "agent_crash", [self.peer.number]))
        wait_s = self.host.poll()
        if wait_s <= 0:
            self.worker.due[self] = None
        elif self.now() + wait_s < self.poll_at:
            self.poll_at = self.now() + wait_s
            heapq.heappush(self.worker.timers, (self.poll_at, self.peer.number))

    def bids(self, interval, agents):
        everyone = self.worker.bids[interval]
        return everyone.select(everyone.agent == self.peer.number)

    def ignore(self, *_):
        pass

    act = drop = prepare = ignore


class Worker:
    """Polls its homes in turn. Host `n` lives in worker `n % workers`."""

    def __init__(self, made, index, inboxes, bids, silences):
        self.inboxes, self.inbox, self.bids, self.silences = inboxes, inboxes[index], bids, silences
        self.outboxes, self.due, self.timers = [[] for _ in inboxes], {}, []
        self.traffic, self.faults = Counter(), []
        self.loop, listener = uvloop.new_event_loop(), socket.create_server(("127.0.0.1", 0))
        numbers = range(index, made.directory.fleet.hosts, len(inboxes))
        configs = [load_config(made.config_path(Peer("host", number)), HostConfig) for number in numbers]
        configs[0].data_dir.mkdir()
        self.membership = FileMembership(configs[0])
        self.homes = {config.number: Home(self, config, listener) for config in configs}

    def count(self, way, message, frame):
        self.traffic[way, type(message).__name__, "messages"] += 1
        self.traffic[way, type(message).__name__, "bytes"] += len(frame)

    def post(self, source, target, frame):
        self.outboxes[target % len(self.outboxes)].append((source, target, frame))

    def turn(self):
        with contextlib.suppress(queue.Empty):
            while (batch := self.inbox.get_nowait()) is not None:
                for source, target, frame in batch:
                    self.homes[target].frame(Peer("host", source), frame)
            return self.loop.stop()
        while self.timers and self.timers[0][0] <= time.monotonic():
            poll_at, number = heapq.heappop(self.timers)
            if (home := self.homes[number]).poll_at == poll_at:
                home.poll_at, self.due[home] = np.inf, None
        for home in list(self.due)[:POLLS_A_TURN]:
            del self.due[home]
            home.poll()
        for index, batch in enumerate(self.outboxes):
            if batch:
                self.inboxes[index].put(batch)
                self.outboxes[index] = []
        self.loop.call_later(0 if self.due else 0.005, self.turn)

    def tick(self):
        for home in self.homes.values():
            home.links.tick()
        self.loop.call_later(0.5, self.tick)


def run_worker(ready, results, *setting):
    tune_process()
    device.draw_edges = functools.lru_cache(maxsize=3)(device.draw_edges)
    worker = Worker(*setting)
    ready.wait()
    worker.loop.call_soon(worker.turn)
    worker.loop.call_soon(worker.tick)
    worker.loop.run_forever()
    entries = ((key, home.disk.read(*key)) for home in worker.homes.values() for key in home.disk.entries)
    journals = [(interval, data) for (kind, interval), data in entries if kind == "setpoints"]
    results.put((worker.traffic, worker.faults, journals))


class Meter:
    """A node around the coordinator, which follows a script and prints what each stage of it cost."""

    def __init__(self, script, hosts, world, build):
        self.node = node = build(world)
        self.receive, self.connected, self.disconnected = node.receive, node.connected, node.disconnected
        self.hosts, self.dropped, self.steps = hosts, world.dropped, script(self)
        self.longest_step_s = 0.0

    def poll(self):
        next(self.steps)
        cpu_s = time.thread_time()
        wait_s = self.node.poll()
        self.longest_step_s = max(self.longest_step_s, time.thread_time() - cpu_s)
        return wait_s

    def all_greeted(self):
        return (
            self.node.machine.leader is not None
            and len(self.node.machine.leader.delivery.hosts) == self.hosts
        )

    def stage(self, name, done):
        began_at, cpu_s = time.monotonic(), time.process_time()
        memory = psutil.Process().memory_info().rss
        while not done():
            yield
        cpu_us = 1e6 * (time.process_time() - cpu_s) / self.hosts
        grown_kb = (psutil.Process().memory_info().rss - memory) / 1000 / self.hosts
        took_s = time.monotonic() - began_at
        print(f"  {name:<16}{cpu_us:>8.0f} µs{grown_kb:>7.1f} kB more   in {took_s:.1f} s", flush=True)

    def finish(self):
        print(f"  longest step: {self.longest_step_s:.3f} s; dropped: {dict(self.dropped)}", flush=True)
        os.kill(os.getpid(), signal.SIGTERM)
        while True:
            yield


def waiting(meter):
    yield from meter.stage("connecting", meter.all_greeted)
    until = time.monotonic() + IDLE_S
    yield from meter.stage(f"{IDLE_S:.0f} s of waiting", lambda: time.monotonic() > until)
    meter.node.machine.leader = None  # as a follower is: its links are up, and it knows nothing of the hosts
    yield from meter.stage("taking over", meter.all_greeted)
    yield from meter.finish()


def clearing(intervals, meter):
    yield from meter.stage("reconnecting", meter.all_greeted)
    for interval in range(intervals):
        yield from meter.stage(
            f"interval {interval}", lambda i=interval: i in meter.node.machine.leader.clearing_s
        )
    yield from meter.finish()


def run_broker(config):
    os.dup2(os.open(config.with_name("log"), os.O_WRONLY | os.O_CREAT), sys.stderr.fileno())
    os.execv(sys.executable, broker_argv(config))


def run_coordinator(config, hosts, script):
    fresh = multiprocessing.get_context("spawn")  # a fork would grow unseen into memory that we have freed
    process = fresh.Process(target=serve, args=(config, functools.partial(Meter, script, hosts)))
    process.start()
    process.join()
    if process.exitcode:
        sys.exit("the coordinator failed")


def draw_silences(homes, intervals):
    """For each interval, the homes that fall silent, and after how many frames: about two passes' worth."""
    rng, count = np.random.default_rng(1), round(SILENT_SHARE * homes)
    draws = ((rng.choice(homes, count, replace=False), rng.integers(0, 52, count)) for _ in range(intervals))
    return [dict(zip(who.tolist(), when.tolist(), strict=True)) for who, when in draws]


def provision_fleet(folder, hosts, timetable, servers, silence_s):
    each = np.arange(hosts)
    fleet = make_fleet(each >= hosts - GENERATORS, each, PRICE_FLOOR, PRICE_CAP)
    tuning = Tuning(silence_s=max(silence_s, hosts / 1000), delivery_s=60.0, start_s=DEADLINE_S)
    config = CoordinatorConfig(
        number=0, log_level="error", timetable=timetable, ledger=LedgerConfig(), tuning=tuning
    )
    auditor = AuditorConfig(number=0, log_level="error", timetable=timetable, log=LedgerConfig())
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        addresses = [f"127.0.0.1:{free.getsockname()[1]}" for free in (first, second)]
    nodes = list(zip(addresses, (config, auditor), strict=True))
    nodes += [("127.0.0.1:1", HostConfig(number=number, timetable=timetable)) for number in range(hosts)]
    print(f"{hosts} hosts, silence_s = {tuning.silence_s:g}. The coordinator's CPU and memory, for a host:")
    return provision(folder, fleet, nodes, servers)


def report(fleet, records, bids, results):
    traffic, share = sum((result[0] for result in results), Counter()), fleet.hosts * len(bids)
    print("  messages and their bytes, before TLS, for a host and an interval:")
    for way, kind in sorted({key[:2] for key in traffic if key[1] not in ("Summon", "Hello")}):
        count, size = (traffic[way, kind, unit] / share for unit in ("messages", "bytes"))
        print(f"    {kind + ' ' + way:<26}{count:>7.2f}{size:>8.0f} B")
    journals = [entry for result in results for entry in result[2]]
    verdict = judge(
        Terms(fleet.generator, len(bids), PRICE_FLOOR, PRICE_CAP, fleet.min_homes, DEADLINE_S),
        records=[record.to_json() for record in records],
        bids_of=bids.__getitem__,
        acts_of=lambda i: Acts.from_journals([Setpoints.from_bytes(data) for n, data in journals if n == i]),
        faults=[fault for result in results for fault in result[1]],
    )
    for record in records:
        print(
            f"  interval {record.interval}: {record.status}, {record.passes} passes, {record.rounds} rounds,"
            f" {len(record.left_out)} left out ({len(record.packed_left_out)} B)"
        )
    print(*(verdict.findings or ["  every promise was kept"]), sep="\n", flush=True)
    return not verdict.findings and all(record.status == "fresh" for record in records)


def measure(folder, hosts, options):
    intervals, workers, ports = options.intervals, options.workers, Ports()
    servers = [Server(*(f"127.0.0.1:{ports.reserve()}" for _ in range(2))) for _ in range(options.brokers)]
    timetable = Timetable(None, deadline_s=DEADLINE_S, intervals=intervals)
    made = provision_fleet(folder, hosts, timetable, servers, options.silence_s)
    for config in folder.glob(f"*/{SERVER_CONFIG_FILE}"):
        multiprocessing.Process(target=run_broker, args=(config,), daemon=True).start()
    bids = list(sample_bids(Recipe(hosts - GENERATORS, GENERATORS, intervals)))
    silences = draw_silences(hosts - GENERATORS, intervals)
    inboxes = [multiprocessing.Queue() for _ in range(workers)]
    ready, results = multiprocessing.Barrier(workers + 1), multiprocessing.Queue()
    for index in range(workers):
        setting = ready, results, made, index, inboxes, bids, silences
        multiprocessing.Process(target=run_worker, args=setting, daemon=True).start()
    auditor = load_config(made.config_path(AUDITOR), AuditorConfig)
    multiprocessing.Process(target=serve_auditor, args=(auditor,), daemon=True).start()
    ready.wait()
    config = load_config(made.config_path(COORDINATOR), CoordinatorConfig)
    far_off = Timetable(first_gate_at=time.time() + 86_400)
    run_coordinator(msgspec.structs.replace(config, timetable=far_off), hosts, waiting)
    run_coordinator(config, hosts, functools.partial(clearing, intervals))
    for inbox in inboxes:
        inbox.put(None)
    gathered = [results.get() for _ in inboxes]
    for process in multiprocessing.active_children():
        process.kill()
    with contextlib.closing(open_reader(config.ledger)) as ledger:
        return report(made.directory.fleet, ledger.read(0, intervals), bids, gathered)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("hosts", type=int, nargs="*", default=[1000, 3000, 10_000])
    parser.add_argument("--intervals", type=int, default=3)
    parser.add_argument("--workers", type=int, default=5)
    parser.add_argument("--brokers", type=int, default=0)
    parser.add_argument("--silence-s", type=float, default=3.0, help="at least")
    options = parser.parse_args()
    for hosts in options.hosts:
        with tempfile.TemporaryDirectory() as folder:
            if not measure(Path(folder), hosts, options):
                sys.exit(1)


if __name__ == "__main__":
    main()
