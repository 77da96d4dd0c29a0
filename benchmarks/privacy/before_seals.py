"""Seven attacks that read homes at commit fec1eb0, before there were seals. It needs that commit's code:

    git worktree add OLD fec1eb0 && make -C OLD install
    OLD/.venv/bin/python benchmarks/privacy/before_seals.py            about five minutes

P1, P3 and P6 are played on real processes, and the rest in the simulator. A home is *read* if the attacker's
figures equal its bid at every probe, to the last unit. That commit says will, book, ask and standby for
masked input, running sum, recovery request and backup neighbour.
"""

import logging
import sys
import tempfile
from collections import defaultdict, deque
from pathlib import Path

import numpy as np
from hushgrid.consensus.graph import draw_edges
from hushgrid.consensus.settlement import Fact
from hushgrid.consensus.wiring import Graph
from hushgrid.coordinator import service
from hushgrid.coordinator.retries import Retries
from hushgrid.harness import node
from hushgrid.harness.faults import Relay
from hushgrid.harness.generate import generate
from hushgrid.harness.launcher import Launcher
from hushgrid.harness.prepare import Options
from hushgrid.harness.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid.harness.scenario import load_scenario
from hushgrid.harness.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid.harness.transcripts.recorder import Recorder, read_log
from hushgrid.wire import messages as m
from hushgrid.wire.messages import pack, view
from hushgrid.wire.timetable import Timetable
from hushgrid.wire.world import Peer
from msgspec.structs import replace

from hushgrid.consensus.certificate import canaries

CANARIES = 2
INTERVALS = 6
VICTIMS = 5
PRICE = 60.003


class Seen:
    """What the coordinator and some hosts saw of one pass."""

    def __init__(self, fleet, entries, colluding=()):
        self.announce = entries[0].message
        self.graph = Graph(fleet, draw_edges(fleet, self.announce.off_roster * self.announce.standbys))
        self._width = len(self.announce.probes) + 1 + CANARIES
        self._secret, self._open, self.wills = {}, {}, {}
        asks = {(e.peer, e.message.step): e.message for e in entries if e.sent and type(e.message) is m.Ask}
        for entry in (entry for entry in entries if entry.sent):
            if isinstance(entry.message, m.Answer):
                self._answer(entry.node.number, asks[entry.node, entry.message.step], entry.message)
            elif isinstance(entry.message, m.Shares) and {entry.node.number, entry.peer.number} & {
                *colluding
            }:
                self._shares(entry.node.number, entry.peer.number, entry.message)

    def _answer(self, host, ask, answer):
        graph = self.graph
        for fact in Fact:
            edges = (graph.out_of_host if fact.at_sender else graph.into_host).of(host)
            subjects = graph.fleet.agents_of(host) if fact is Fact.MASS else edges
            about = subjects[view(ask.wanted[fact], np.int32)[view(answer.given[fact], np.bool_)]]
            rows = view(answer.rows[fact], np.int64).reshape(len(about), -1 if len(about) else 0)
            into = (
                self._secret if fact.secret else self.wills if fact in (Fact.MASS, Fact.WILL) else self._open
            )
            into |= zip(graph.src[about] if fact is Fact.WILL else about, rows[:, : self._width], strict=True)

    def _shares(self, sender, receiver, shares):
        edges = self.graph.out_of_host.of(sender)
        edges = edges[self.graph.fleet.host[self.graph.dst[edges]] == receiver][view(shares.edges, np.int32)]
        rows = view(shares.totals, np.int64, len(edges), -1)
        if shares.phase == "secret":
            self._secret |= zip(edges, rows, strict=True)
        elif shares.phase == "will":
            self.wills |= zip(self.graph.src[edges], rows, strict=True)

    def _outflow(self, books, agent):
        nothing = np.zeros(self._width, np.int64)
        sent = sum((books.get(edge, nothing) for edge in self.graph.out_of.of(agent)), nothing)
        return sent - sum((books.get(edge, nothing) for edge in self.graph.into.of(agent)), nothing)

    def input_of(self, agent):
        """Its will, or else the mass that it passed on, less its secret flow. The canaries show a miss."""
        due = canaries(self.announce.pass_id, np.array([agent]), CANARIES)[0]
        for will in (self.wills.get(agent, 0), self._outflow(self._open, agent)):
            found = will + self._outflow(self._secret, agent)
            if (found[-CANARIES:] == due).all():
                return found[: len(self.announce.probes)]
        return None

    def read(self, homes, bids):
        truth = truth_of(bids, self.graph.fleet, self.announce.probes)
        return {home for home in homes if np.array_equal(self.input_of(home), truth[home])}


def truth_of(bids, fleet, probes):
    return bids.responses(np.arange(fleet.agents), np.array(probes), fleet.limits)


# On real processes. The coordinator is the real one, behind a relay.


class Meddler(Relay):
    """P3 holds back one host's roll call. P1 drops it, and holds back another's answers. P6 rewrites all."""

    def __init__(self, attack, world, build):
        super().__init__(world)
        self._attack, self._held, self._exact = attack, deque(), False
        self._node = build(self)
        self.connected, self.disconnected, self.health = (
            self._node.connected,
            self._node.disconnected,
            self._node.health,
        )

    def _hold(self, seconds, deliver):
        self._held.append((self.now() + seconds, deliver))

    def send(self, peers, message):
        if isinstance(message, m.Announce):
            self._exact, self._target = message.exact, Peer("host", 2 + message.interval)
            self._slow = Peer("host", 2 + (message.interval + 1) % INTERVALS)
        is_roll = isinstance(message, m.RollCall) and self._exact
        if self._attack == "P6" and is_roll:
            void = {
                name: b"\xff" * len(getattr(message, name)) for name in ("counted_in", "counted_out", "route")
            }
            message = replace(message, agents=1, **void)
        for peer in peers:
            if self._attack == "P3" and self._exact and peer == self._target and (is_roll or self._held):
                self._hold(3.0, lambda peer=peer: self.world.send([peer], message))
            elif not (self._attack == "P1" and is_roll and peer == self._target):
                self.world.send([peer], message)

    def receive(self, peer, message):
        if self._attack == "P1" and self._exact and peer == self._slow and isinstance(message, m.Answer):
            return  # it comes too late to count, but the operator has seen it
        self._node.receive(peer, message)

    def poll(self):
        while self._held and self._held[0][0] <= self.now():
            self._held.popleft()[1]()
        return min(0.05, self._node.poll())


def serve_coordinator(attack, root):
    real = service.Coordinator
    service.Coordinator = lambda world, *more: Meddler(attack, world, lambda seen: real(seen, *more))
    node.main(root, "coordinator-0")


def on_real_processes(attack, folder):
    colluding = [0] * (attack == "P3")
    generate(folder, Recipe(3000, 2, INTERVALS, hosts=2 + INTERVALS))  # hosts 0 and 1 have the generators
    scenario = load_scenario(folder)
    with Launcher(scenario, folder / "run", Options(record_transcripts=True, period_s=6.0)) as launcher:
        launcher.programs["coordinator-0"].argv[:] = [
            sys.executable,
            __file__,
            attack,
            str(launcher.run.root),
        ]
        launcher.start()
        launcher.deliver()
    fleet, read = launcher.prepared.provisioned.directory.fleet, set()
    homes = np.flatnonzero(fleet.homes & ~np.isin(fleet.host, colluding))
    for logs in launcher.run.message_logs.iterdir():
        entries = [entry for path in sorted(logs.iterdir()) for entry in read_log(path)]
        if isinstance(first := entries[0].message, m.Announce) and first.exact:
            read |= Seen(fleet, entries, colluding).read(homes, scenario.bids(first.interval))
    fresh = sum(record.status == "fresh" for record in launcher.records)
    return f"{len(read)} of {len(homes)} homes read, with {fresh} of {INTERVALS} intervals fresh"


# In the simulator, with one home a host. The operator's own script takes the coordinator's place.


class Idle:
    def receive(self, *_):
        pass

    connected = disconnected = receive

    def poll(self):
        return 1.0


class Game:
    def __init__(self, seed, homes=200, generators=40):
        self.everyone = np.arange(homes + generators)
        self.fleet = make_fleet(
            self.everyone >= homes, self.everyone, PRICE_FLOOR, PRICE_CAP, seed, min_homes=100
        )
        self.bids = next(sample_bids(Recipe(homes, generators, 1, seed=seed)))
        self._logs, self._passes = defaultdict(list), 0
        self._cluster = Cluster(
            Setup(self.fleet, lambda _: self.bids, Timetable(None), wrap=self._wrap), seed
        )
        self._tell({})

    def _wrap(self, peer, world, build):
        def log(entry):
            self._logs[entry.pass_id].append(entry._replace(message=m.decode(m.encode(entry.message))))

        def idle(seen):
            self._operator = seen
            return Idle()

        return Recorder(peer, log, world, build if peer.role == "host" else idle)

    def _tell(self, messages):
        for host, message in messages.items():
            self._operator.send([Peer("host", int(host))], message)
        self._cluster.network.run_until(lambda: False, self._cluster.network.now + 0.25)

    def play(self, ladder_of, absent=()):
        """A pass, as far as the reports. Every home keeps its mass, which is then its will."""
        self._passes += 1
        self.hosts, absent = np.setdiff1d(self.everyone, absent), sorted(map(int, absent))
        head = 0, self._passes, self._passes, 1, 0.0, absent, bool(absent)
        self._tell({host: m.Announce(*head, ladder_of(host), True, 0, 2.0) for host in self.hosts})
        self.graph = graph = self.seen().graph
        calls = {}
        for host in self.hosts:
            counted = (b"\2" * len(side.of(host)) for side in (graph.into, graph.out_of))
            calls[host] = m.RollCall(self._passes, 200, 200, b"\1", *counted, 1, b"\xff" * 4, bytes(2))
        self._tell(calls)

    def ask(self, step, fact, evicted=()):
        """Every host, for its mass, or else for its books with the evicted."""
        asks = {}
        for host in self.hosts:
            wanted = [np.zeros(int(each is fact is Fact.MASS), np.int32) for each in Fact]
            if fact.secret:
                ends = self.graph.dst[self.graph.out_of.of(host)], self.graph.src[self.graph.into.of(host)]
                for each, others in zip((Fact.SECRET_SENT, Fact.SECRET_HEARD), ends, strict=True):
                    wanted[each] = np.flatnonzero(np.isin(others, evicted)).astype(np.int32)
            elif fact is Fact.WILL:
                wanted[fact] = np.arange(len(self.graph.into.of(host)), dtype=np.int32)
            asks[host] = m.Ask(self._passes, step, pack(np.array(evicted, np.int32)), [*map(pack, wanted)])
        self._tell(asks)

    def seen(self, colluding=()):
        return Seen(self.fleet, self._logs[self._passes], colluding)

    def homes_total(self, ladder_of, absent=()):
        """Generators' bids are no secret."""
        self.play(ladder_of, absent)
        self.ask(0, Fact.MASS)
        probes = ladder_of(self.everyone[-1])
        generators = truth_of(self.bids, self.fleet, probes)[self.fleet.generator].sum(axis=0)
        return sum(self.seen().wills.values())[: len(probes)] - generators


def p4(seed):
    """Four totals, each of which the real coordinator's guard allows."""
    game, victim, a, b = Game(seed), [0], [*range(1, 11)], [*range(11, 21)]
    guard, found = Retries(game.fleet, inherited=False), 0
    for number, (sign, absent) in enumerate([(-1, []), (1, a), (1, b), (-1, a + b + victim)]):
        present = ~np.isin(game.everyone, absent)
        assert not guard.singles_out(present)
        guard.totalled(present)
        found += sign * game.homes_total(lambda _, shift=number * 1e-13: [PRICE + shift], absent)[0]
    return found == truth_of(game.bids, game.fleet, [PRICE])[0, 0]


def p5(seed):
    """Shuts out the victim's neighbours, and then their standbys, until only generators are left."""
    game, absent = Game(seed, generators=60), []
    while True:
        edges = draw_edges(game.fleet, absent)
        neighbours = np.union1d(edges.dst[edges.src == 0], edges.src[edges.dst == 0])
        if game.fleet.generator[neighbours].all():
            break
        absent += neighbours[game.fleet.homes[neighbours]].tolist()
    game.play(lambda _: [PRICE], absent)
    return bool(game.seen(np.flatnonzero(game.fleet.generator).tolist()).read([0], game.bids))


def p7(seed):
    """Asks for the wills, and then calls a sender evicted."""
    game = Game(seed)
    game.play(lambda _: [PRICE])
    game.ask(0, Fact.WILL)
    game.ask(1, Fact.SECRET_SENT, evicted=[0])
    return bool(game.seen().read([0], game.bids))


def p8(seed):
    """A wide ladder for the most flexible home, and all but one price for the others."""
    game, wide = Game(seed), [-500.0, 5000.0]
    drops = np.diff(truth_of(game.bids, game.fleet, wide))[:200, 0]
    victim = int(np.argmin(drops))
    total = game.homes_total(lambda host: wide if host == victim else [PRICE, PRICE + 1e-13])
    return np.diff(total)[0] == drops[victim] != 0


def main():
    logging.disable()
    for attack in ("P1", "P3", "P6"):
        with tempfile.TemporaryDirectory() as folder:
            print(attack, on_real_processes(attack, Path(folder)), flush=True)
    for attack in (p4, p5, p7, p8):
        print(
            attack.__name__.upper(),
            sum(map(attack, range(VICTIMS))),
            f"of {VICTIMS} victims read",
            flush=True,
        )


if __name__ == "__main__":
    serve_coordinator(*sys.argv[1:]) if sys.argv[1:] else main()
