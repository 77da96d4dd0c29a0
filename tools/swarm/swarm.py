"""One process of the swarm: it starts its homes, hands them their events, and crashes them."""

import gc
import signal
import time
from collections import deque
from functools import cache, lru_cache

import msgspec
import numpy as np
from cryptography import x509

from hushgrid.fleet.directory import Directory, open_directory
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.identity import public_key
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.journal import FileJournal
from hushgrid.system.files import Watch
from hushgrid_testbed.cluster.feed import SharedFeed
from hushgrid_testbed.cluster.provision import cell_file
from hushgrid_testbed.cluster.roster import Enrolled, Roster
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import note_start
from hushgrid_testbed.field.churn import Churn
from hushgrid_testbed.field.faults import line_of
from hushgrid_testbed.field.slow_disk import FSYNC_S

from .box import Box, Timers
from .broker import PING_AFTER_S, Broker
from .cell import Cell
from .compiled import native
from .handshakes import Handshakes
from .home import Home, Lasting
from .journal import Journal
from .keys import packed_keys
from .load import Load
from .views import ExcerptView, Handicaps, Rules

_USUAL_SAVE_S = 0.005
_TURN_S = 0.02
_LOOK_EVERY_S = 0.25
_MOST_STARTING = 40
_NO_DIRECTORY = Bundle().encode()


class Swarm:
    def __init__(self, run: RunFolder, number: int) -> None:
        plan, roster = run.read_plan(), msgspec.msgpack.decode(run.roster(number).read_bytes(), type=Roster)
        assert plan.field and plan.deadline_s
        homes = [home.number for cell in roster.cells for home in cell.homes]
        self.feed: Equipment = SharedFeed(run.feed(number), plan.intervals)
        self.journal = Journal(FileJournal(run.journal(number), None), homes)
        self.fresh_for_s = Timetable(plan.period_s, deadline_s=plan.deadline_s).fresh_for_s
        is_of_the_swarm = np.isin(plan.field.emulator, plan.field.swarm)
        self.handshakes = Handshakes(roster.authority, is_of_the_swarm.tobytes())
        self._run, self._number, self._timers, self._faults = run, number, Timers(), plan.faults
        self._authority = public_key(x509.load_der_x509_certificate(roster.authority))
        self._churn = Churn(run, plan, number, self, self._timers.call_later)
        self._load = Load(run.load(number))
        self._rules = Rules(plan, self.journal.next_interval, self._hear)
        self._seats = {home: seat for seat, home in enumerate(homes)}
        self._cells: dict[tuple[int, int], Cell] = {}
        """By number and version."""
        self._has_garbage = False
        self.cell_after = lru_cache(maxsize=32)(self._cell_after)
        self._lasting: list[Lasting] = []
        """By seat, as the homes are."""
        native.start(len(homes), self._rules)
        for each in roster.cells:
            cell = self._cell_of(open_directory(each.directory, self._authority))
            for enrolled in each.homes:
                self._install(cell, enrolled)
        self._up: dict[int, Home] = {}
        self._down: list[int] = []
        self._to_start = deque[int]()
        self._starting: list[Home] = []
        self._announced = -1
        self._is_stopping = False
        self._unlisted = [*self._seats.values()]
        self._enrolments = Watch(run.enrolments)
        self._start_the_listed()

    def play(self) -> None:
        """Runs until SIGTERM or SIGINT."""
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, self._stop)
        gc.collect()
        gc.freeze()
        gc.disable()  # a collection would stall every home, and they leave no cycles
        note_start(self._run.starts(self._number), self._run.disk(f"host-{self._number}"))
        self._look()
        while not self._is_stopping:
            native.play(self._timers.run_some())
        self._count_what_was_sent()
        self._churn.report_counts()
        self._load.note()
        self.journal.close(self._newest_cells())

    # The homes' side.

    def cell_at(self, number: int, version: int) -> Cell | None:
        return self._cells.get((number, version))

    def hear_preparation(self, interval: int) -> None:
        self._load.enter("before", interval)

    def hear_announcement(self, announce: m.Announce) -> None:
        if announce.interval > self._announced:
            self._announced = announce.interval
            self._load.enter("passes", announce.interval)
            self._count_what_was_sent()
            self._churn.hear_announcement(announce)

    def hear_record(self, record: Record) -> None:
        self._load.enter("record", record.interval)
        self._churn.hear_record(record)

    def _cell_after(self, cell: Cell, signed: bytes) -> Cell:
        if signed == _NO_DIRECTORY:
            return cell
        directory = open_directory(signed, self._authority, held=cell.directory)
        return self._cell_of(directory) if directory.fleet.version > cell.fleet.version else cell

    def switch_off(self, seat: int) -> None:
        """The home has left the market."""
        self._up.pop(seat).box.crash(reset=True)
        self.journal.is_enrolled[seat] = False

    # The churn's side.

    def crash(self, home: int, *, reset: bool) -> None:
        if (seat := self._seats[home]) in self._up:
            self._up.pop(seat).box.crash(reset=reset)
            self._down.append(seat)

    def restart_the_crashed(self) -> None:
        self._start(self._down)
        self._down.clear()

    # Its own work.

    def _cell_of(self, directory: Directory) -> Cell:
        """It keeps the two newest versions of each. The rest are full of cycles, and so are collected."""
        key = number, _ = directory.fleet.cell_number, directory.fleet.version
        if key not in self._cells:
            for older in sorted(each for each in self._cells if each[0] == number)[:-1]:
                self._cells.pop(older).retire()
                self._has_garbage = True
            self.cell_after.cache_clear()
            self._cells[key] = Cell(directory, self)
        return self._cells[key]

    def _newest_cells(self) -> list[Cell]:
        return [*{number: self._cells[number, version] for number, version in sorted(self._cells)}.values()]

    def _install(self, cell: Cell, enrolled: Enrolled) -> None:
        seat, number, handicaps = len(self._lasting), enrolled.number, self._churn.handicaps
        line = line_of(number, self._faults, handicaps)
        save_s = FSYNC_S if number in handicaps.slow_disk else _USUAL_SAVE_S
        stall_s = self._faults.slow_delay_ms / 1000 * (number in handicaps.stalling)
        own = Handicaps(number, line.up_s, line.jitter_s, line.up_bits_s, line.down_s, save_s, stall_s)
        head = self.journal.head
        view = head and native.view_excerpt(ExcerptView(head, self.fresh_for_s, self.journal.acts_on(head)))
        native.install(seat, own, enrolled.certificate, view)
        self._lasting.append(Lasting(cell, enrolled, Broker(cell, enrolled)))

    def _hear(self, seat: int, kind: int, peer: int, data: bytes) -> None:
        self._up[seat].hear(kind, peer, data)

    def _stop(self, *_: object) -> None:
        self._is_stopping = True

    def _count_what_was_sent(self) -> None:
        rules = self._rules
        self._churn.count_all(self.journal.homes, rules.bytes_sent, rules.frames_sent)
        rules.bytes_sent[:] = rules.frames_sent[:] = 0

    def _give_the_unlisted_their_directories(self) -> None:
        read = cache(lambda number: (self._run.setup / cell_file(number)).read_bytes())
        for lasting in (self._lasting[seat] for seat in self._unlisted):
            lasting.cell = lasting.broker.cell = self.cell_after(
                lasting.cell, read(lasting.cell.fleet.cell_number)
            )

    def _start_the_listed(self) -> None:
        by_listing: tuple[list[int], list[int]] = [], []
        for seat in self._unlisted:
            lasting = self._lasting[seat]
            by_listing[bool(lasting.cell.fleet.size_of(lasting.enrolled.number))].append(seat)
        self._unlisted, listed = by_listing
        for seat in listed:
            lasting = self._lasting[seat]
            native.give_keys(seat, packed_keys(lasting.enrolled, lasting.cell.directory))
            native.adopt(seat, lasting.cell.handle)
        self.journal.is_enrolled[listed] = True
        back_at, now = self._run.read_comebacks(self._number), time.time()
        down_s = {seat: back_at.get(self._lasting[seat].enrolled.number, now) - now for seat in listed}
        self._start([seat for seat in listed if down_s[seat] <= 0])
        for seat in (seat for seat in listed if down_s[seat] > 0):
            self._timers.call_later(down_s[seat], self._start, [seat])

    def _start(self, seats: list[int]) -> None:
        if seats and not self._to_start:
            self._timers.call_later(_TURN_S, self._start_some)
        self._to_start.extend(seats)

    def _start_some(self) -> None:
        """Only a few start at a time, or their handshakes would all time out."""
        self._starting = [home for home in self._starting if home.is_starting]
        while self._to_start and len(self._starting) < _MOST_STARTING:
            seat = self._to_start.popleft()
            self._up[seat] = home = Home(self, Box(self._timers, seat), self._lasting[seat])
            self._starting.append(home)
        if self._to_start:
            self._timers.call_later(_TURN_S, self._start_some)

    def _look(self) -> None:
        self._timers.call_later(_LOOK_EVERY_S, self._look)
        now = time.monotonic()
        for seat, heard_at in native.quiet_since(now - PING_AFTER_S):
            self._lasting[seat].broker.mind_the_quiet(heard_at, now)
        if self._unlisted and self._enrolments.changed():
            self._give_the_unlisted_their_directories()
            self._start_the_listed()
        if not self._up:
            self._churn.end_the_clearing()  # no home is left to hear the record
        if self._has_garbage and self._load.phase != "passes":
            self._has_garbage = False
            gc.collect()
        self.journal.save(self._newest_cells())
