"""One process of the swarm: it starts its homes, hands them their events, and crashes them."""

import gc
import random
import signal
import time
from collections import deque

import msgspec
import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.cluster.feed import SharedFeed
from hushgrid_testbed.cluster.roster import Roster
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import note_start
from hushgrid_testbed.field.churn import Churn
from hushgrid_testbed.field.faults import line_of
from hushgrid_testbed.field.frame_faults import FrameFaults
from hushgrid_testbed.field.slow_disk import FSYNC_S

from .box import USUAL_SAVE_S, Box, Timers
from .broker import PING_AFTER_S, Broker
from .cell import Cell
from .compiled import native
from .contacts import Contacts
from .handshakes import Handshakes
from .home import Home, Lasting
from .journal import Journal

_TURN_S = 0.02
_LOOK_EVERY_S = 1.0
_MOST_STARTING = 40


class Swarm:
    def __init__(self, run: RunFolder, number: int) -> None:
        plan, roster = run.read_plan(), msgspec.msgpack.decode(run.roster(number).read_bytes(), type=Roster)
        assert plan.field and plan.deadline_s
        self._run, self._number, self._timers = run, number, Timers()
        feed, faults = SharedFeed(run.feed(number), plan.intervals), plan.faults
        cells = [Cell(each, roster.authority, feed) for each in roster.cells]
        self.churn = Churn(run, plan, number, self, self._timers.call_later)
        self.frame_faults = FrameFaults(faults, random.random, self._timers.call_later, _pass_on)
        self.handshakes = Handshakes(
            roster.authority, np.isin(plan.field.emulator, plan.field.swarm).tobytes()
        )
        self.journal = Journal(FileJournal(run.journal(number), None), cells)
        self.fresh_for_s = Timetable(plan.period_s, deadline_s=plan.deadline_s).fresh_for_s
        self.has_a_period = plan.period_s is not None
        native.start(sum(len(cell.homes) for cell in cells), roster.broker_authority)
        self._lasting: list[Lasting] = []
        """By seat, as the homes are."""
        handicaps = self.churn.handicaps
        for cell, keys in ((each, keys) for each in cells for keys in each.homes):
            line = line_of(keys.number, faults, handicaps)
            native.lay_line(len(self._lasting), keys.number, line.up_s, line.jitter_s, line.up_bits_s)
            save_s = FSYNC_S if keys.number in handicaps.slow_disk else USUAL_SAVE_S
            stall_s = faults.slow_delay_ms / 1000 * (keys.number in handicaps.stalling)
            self._lasting.append(
                Lasting(cell, keys, Broker(cell, keys), save_s, line.down_s, stall_s, self.journal.head)
            )
        self._seats = {each.keys.number: seat for seat, each in enumerate(self._lasting)}
        self._up: dict[int, Home] = {}
        self._down: list[int] = []
        self._to_start = deque(self._seats.values())
        self._starting: list[Home] = []
        self._is_stopping = False

    def play(self) -> None:
        """Runs until SIGTERM or SIGINT."""
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, self._stop)
        gc.collect()
        gc.disable()  # a collection would stall every home, and they leave no cycles
        note_start(self._run.starts(self._number), self._run.disk(f"host-{self._number}"))
        self._turn()
        self._look()
        while not self._is_stopping:
            for seat, kind, peer, data in native.poll(self._timers.run_some()):
                if home := self._up.get(seat):
                    home.take_event(kind, peer, data)
        self.churn.report_counts()
        self.journal.close()

    def crash(self, home: int, *, reset: bool) -> None:
        if (seat := self._seats[home]) in self._up:
            self._up.pop(seat).crash(reset=reset)
            self._down.append(seat)

    def restart_the_crashed(self) -> None:
        self._to_start.extend(self._down)
        self._down.clear()

    def _stop(self, *_: object) -> None:
        self._is_stopping = True

    def _turn(self) -> None:
        """Starts a few homes, or their handshakes would all time out."""
        self._timers.call_later(_TURN_S, self._turn)
        self._starting = [home for home in self._starting if home.is_starting]
        while self._to_start and len(self._starting) < _MOST_STARTING:
            lasting = self._lasting[seat := self._to_start.popleft()]
            self._up[seat] = home = Home(self, Box(self._timers, seat, lasting.save_s), lasting)
            self._starting.append(home)
        if not self._up:
            self.churn.end_the_clearing()  # no home is left to hear the record

    def _look(self) -> None:
        self._timers.call_later(_LOOK_EVERY_S, self._look)
        now = time.monotonic()
        for seat, heard_at in native.quiet_since(now - PING_AFTER_S):
            if seat in self._up:
                self._lasting[seat].broker.mind_the_quiet(heard_at, now)
        self.journal.save()


def _pass_on(way: tuple[Contacts, int], frame: bytes) -> None:
    way[0].send(way[1], frame)
