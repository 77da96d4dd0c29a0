"""A real host, stopped in mid-pass, is asked for things that would strip its devices' cover."""

from typing import TypeVar

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.settlement import Fact
from hushgrid.harness.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid.harness.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid.harness.transcripts.decoding import graph_of
from hushgrid.harness.transcripts.recorder import Entry, Recorder
from hushgrid.wire import messages as m
from hushgrid.wire.timetable import Timetable
from hushgrid.wire.world import Peer, Rejected

Kind = TypeVar("Kind", bound=m.Message)

HOST, LEADER = Peer("host", 0), Peer("coordinator", 0)
HOMES, MIN_HOMES = 78, 60


class Stopped:
    """A small cluster, played until its first host has sent or received a message of some kind."""

    def __init__(self, at: type[m.Message]) -> None:
        agents, self.entries = np.arange(HOMES + 2), list[Entry]()
        self.fleet = make_fleet(agents >= HOMES, agents % 8, PRICE_FLOOR, PRICE_CAP, min_homes=MIN_HOMES)
        bids = list(sample_bids(Recipe(HOMES, 2, intervals=1)))
        setup = Setup(
            self.fleet,
            bids.__getitem__,
            Timetable(None, intervals=1),
            wrap=lambda name, world, build: Recorder(name, self.entries.append, world, build),
        )
        self.cluster = Cluster(setup, seed=1)
        self.cluster.network.run_until(lambda: bool(self.all(at)), 60)

    def play_on_to_the_exact_roll_call(self) -> None:
        def there() -> bool:
            return self.all(m.Announce)[-1].exact and len(self.all(m.Present)) == len(self.all(m.Announce))

        self.cluster.network.run_until(there, 60)

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [e.message for e in self.entries if e.node == HOST and isinstance(e.message, kind)]

    def tell(self, message: m.Message) -> None:
        self.cluster.network.processes[HOST].node.receive(LEADER, message)

    def refuses(self, message: m.Message, reason: str) -> None:
        logged = len(self.entries)
        with pytest.raises(Rejected, match=f"^{reason}$"):
            self.tell(message)
        assert all(isinstance(e.message, m.Refusal) for e in self.entries[logged:] if e.sent)

    def restart(self) -> None:
        self.cluster.kill(LEADER, down_s=100)
        self.cluster.kill(HOST, down_s=0.1, power_loss=True)
        self.cluster.network.run_until(lambda: HOST in self.cluster.network.processes, 60)

    def ask(self, step: int, evicted: list[int], wanted: dict[Fact, list[int]]) -> m.Ask:
        arrays = [m.pack(np.array(wanted.get(fact, []), np.int32)) for fact in Fact]
        return m.Ask(self.all(m.Announce)[-1].pass_id, step, m.pack(np.array(evicted, np.int32)), arrays)

    def next_announcement(self, **changes: object) -> m.Announce:
        last = self.all(m.Announce)[-1]
        return replace(last, **{"number": last.number + 1, "pass_id": last.pass_id + 1} | changes)


def test_a_second_roll_call() -> None:
    host = Stopped(at=m.RollCall)
    host.refuses(host.all(m.RollCall)[-1], "second_roll_call")


def test_a_roll_call_of_too_few_homes() -> None:
    call = Stopped(at=m.RollCall).all(m.RollCall)[-1]
    host = Stopped(at=m.Present)  # the same seed, so the same pass
    host.refuses(replace(call, homes=MIN_HOMES - 1), "too_few_homes")
    host.tell(call)


def test_a_restarted_settlement() -> None:
    host = Stopped(at=m.Report)
    host.tell(host.ask(1, [], {}))
    for step in (0, 1):
        host.refuses(host.ask(step, [], {Fact.MASS: [0]}), "restarted_settlement")


@pytest.mark.parametrize("fact", [Fact.SECRET_SENT, Fact.SECRET_HEARD])
def test_secret_books_of_a_neighbour_that_is_not_evicted(fact: Fact) -> None:
    host = Stopped(at=m.Report)
    graph = graph_of(host.fleet, ())
    ends = graph.dst[graph.out_of_host.of(0)] if fact.at_sender else graph.src[graph.into_host.of(0)]
    host.refuses(host.ask(0, [], {fact: [0]}), "secret_books_of_a_live_neighbour")
    host.refuses(host.ask(1, [int(ends[-1])], {fact: [0]}), "secret_books_of_a_live_neighbour")
    host.tell(host.ask(2, [int(ends[0])], {fact: [0]}))
    assert len(host.all(m.Answer)[-1].rows[fact])


def test_a_devices_last_secret_book() -> None:
    host = Stopped(at=m.Report)
    others = np.flatnonzero(host.fleet.host != 0).tolist()
    host.tell(host.ask(0, others, {Fact.SECRET_SENT: [0], Fact.SECRET_HEARD: [0]}))
    assert not any(len(rows) for rows in host.all(m.Answer)[-1].rows)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_second_exact_total_at_one_price(restarted: bool) -> None:
    host = Stopped(at=m.Present)
    host.play_on_to_the_exact_roll_call()
    first = host.all(m.Announce)[-1]
    assert first.exact
    if restarted:
        host.restart()
    host.refuses(host.next_announcement(probes=[first.probes[7], 1e6]), "second_exact_total")
    host.tell(host.next_announcement(probes=[first.probes[7], 1e6], exact=False))


def test_a_roster_below_min_homes() -> None:
    host = Stopped(at=m.Present)
    host.refuses(host.next_announcement(exact=False, off_roster=[1, 2]), "too_few_homes")
    host.tell(host.next_announcement(exact=False, off_roster=[1]))


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize("at", [m.Present, m.Acted])
def test_a_replayed_announcement(at: type[m.Message], restarted: bool) -> None:
    host = Stopped(at)
    if restarted:
        host.restart()
    host.refuses(host.all(m.Announce)[-1], "replayed_announcement")
