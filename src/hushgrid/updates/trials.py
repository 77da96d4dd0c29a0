"""Decides which installation a box runs.

The box always starts on its *settled* one. Any other runs *on trial*, and becomes the settled one by taking
part in the market. So whatever a new release does, a restart undoes it.
"""

from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from hushgrid.services.host.reports import Report
from hushgrid.updates.installations import ORIGINAL

TRIAL_INTERVALS = 12
"""In which a release must take part, to become the settled one."""
MOST_MISSED = 3
"""Intervals in a row. The market's being stale is no excuse, since the release may be the cause."""
RESTART_PERIODS = 0.2
"""How long a host may take to stop, start and connect."""
MOST_TRIES = 3
PERIODS_BETWEEN_TRIES = 288
"""A trial may have failed only because the line was down. So it is tried again, daily at the usual period."""


class Wanted(msgspec.Struct, frozen=True):
    installation: str
    plan: int
    """The number of the plan that names it."""


class Trial(msgspec.Struct, frozen=True):
    of: Wanted
    tries: int
    failure: str | None = None
    """None while it runs, or if a restart of the box cut it short."""


class Saved(msgspec.Struct, frozen=True):
    """All that outlasts a restart. It is on disk before the box acts on it."""

    settled: str = ORIGINAL
    trial: Trial | None = None


class Run(NamedTuple):
    """How an installation has done since the box turned to it. Times are monotonic, and in periods."""

    installation: str
    began_at: float
    took_part_at: float
    interval: int | None = None
    """Of the newest record."""
    took_part: int = 0
    left_out: int = 0
    """Of fresh records in a row."""

    @classmethod
    def begun(cls, installation: str, now: float) -> Self:
        return cls(installation, now, now)

    def hearing(self, report: Report, now: float) -> Self:
        heard = self._replace(interval=report.interval)
        if report.took_part:
            return heard._replace(took_part_at=now, took_part=self.took_part + 1, left_out=0)
        return heard._replace(left_out=self.left_out + report.is_fresh)


class Moment(NamedTuple):
    now: float
    """Monotonic, in periods."""
    gates: float
    """Periods since the first gate, by the market's clock as the host last told it."""
    exit_code: int | None
    """None while the host runs."""


def decide(saved: Saved, run: Run, wanted: Wanted | None, moment: Moment) -> tuple[Saved, str]:
    """Returns what to save, and then which installation to run."""
    if saved.trial and run.installation != saved.settled:
        if failure := _failure(run, moment):
            return replace(saved, trial=replace(saved.trial, failure=failure)), saved.settled
        if run.took_part >= TRIAL_INTERVALS:
            return Saved(run.installation), run.installation
    if wanted is None or wanted.installation == run.installation or not _costs_no_interval(run, moment):
        return saved, run.installation
    if wanted.installation == saved.settled:
        return Saved(saved.settled), saved.settled
    last = saved.trial if saved.trial and saved.trial.of == wanted else Trial(wanted, 0)
    if not _may_try(last, run, moment):
        return saved, run.installation
    return replace(saved, trial=Trial(wanted, last.tries + 1)), wanted.installation


def _failure(run: Run, moment: Moment) -> str | None:
    if moment.exit_code is not None:
        return f"it stopped, with exit code {moment.exit_code}"
    if moment.now - run.took_part_at > MOST_MISSED + RESTART_PERIODS:
        return f"it took part in none of {MOST_MISSED} intervals"
    return None


def _costs_no_interval(run: Run, moment: Moment) -> bool:
    """A restart is free between a record and the next gate, and for a host that takes no part anyway."""
    is_between_gates = run.interval is not None and 0 <= moment.gates - run.interval < 1 - RESTART_PERIODS
    return is_between_gates or moment.exit_code is not None or moment.now - run.took_part_at > MOST_MISSED


def _may_try(last: Trial, run: Run, moment: Moment) -> bool:
    """A failure is not held against a release if the settled one can't take part either.

    While the settled one can't even run, a try costs nothing, so the tries are not counted.
    """
    is_excused = last.failure is None or run.left_out >= MOST_MISSED
    cannot_run = moment.exit_code is not None and moment.now - run.took_part_at > MOST_MISSED
    is_due = cannot_run or moment.now - run.began_at >= PERIODS_BETWEEN_TRIES - 1
    return (is_excused and last.tries < MOST_TRIES) or is_due
