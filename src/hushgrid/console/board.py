"""All that the console knows, kept current by six threads, so that most requests only read memory.

They follow the ledger, what is posted beside it, the auditor and the coordinator's report, scrub the ledger
and store the alarms, because each can stall alone. Each replaces its attributes whole, so readers need no
lock.
"""

import logging
import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hushgrid.console.alarm_history import AlarmHistory
from hushgrid.console.alarms import Alarms, acknowledgements
from hushgrid.console.catching_up import CatchingUp
from hushgrid.console.damage import Damage
from hushgrid.console.diagnosis import diagnose
from hushgrid.console.health_views import ClusterHealth, Standing
from hushgrid.console.layout import Layout, layout_of
from hushgrid.console.metered import MeterBook
from hushgrid.console.orders import Orders
from hushgrid.console.problems.ledger import SHARED_KEY, overdue
from hushgrid.console.problems.market import (
    control_problems,
    nomination_problems,
    price_problems,
    ven_problems,
)
from hushgrid.console.problems.problem import Problem
from hushgrid.console.records import RECENT_RECORDS, Recent, Records
from hushgrid.console.reissue import Reissue, reissue
from hushgrid.console.report import Report, if_live
from hushgrid.console.schedule_changes import ScheduleChanges
from hushgrid.console.standing import slow_for_s, standing_of
from hushgrid.console.times import Times, clearing_times
from hushgrid.console.views import Summary
from hushgrid.fleet.ledger_access import is_shared_key
from hushgrid.ledger.genuine import GenuineReader
from hushgrid.ledger.location import open_reader
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.times import StoredTimes
from hushgrid.market.controls import Posted
from hushgrid.market.event_rules import EventRules
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.protocol.timeouts import POST_STANDS_S
from hushgrid.services.coordinator.config import HEALTH_FILE, CoordinatorConfig
from hushgrid.system.errors import BadInput

POLL_S = 0.5
AWAITS_THE_AUDITOR_S = POST_STANDS_S / 4

_log = logging.getLogger(__name__)


class Board:
    def __init__(self, config: CoordinatorConfig) -> None:
        self._store, signer = open_notices(config.ledger), Signer.from_files(config)
        self.reader = GenuineReader(open_reader(config.ledger), signer.directory, config.data_dir)
        self.posts = Posts(config, self._store, signer)
        self.notices = SignedNotices(self._store, signer)
        self.directory = signer.directory
        self.layout = Layout()
        self.timetable = config.timetable
        self.grid = config.grid_under(signer.directory().charter)
        self.names: dict[str, str] = {}
        self.posted = Posted()
        self._reading_posts = threading.Lock()
        self._read_posts, self._posts_read_at = Posted(), -math.inf
        """The last read for a request, and when it began by the monotonic clock."""
        self.orders = Orders()
        self.ven_failures: list[str] = []
        """Why the supplier's events have not all been called."""
        self._directory = signer.directory
        self.records = Records(self.reader, self.posts.auditors_time)
        self.meter_book = MeterBook(self.records)
        self._catching_up = CatchingUp(config.timetable)
        self._read_at: float | None = None
        """When its thread began the last look at the ledger that it finished, by the monotonic clock."""
        self.damage = Damage(self.reader)
        self.times = Times(StoredTimes(self._store, signer))
        self.clearing_s: dict[int, float] = {}
        """For the recent intervals."""
        self._report_file = config.data_dir / HEALTH_FILE
        self._report: Report | None = None
        self._shares_a_key = config.ledger.cert_file is not None and is_shared_key(config.ledger.cert_file)
        self._started_at = time.time()
        self.alarms = Alarms(self._started_at)
        self.schedule_changes = ScheduleChanges(self.notices)
        self._history = AlarmHistory(self.alarms, self.notices, config.number)
        self._health = self._diagnose(self._started_at)

    @property
    def health(self) -> ClusterHealth:
        """As last polled. But after a pause a request may come first, and must not take old news for new."""
        health, recent = self._health, self.records.recent
        problems = health.problems
        if all(problem.code != "overdue" for problem in problems):
            problems = overdue(recent, self._report, self.timetable, time.time(), self._started_at) + problems
        current = {"problems": problems, "standing": self._standing(problems, recent)}
        if (head := recent.head) and (health.newest is None or health.newest.interval != head.interval):
            current["newest"] = Summary.of(head, self.clearing_s.get(head.interval))
        is_current = all(getattr(health, name) == value for name, value in current.items())
        return health if is_current else health.model_copy(update=current)

    @property
    def report(self) -> Report | None:
        """Returns the newest, however old."""
        return self._report

    @property
    def live_report(self) -> Report | None:
        return if_live(self._report, time.time())

    def may_be_behind(self, recent: Recent) -> bool:
        live, now = self.live_report, self.records.clock.now()
        unread_s = 0.0 if self._read_at is None else time.monotonic() - self._read_at
        return self._catching_up.may_be_behind(recent, live.health if live else None, now, unread_s)

    def current(self) -> Recent:
        """Returns the records for an answer about the present. Raises `Unavailable` if they may be old."""
        if self.may_be_behind(recent := self.records.recent):
            raise Unavailable(recent.error or "it may lack its newest records, until a leader has checked it")
        return self.records.recent  # a look that has just ended may be what vouched for them

    def read_posts(self) -> Posted:
        """Returns what has been posted at any console before this call, or raises `Unavailable`. It blocks.

        Callers that wait together share one read of the store.
        """
        asked_at = time.monotonic()
        with self._reading_posts:
            if error := self.current().error:
                raise Unavailable(error)
            if self._posts_read_at <= asked_at:
                began_at = time.monotonic()
                self.meet_the_auditor()
                self._read_posts, self._posts_read_at = self.posts.read(), began_at
            self.posted = self._read_posts
            return self._read_posts

    def reissue(self, recent: Recent) -> Reissue | None:
        """What takes the place of a record that is overdue at this moment."""
        live = self.live_report
        return reissue(recent, live.health if live else None, self.timetable, self.records.clock.now())

    @property
    def generators(self) -> list[int]:
        return self._report.generators if self._report else []

    @property
    def event_rules(self) -> EventRules:
        charter = self._directory().charter
        return EventRules(charter.programme, self.timetable, charter.calendar, barred=self.layout.barred)

    def next_gate(self, head: Record | None) -> int:
        """Returns the first interval that a post can still reach. One that is being cleared is too late."""
        present = self.timetable.interval_at(self.records.clock.now())
        return max(head.interval + 1 if head else 0, 0 if present is None else present + 1)

    def start(self) -> None:
        with suppress(BadInput):  # read once here, or every thread would read it at the same time
            self.directory()
        for poll in (
            self._poll_records,
            self.poll_notices,
            self._scrub,
            self._poll_and_log,
            self.keep_alarms,
        ):
            threading.Thread(target=_repeat, args=(poll,), daemon=True).start()
        threading.Thread(target=_repeat, args=(self.poll_auditor, AWAITS_THE_AUDITOR_S), daemon=True).start()

    def close(self) -> None:
        self.reader.close()
        self._store.close()

    def poll_notices(self) -> None:
        with suppress(Unavailable):  # `records` reports that
            self.orders.expect_the_accepted()
            self.posted = posted = self.posts.read()
            if (recent := self.records.recent).error is None:
                self.orders.follow(posted, recent.records)
            self.alarms.shared = acknowledgements(self.notices.notice("acknowledged"))
            self.times.poll(recent.records)
            self.schedule_changes.poll()

    def keep_alarms(self) -> None:
        with suppress(Unavailable, BadInput):  # it tries again
            self._history.keep(time.time())

    def poll_auditor(self) -> None:
        """Learns its time, and which posts it holds."""
        with suppress(BadInput):  # the coordinator reports a directory that it can't use
            self.posts.deposit(AWAITS_THE_AUDITOR_S, with_every_replica=True)

    def meet_the_auditor(self) -> None:
        """A console that has just started may have an old disk and a wrong clock, so it asks first."""
        if self.posts.may_lack_some:
            self.poll_auditor()

    def poll_health(self) -> None:
        now = time.time()  # taken first: a console that is starved of CPU must not blame the coordinator
        with suppress(OSError, msgspec.DecodeError):  # the last report stands, and its age tells the story
            self._report = msgspec.json.decode(self._report_file.read_bytes(), type=Report)
        live = if_live(self._report, now)
        self.records.clock.reported_error_s = live.clock_error_s if live else None
        reported = (
            self._report.health.clearing_s if self._report else {}
        )  # the store may have yet to take these
        merged = self.clearing_s | clearing_times(self.times.recent) | reported
        if (clearing_s := dict(sorted(merged.items())[-RECENT_RECORDS:])) != self.clearing_s:
            self.clearing_s = clearing_s
        with suppress(BadInput):  # the coordinator reports a directory that it can't use
            self.layout = layout_of(self.directory())
        health = self._diagnose(now)
        self.alarms.ahead_s = time.time() - self.records.clock.now()
        self._health = health.model_copy(update={"problems": self.alarms.follow(health.problems, now)})

    def _diagnose(self, now: float) -> ClusterHealth:
        recent, report = self.records.recent, self._report
        health = diagnose(
            recent, self.damage, report, self.timetable, self.layout, self.names, now, self._started_at
        )
        if newest := health.newest:
            newest = newest.model_copy(update={"clearing_s": self.clearing_s.get(newest.interval)})
            health = health.model_copy(update={"newest": newest})
        health.problems.extend(control_problems(recent.head, self.posted, self.orders.lost))
        health.problems.extend(ven_problems(self.ven_failures))
        if self._shares_a_key:
            health.problems.append(SHARED_KEY)
        if self.grid and not self.grid.island:
            health.problems.extend(price_problems(recent.records, self.posted, self.grid.wholesale_price))
            health.problems.extend(nomination_problems(recent.head, self.posted))
        health.problems.sort(key=lambda problem: problem.severity != "critical")
        standing = self._standing(health.problems, recent)
        timed = self.times.newest()
        more = {"standing": standing, "timed_interval": timed and timed.interval, "zone": self.layout.zone}
        return health.model_copy(update=more)

    def _standing(self, problems: list[Problem], recent: Recent) -> Standing:
        reissued, live = self.reissue(recent), self.live_report
        if self.may_be_behind(recent) and (reissued or (live and live.health.leading)):
            return Standing(state="doubtful", interval=recent.head.interval if recent.head else None)
        is_slow = slow_for_s(recent, self.timetable, self.records.clock.now()) is not None
        return standing_of(recent.head, reissued, problems, is_slow)

    def _poll_records(self) -> None:
        began_at = time.monotonic()  # a look that a pause cuts in two shows the ledger from before it
        self.records.poll()
        self._read_at = began_at

    def _scrub(self) -> None:
        """Old records wait until the newest have been read, or found unreadable."""
        if self.records.recent.error != Recent().error:
            self.damage.poll()

    def _poll_and_log(self) -> None:
        before = {problem.code for problem in self._health.problems}
        self.poll_health()
        for problem in self._health.problems:
            if problem.code not in before and problem.severity == "critical":
                fields = {"problem": problem.code, "action": problem.action}
                _log.warning(problem.message, extra={"fields": fields})


def _repeat(poll: Callable[[], None], gap_s: float = POLL_S) -> None:
    while True:
        poll()
        time.sleep(gap_s)
