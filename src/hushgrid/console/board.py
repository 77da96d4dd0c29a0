"""All that the console knows, kept current by three threads, so that a request only reads memory.

One follows the ledger, one scrubs it, and one follows the coordinator's report, because each can stall alone.
Each replaces its attributes whole, so readers need no lock.
"""

import logging
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hushgrid.console.damage import Damage
from hushgrid.console.diagnosis import Report, diagnose
from hushgrid.console.records import RECENT_RECORDS, Records
from hushgrid.console.views import ClusterHealth
from hushgrid.ledger.location import open_reader
from hushgrid.services.coordinator.config import HEALTH_FILE, CoordinatorConfig

POLL_S = 0.5

_log = logging.getLogger(__name__)


class Board:
    def __init__(self, config: CoordinatorConfig) -> None:
        self.reader = open_reader(config.ledger)
        self.timetable = config.timetable
        self.records = Records(self.reader)
        self.damage = Damage(self.reader)
        self.clearing_s: dict[int, float] = {}
        """For the recent intervals that this coordinator led."""
        self._report_file = config.data_dir / HEALTH_FILE
        self._report: Report | None = None
        self._started_at = time.time()
        self.health = self._diagnose(self._started_at)

    def start(self) -> None:
        for poll in (self.records.poll, self.damage.poll, self._poll_and_log):
            threading.Thread(target=_repeat, args=(poll,), daemon=True).start()

    def poll_health(self) -> None:
        now = time.time()  # taken first: a console that is starved of CPU must not blame the coordinator
        with suppress(OSError, msgspec.DecodeError):  # the last report stands, and its age tells the story
            self._report = msgspec.json.decode(self._report_file.read_bytes(), type=Report)
        if self._report is not None:
            merged = self.clearing_s | self._report.health.clearing_s
            clearing_s = dict(sorted(merged.items())[-RECENT_RECORDS:])
            if clearing_s != self.clearing_s:
                self.clearing_s = clearing_s
        self.health = self._diagnose(now)

    def _diagnose(self, now: float) -> ClusterHealth:
        return diagnose(self.records.recent, self.damage, self._report, self.timetable, now, self._started_at)

    def _poll_and_log(self) -> None:
        before = {problem.code for problem in self.health.problems}
        self.poll_health()
        for problem in self.health.problems:
            if problem.code not in before and problem.severity == "critical":
                _log.warning(problem.message, extra={"fields": {"problem": problem.code}})


def _repeat(poll: Callable[[], None]) -> None:
    while True:
        poll()
        time.sleep(POLL_S)
