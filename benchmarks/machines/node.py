"""`python -m benchmarks.machines.node WORK NAME`: a host whose acts are witnessed, or a coordinator."""

import os
import signal
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from benchmarks.machines.layout import read_layout
from benchmarks.machines.logbook import Logbook, Reply, append
from hushgrid.fleet.names import Peer
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.coordinator import service as coordinator_service
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host import service as host_service
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.journal import FileJournal
from hushgrid.transport.config import load_config
from hushgrid_testbed.cluster.feed import Feed
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import ProcessStage, note_start
from hushgrid_testbed.faults.injection import FaultyCoordinator, FaultyHost, Relay


class _WitnessedFeed(Feed):
    def __init__(self, path: Path, intervals: int, acts: Path) -> None:
        super().__init__(path, intervals)
        self._acts = acts

    def act(self, setpoints: Setpoints) -> None:
        append(self._acts, setpoints.to_bytes())


class _Doomed(Relay):
    """The leader that opens this interval dies as it checks its first total. Its successor lives."""

    def __init__(self, world: World, interval: int, mark: Path) -> None:
        super().__init__(world)
        self._interval, self._mark = interval, mark
        self._opened = False

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        self.world.send(peers, message)
        if isinstance(message, m.Begin) and message.announce.interval == self._interval:
            self._opened |= message.announce.number == 1
        elif isinstance(message, m.AskSeals) and self._opened:
            self._mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)


class _NotingReplies:
    """Notes when each cell first answered each request of this coordinator's, and the cell's own times."""

    def __init__(self, node: Node, replies: Path) -> None:
        self._node, self._replies = node, replies
        self._turns: dict[int, int] = {}
        self.connected, self.disconnected, self.poll = node.connected, node.disconnected, node.poll

    def receive(self, peer: Peer, message: m.Message) -> None:
        for cell, state in message.cells.items() if isinstance(message, m.CellStates) else ():
            if state.reply and self._turns.get(cell) != state.turn:
                self._turns[cell] = state.turn
                times = state.reply.times if isinstance(state.reply, m.Summed) else None
                kind = type(state.reply).__name__
                append(self._replies, Reply(time.time(), state.turn, cell, peer.number, kind, times))
        self._node.receive(peer, message)


def _serve_host(run: RunFolder, name: str) -> None:
    plan, config = run.read_plan(), load_config(run.config(name), HostConfig)
    number = config.number

    def build(world: World, membership: Membership) -> Node:
        stage = ProcessStage(run.notes(number), run.counts(number))
        journal = FileJournal(run.journal(number), config.keep_intervals)
        feed = _WitnessedFeed(run.feed(number), plan.intervals, Logbook(run.root).acts)
        node = FaultyHost(world, stage, plan.faults, number, membership, config.timetable, journal, feed)
        note_start(run.starts(number), config.data_dir)
        return node

    host_service.serve(config, build)


def _serve_coordinator(run: RunFolder, name: str) -> None:
    kills, mark = read_layout(run.setup).kills, Logbook(run.root).doomed
    plan, config = run.read_plan(), load_config(run.config(name), CoordinatorConfig)

    def wrap(world: World, build: Callable[[World], Node]) -> Node:
        world = world if kills is None or mark.exists() else _Doomed(world, kills.interval, mark)
        if not plan.field:
            return build(world)
        node = FaultyCoordinator(world, plan.faults, config.number, build)
        return _NotingReplies(node, Logbook(run.root).replies)

    coordinator_service.serve(config, wrap)


if __name__ == "__main__":
    (_serve_host if sys.argv[2].startswith("host") else _serve_coordinator)(
        RunFolder(Path(sys.argv[1])), sys.argv[2]
    )
