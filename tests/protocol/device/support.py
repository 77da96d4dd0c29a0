"""A real host in a small simulated cluster. A test sees, and can change, only the messages."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.plan import Role
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.timetable import Timetable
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
        if sender == HOST or not isinstance(message, self.kinds):
            return message
        self.messages.append(message)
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
        homes: int = HOMES,
    ) -> None:
        timetable = Timetable(None, intervals=intervals)
        if period_s:
            timetable = Timetable(period_s, EPOCH + FIRST_GATE_S, 0.8 * period_s, intervals)
        agents = np.arange(homes + generators)
        self.entries: list[Entry] = []
        self.fleet = make_fleet(
            agents >= homes, agents % 8, PRICE_FLOOR, PRICE_CAP, min_homes=min(MIN_HOMES, homes - 2)
        )
        self.wiring = Wiring(self.fleet, HOST.number)
        bids = list(sample_bids(Recipe(homes, generators, intervals=intervals)))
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

    @property
    def announces(self) -> list[m.Announce]:
        return [begin.announce for begin in self.all(m.Begin)]

    def answer_to_a_pass(self, announce: m.Announce) -> str:
        """Prepares the host afresh, and begins a pass with no edges. Returns its reason, or "joined"."""
        number = len(self.entries)
        prepare = m.Prepare(number, self.fleet.version, [], 0.0)
        self.offer(prepare)
        self.offer(prepare)  # it now answers without its neighbours' seeds
        begin = m.Begin(number, announce, self.all(m.Ready)[-1].exchange, Role(), b"", 0.0)
        answer = self.answer_to(begin, m.Refusal, m.HandIn)
        return answer.reason if isinstance(answer, m.Refusal) else "joined"

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [e.message for e in self.entries if e.node == HOST and isinstance(e.message, kind)]

    def tell(self, message: m.Message) -> None:
        process = self.cluster.network.processes[HOST]
        process.deliver(partial(process.node.receive_untouched, LEADER, message))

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

    def next_announcement(self, **changes: object) -> m.Announce:
        last = self.announces[-1]
        return replace(last, **{"number": last.number + 1, "pass_id": last.pass_id + 1} | changes)
