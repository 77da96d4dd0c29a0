"""A real host in a small simulated cluster. A test sees, and can change, only the messages."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.world import World
from hushgrid.system.errors import Rejected
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import Build, Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.transcripts.recorder import Entry, Recorder, Sink

Kind = TypeVar("Kind", bound=m.Message)
Tamper = Callable[[Peer, m.Message], m.Message | None]
"""Given the sender and a message between the host and anyone, what arrives in its place."""

HOST, LEADER = Peer("host", 0), Peer("coordinator", 0)
HOMES, MIN_HOMES = 78, 60
FIRST_GATE_S = 5.0


class Withhold:
    """Keeps messages of some kinds from the host."""

    def __init__(self, *kinds: type[m.Message]) -> None:
        self.kinds = kinds
        self.messages: list[m.Message] = []

    def __call__(self, sender: Peer, message: m.Message) -> m.Message | None:
        inner = message.request if isinstance(message, m.Hurry) else message
        if sender == HOST or not isinstance(inner, self.kinds):
            return message
        self.messages.append(inner)
        return None


class _Tampered(Recorder):
    def __init__(self, tamper: Tamper, sink: Sink, name: Peer, world: World, build: Build) -> None:
        super().__init__(name, sink, world, build)
        self.name = name
        self.tamper = tamper

    def receive(self, peer: Peer, message: m.Message) -> None:
        arriving = self.tamper(peer, message) if HOST in (peer, self.name) else message
        if arriving is not None:
            self.receive_untouched(peer, arriving)

    def receive_untouched(self, peer: Peer, message: m.Message) -> None:
        super().receive(peer, message)


class Stopped:
    """A small cluster, played until its first host has sent or received a message of some kind."""

    def __init__(
        self,
        at: type[m.Message],
        tamper: Tamper = lambda _, message: message,
        intervals: int = 1,
        period_s: float | None = None,
        generators: int = 2,
        consensus: m.Consensus = "tree",
    ) -> None:
        timetable = Timetable(None, intervals=intervals)
        if period_s:
            timetable = Timetable(period_s, EPOCH + FIRST_GATE_S, 0.8 * period_s, intervals)
        agents = np.arange(HOMES + generators)
        self.entries: list[Entry] = []
        self.fleet = make_fleet(agents >= HOMES, agents % 8, PRICE_FLOOR, PRICE_CAP, min_homes=MIN_HOMES)
        self.wiring = Wiring(self.fleet, draw_edges(self.fleet), HOST.number)
        bids = list(sample_bids(Recipe(HOMES, generators, intervals=intervals)))
        setup = Setup(
            self.fleet,
            bids.__getitem__,
            timetable,
            tuning=Tuning(consensus),
            wrap=partial(_Tampered, tamper, self.entries.append),
        )
        self.cluster = Cluster(setup, seed=1)
        self.play_until(lambda: self.all(at))

    def play_until(self, done: Callable[[], object]) -> None:
        self.cluster.network.run_until(lambda: bool(done()), self.cluster.network.now + 60)
        assert done()

    def play_for(self, seconds: float) -> None:
        self.cluster.network.run_until(lambda: False, self.cluster.network.now + seconds)

    def play_to(self, time_s: float) -> None:
        self.cluster.network.after(time_s - self.cluster.network.now, lambda: None)
        self.cluster.network.run_until(lambda: False, time_s)

    def answer_to(self, message: m.Message, *kinds: type[m.Message]) -> m.Message:
        """The next message of those kinds that the host sends, whether or not anyone is there to hear it."""
        logged = len(self.entries)
        self.offer(message)

        def answers() -> list[m.Message]:
            sent = (e.message for e in self.entries[logged:] if e.node == HOST and e.sent)
            return [each for each in sent if isinstance(each, kinds)]

        self.play_until(answers)
        return answers()[0]

    def masked_inputs_sent(self) -> set[int]:
        """The local indexes of the agents whose masked input has left the host in its first pass."""
        first_pass, out = self.all(m.Announce)[0].pass_id, self.wiring.out
        agents: set[int] = set()
        for entry in self.entries:
            sent = entry.node == HOST and entry.sent and entry.pass_id == first_pass
            if sent and isinstance(entry.message, m.Shares) and entry.message.phase == "masked_input":
                on_link = out.local_index[out.links[entry.peer.number]]
                agents.update(on_link[m.view(entry.message.edges, np.int32)].tolist())
        return agents

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [e.message for e in self.entries if e.node == HOST and isinstance(e.message, kind)]

    def tell(self, message: m.Message) -> None:
        self.cluster.network.processes[HOST].node.receive_untouched(LEADER, message)

    def offer(self, message: m.Message) -> None:
        """For a test that judges what the host does next, and not how it words a refusal."""
        with suppress(Rejected):
            self.tell(message)

    def refuses(self, message: m.Message, reason: str) -> None:
        logged = len(self.entries)
        with pytest.raises(Rejected, match=f"^{reason}$"):
            self.tell(message)
        assert all(isinstance(e.message, m.Refusal) for e in self.entries[logged:] if e.sent)

    def restart(self) -> None:
        self.cluster.kill(LEADER, down_s=100)
        self.cluster.kill(HOST, down_s=0.1, power_loss=True)
        self.cluster.network.run_until(lambda: HOST in self.cluster.network.processes, 60)

    def ask(self, step: int, evicted: list[int], wanted: dict[Fact, list[int]]) -> m.RecoveryRequest:
        arrays = [m.pack(np.array(wanted.get(fact, []), np.int32)) for fact in Fact]
        return m.RecoveryRequest(
            self.all(m.Announce)[-1].pass_id, step, m.pack(np.array(evicted, np.int32)), arrays
        )

    def ask_to_repair(self, step: int, lost_in: Flags, lost_out: Flags) -> m.RepairRequest:
        everyone = np.ones(len(self.wiring.agents), np.bool_)
        pass_id = self.all(m.Announce)[-1].pass_id
        return m.RepairRequest(pass_id, step, m.pack(everyone), m.pack(~lost_in), m.pack(~lost_out))

    def ignores(self, message: m.Message) -> None:
        """It may only repeat what it has already said."""
        logged = len(self.entries)
        self.tell(message)
        said = [e.message for e in self.entries[:logged] if e.node == HOST and e.sent]
        assert all(e.message in said for e in self.entries[logged:] if e.sent)

    def next_announcement(self, **changes: object) -> m.Announce:
        last = self.all(m.Announce)[-1]
        return replace(last, **{"number": last.number + 1, "pass_id": last.pass_id + 1} | changes)
