"""A `host` process of a run with `--field`: it starts its homes, crashes them, and starts them again.

Its homes share an event loop, the fsyncs of one file, and what follows from public bytes alone: the parsed
directory, the graph and checked signatures. Every message between two of them goes through the broker.
They prove their bids with `prove_openly`, which is cheap and hides nothing, unless transcripts are recorded.
"""

import asyncio
import contextvars
import gc
import logging
import random
import signal
import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing
from functools import cache
from typing import Any
from unittest.mock import patch

import uvloop

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.proof import commit_sealed, prove
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.host import Host
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.system.files import Watch
from hushgrid.system.logs import NODE, log_to_stderr
from hushgrid.system.process import locked, tune_process
from hushgrid.transport.config import DIRECTORY_FILE, load_config
from hushgrid_testbed.cluster.feed import SharedFeed
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import note_start, read_lines
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.field.churn import Churn
from hushgrid_testbed.field.home import Home
from hushgrid_testbed.field.journals import JOURNALS_FILE, HomeJournal, SharedDisk
from hushgrid_testbed.field.line import Delays
from hushgrid_testbed.field.slow_disk import SlowJournal
from hushgrid_testbed.field.workers import Workers
from hushgrid_testbed.kinds import traits_of_host

Wrap = Callable[[str, World, Callable[[World], Node]], Node]
"""Given a home's name, it may put another node around the home's."""

_TURN_S = 0.05
_STARTS_A_TURN = 20
_BEHIND_S = 0.2  # between two turns; then one home starts, or the handshakes of all would time out
_FAR_BEHIND_S = 1.0
_MOST_UNCOLLECTED = 0.2  # crashed homes, as a share of all

log = logging.getLogger(__name__)


def serve(run: RunFolder, number: int, wrap: Wrap) -> None:
    """Until SIGTERM or SIGINT. Raises `SystemExit(1)` if any home's code fails."""
    name = peer_name(Peer("host", number))
    log_to_stderr(f"emulator-{number}", "info")
    tune_process()
    with locked(run.disk(name)), closing(Emulator(run, number, wrap)) as emulator:
        emulator.play()


class Emulator:
    def __init__(self, run: RunFolder, number: int, wrap: Wrap) -> None:
        plan = run.read_plan()
        assert plan.field
        self.loop: asyncio.AbstractEventLoop = uvloop.new_event_loop()
        self.delays = Delays(self.loop)
        self.workers = Workers(self.loop)
        self.faults = plan.faults
        self.draw = random.Random(f"{plan.faults.seed} {number}")
        self._agents = plan.field.agents_of(number)
        self._churn = Churn(run, plan, number, self, self.loop.call_later)
        self.handicaps = self._churn.handicaps
        self.overhear, self.count = self._churn.overhear, self._churn.count
        self._run = run
        self._number = number
        self._wrap = wrap
        self._prover = prove if plan.record_transcripts else prove_openly
        # The points are the same. In constant time, sixty homes' evidence would hold this loop for 10 s.
        patch("hushgrid.protocol.device.masking.commit", commit_sealed).start()
        self._make_proof_tables = cache(make_proof_tables)
        self._disk = SharedDisk(run.disk(f"host-{number}") / JOURNALS_FILE, self.loop, self.workers.resume)
        self._feed = SharedFeed(run.feed(number), plan.intervals)
        self._directory = Watch(run.setup / DIRECTORY_FILE)
        self._enrolments = Watch(run.enrolments)
        self._up: dict[int, tuple[Home, contextvars.Context]] = {}
        self._down: dict[int, tuple[Home, socket.socket | None]] = {}
        self._to_start = deque[int]()
        self._enrolled = 0
        """The agents from this number on have yet to be."""
        self._start_the_newly_enrolled()
        self._started = False
        """Every home has, at least once."""
        self._uncollected = 0
        self._turned_at = time.monotonic()
        self._failed = False

    def play(self) -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            self.loop.add_signal_handler(number, self.loop.stop)
        self.loop.set_exception_handler(self._callback_failed)
        self.loop.call_soon(self._turn)
        self.loop.run_forever()
        self._churn.report_counts()
        if self._failed:
            raise SystemExit(1)

    def close(self) -> None:
        self._disk.close()

    # The homes' side.

    def fail(self) -> None:
        self._failed = True
        self.loop.stop()

    def _callback_failed(self, loop: asyncio.AbstractEventLoop, details: dict[str, Any]) -> None:
        loop.default_exception_handler(details)
        if "handle" in details:
            self.fail()

    # Starting.

    def _turn(self) -> None:
        self.loop.call_later(_TURN_S, self._turn)
        before, self._turned_at = self._turned_at, time.monotonic()
        if (gap_s := self._turned_at - before) > _FAR_BEHIND_S:
            log.warning("the emulator is behind", extra={"fields": {"by_s": round(gap_s, 1)}})
        if not (self._started and self.workers.is_busy):  # a real home's restart takes no other's time
            self._collect_the_crashed()
            self._start_some(_STARTS_A_TURN if gap_s < _BEHIND_S else 1)
        self._follow_directory()
        if self._down and not self._up and not self._to_start:
            self._churn.end_the_clearing()  # no home is left to hear the record

    def _start_some(self, most: int) -> None:
        for _ in range(min(most, len(self._to_start))):
            number = self._to_start.popleft()
            if number in self._down:
                crashed, left_open = self._down[number]
                if crashed.working:
                    self._to_start.append(number)
                    continue
                del self._down[number]
                self._uncollected += 1
                if left_open:
                    left_open.close()
            context = contextvars.Context()
            self._up[number] = context.run(self._start, number), context
            if not self._to_start and not self._started:
                self._started = True
                note_start(self._run.starts(self._number), self._run.disk(f"host-{self._number}"))
                gc.freeze()

    def _collect_the_crashed(self) -> None:
        """A home is full of cycles, and too old for the collector to come to it unasked."""
        if self._uncollected > _MOST_UNCOLLECTED * len(self._agents) and not self._to_start:
            self._uncollected = 0
            gc.unfreeze()
            gc.collect()
            gc.freeze()

    def _start(self, number: int) -> Home:
        name = peer_name(Peer("host", number))
        NODE.set(name)
        config = load_config(self._run.config(name), HostConfig)
        journal = (SlowJournal if number in self.handicaps.slow_disk else HomeJournal)(self._disk, number)

        def build(world: World, membership: Membership) -> Node:
            self._make_proof_tables(membership.fleet.limits)
            return self._wrap(
                name,
                world,
                lambda seen: Host(
                    seen,
                    number,
                    membership,
                    config.timetable,
                    journal,
                    self._feed,
                    prover=self._prover,
                    traits=traits_of_host(number),
                ),
            )

        home = Home(self, config, journal)
        home.start(build)
        return home

    def _follow_directory(self) -> None:
        if self._directory.changed():
            for home, context in self._up.values():
                context.run(home.refresh)
        if self._enrolments.changed():
            self._start_the_newly_enrolled()

    def _start_the_newly_enrolled(self) -> None:
        enrolled = max((line["agents"] for line in read_lines(self._run.enrolments)), default=MAX_AGENTS)
        self._to_start.extend(agent for agent in self._agents if self._enrolled <= agent < enrolled)
        self._enrolled = enrolled

    # The churn's side.

    def crash(self, home: int, *, reset: bool) -> None:
        if home in self._up:
            crashed, _ = self._up.pop(home)
            self._down[home] = crashed, crashed.crash(reset=reset)

    def restart_the_crashed(self) -> None:
        self._to_start.extend(self._down.keys() - set(self._to_start))
