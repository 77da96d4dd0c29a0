"""One emulated home, from one start to the next crash: the product's `Host`, on the product's runtime.

It has its own keys, connection, sessions and journal. The scenario's faults are drawn for each message that
it sends, by where that is going and whatever its type.
"""

import asyncio
import contextlib
import os
import random
import socket
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, Protocol, TypeVar

from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.membership import KEPT_FILE, KEPT_KEY_FILE, FileMembership
from hushgrid.transport.runtime import NodeRuntime
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.field.faults import Handicaps, line_of
from hushgrid_testbed.field.frame_faults import FrameFaults
from hushgrid_testbed.field.journals import Crashed, HomeJournal
from hushgrid_testbed.field.line import Delays, Line
from hushgrid_testbed.field.workers import Workers

T = TypeVar("T")


class Street(Protocol):
    """What a home has in common with the others in its process."""

    loop: asyncio.AbstractEventLoop
    delays: Delays
    workers: Workers
    faults: Faults
    draw: random.Random
    handicaps: Handicaps

    def overhear(self, message: m.Message) -> None:
        """From a coordinator, just before a home does. The home may crash meanwhile."""

    def count(self, home: int, frame_bytes: int) -> None: ...

    def fail(self) -> None: ...


class _Outcome(Future[T]):
    """Without a future's locks, since a home's jobs run on the loop's own thread."""

    def __init__(self, work: Callable[[], T]) -> None:
        self._work: Callable[[], T] | None = work
        self._error: BaseException | None = None

    def run(self) -> None:
        assert self._work
        try:
            self._value = self._work()
        except (Exception, Crashed) as error:
            self._error = error
        self._work = None

    def done(self) -> bool:
        return self._work is None

    def exception(self, timeout: float | None = None) -> BaseException | None:
        return self._error

    def result(self, timeout: float | None = None) -> T:
        if self._error:
            raise self._error
        return self._value


class Home(NodeRuntime):
    _line: Line
    _host: Node

    def __init__(self, street: Street, config: HostConfig, journal: HomeJournal) -> None:
        super().__init__(config, self._new_line)
        self._street = street
        self._journal = journal
        self._is_slow = config.number in street.handicaps.stalling
        self._jobs: list[_Outcome[Any]] = []
        self._frame_faults = FrameFaults(
            street.faults, street.draw.random, street.loop.call_later, self._pass_on
        )
        self._stalled_for: int | None = None
        self._cleanup = contextlib.ExitStack()

    @property
    def working(self) -> bool:
        """Even after a crash, a save may be on its way to the disk."""
        return bool(self._jobs)

    def start(self, build: Callable[[World, Membership], Node]) -> None:
        if not self._config.data_dir.exists():
            _install(self._config)
        self._attach(self._street.loop, FileMembership(self._config, direct=False), None, self._cleanup)
        self._host = build(self, self.membership)
        self._node = _Overheard(self)
        self._wake()

    def refresh(self) -> None:
        self.membership.refresh()
        self._links["host"].tick()
        self._wake()

    def crash(self, *, reset: bool) -> socket.socket | None:
        """Nobody is told. Without a reset, its connection stays open until the socket returned is closed."""
        self._node = None
        self._journal.crashed = True
        left_open = self._line.cut(reset=reset)
        self._cleanup.close()
        return left_open

    def _stall_once_a_plan(self, message: m.Message) -> None:
        if self._is_slow and isinstance(message, m.Begin) and message.plan != self._stalled_for:
            self._stalled_for = message.plan
            self._line.stall(self._street.faults.slow_delay_ms / 1000)

    def submit(self, work: Callable[[], T]) -> Future[T]:
        if not self._jobs:
            self._street.workers.start(self._work)
        self._jobs.append(outcome := _Outcome(work))
        return outcome

    def _work(self) -> None:
        while self._jobs and not self._journal.crashed:
            self._jobs[0].run()
            del self._jobs[0]
            self._wake()
        self._jobs.clear()

    def _stop(self) -> None:
        self._street.fail()

    def _new_line(self, *arguments: Any) -> Line:
        street = self._street
        line = line_of(self._config.number, street.faults, street.handicaps)

        def up_s() -> float:
            return line.up_s + line.jitter_s * street.draw.random()

        self._line = Line(street.delays, up_s, line.down_s, *arguments, up_bits_s=line.up_bits_s)
        return self._line

    def _send_frame(self, peer: Peer, frame: bytes) -> None:
        self._street.count(self._me.number, len(frame))
        self._frame_faults.send(peer, frame, to_neighbour=peer.role == "host")

    def _pass_on(self, peer: Peer, frame: bytes) -> None:
        if self._node is not None:
            self._links["host"].send(peer, frame)


def _install(config: NodeConfig) -> None:
    """Give a home the copies that its first start would keep, or all would wait for each one's fsyncs."""
    config.data_dir.mkdir(mode=0o700, parents=True)
    with contextlib.suppress(OSError):
        os.link(config.directory, config.data_dir / KEPT_FILE)
        pem = b"".join((config.keys / name).read_bytes() for name in (KEY_FILE, CERTIFICATE_FILE))
        replace_file(config.data_dir / KEPT_KEY_FILE, pem, private=True, durable=False)


class _Overheard:
    """The home's node. It does nothing while the home stalls, and lets the emulator follow the clearing."""

    def __init__(self, home: Home) -> None:
        self._home = home
        self.connected = home._host.connected
        self.disconnected = home._host.disconnected
        self.poll = self._poll_unless_stalled if home._is_slow else home._host.poll

    def receive(self, peer: Peer, message: m.Message) -> None:
        home = self._home
        if peer.role != "host":
            home._street.overhear(message)
        if home._node is not None:
            home._stall_once_a_plan(message)
            home._host.receive(peer, message)

    def _poll_unless_stalled(self) -> float:
        return self._home._line.stalled_s or self._home._host.poll()
