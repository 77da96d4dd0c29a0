"""`Equipment` for an aggregator's gateway: it leaves its bids in a folder, and finds setpoints there.

The gateway replaces `bids.csv` or `bids.parquet` whole, by renaming. The file is read at gate closure. A
bad row is passed on as an unsound one, so that the host leaves out just that agent. So is a row that is
missing. If the file can't be used at all, every agent gets an unsound row. In each case `problems.txt` says
what to fix. It can quote the file, so what it says is kept out of the log.

A `check` column shows whose rows are whole, as page checksums do for Parquet. A file with neither is refused,
unless the config says `unchecked`. Any sign that a row may be lost then spoils the whole file, since nothing
says whose it was.

A refused row keeps its power wherever that can be trusted, since a held setpoint is cut to it.
"""

import contextlib
import logging
import time
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path

import numpy as np

from hushgrid.market.bids import MAX_ROWS, Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_AGENT_KW, Flags, Index, Ints, among
from hushgrid.services.host.bid_check import CHECK
from hushgrid.services.host.bid_table import NO_NUMBER, BidTable, read_table
from hushgrid.services.host.setpoints_file import SetpointsFile
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

BID_FILES = ("bids.csv", "bids.parquet")
PROBLEMS_FILE = "problems.txt"

_STANDS_H = 26
"""How long bids that name no interval stand. A gateway that writes daily has time for a change of clocks."""
_MAX_PROBLEMS = 100
_ALL_OUT = "so all agents are left out"
_FAULTY_MEMORY = f"two readings of the same bids differ, {_ALL_OUT}. Test this machine's memory"
_NO_ROWS = "it has no rows; to bid nothing, give it one of 0 kW"
_MISMATCH = (
    f"its rows do not match their {CHECK}, so one is damaged or missing, or they were not sealed again"
)
_HOW_TO_CHECK = {
    ".csv": f"it has no {CHECK} column. Add one with `hushgrid bids seal`",
    ".parquet": "its pages have no checksums. Write it with them, as by pyarrow's `write_page_checksum`",
}

log = logging.getLogger(__name__)


class FileGateway:
    def __init__(
        self,
        folder: Path,
        timetable: Timetable | None = None,
        objections: Callable[[int, Bids], Iterable[str]] = lambda *_: (),
        *,
        unchecked: bool = False,
    ) -> None:
        """`objections` says what the host will make of sound bids that pass a rating or an envelope."""
        try:
            folder.mkdir(mode=0o770, parents=True, exist_ok=True)
        except OSError as error:
            raise BadInput(f"{folder}: can't use it as the folder for bids: {error.strerror}") from error
        self._folder = folder
        self._objections = objections
        self._takes_unchecked = unchecked
        self._setpoints = SetpointsFile(folder, timetable or Timetable())

    def bids(self, interval: int, agents: Index) -> Bids:
        try:
            path = self._bid_file()
            table = read_table(path, interval)
        except BadInput as error:
            self._report(interval, [str(error)])
            return Bids.missing(agents)
        if not (table.has_checks or self._takes_unchecked):
            problem = (
                f"{path}: damage to it would not show, {_ALL_OUT}: {_HOW_TO_CHECK[path.suffix]}, "
                "or accept that risk with `unchecked = true` in the host's config"
            )
            log.error("%s", problem)
            self._report(interval, [problem])
            return Bids.missing(agents)
        if table.intervals is None and not self._takes_unchecked:
            self._report(interval, [f"{path}: column interval is missing, {_ALL_OUT}"])
            return Bids.missing(agents)
        found, is_read = _nearest_interval(table, interval)
        rows, bids = np.flatnonzero(is_read), table.bids.select(is_read)
        faults = _faults(table, rows)
        ours, missing = np.isin(bids.agent, agents), agents[~among(agents, bids.agent)]
        by_row = left_out(table, rows, bids, ours, faults) + _ignored(table, rows, bids, ours)
        problems = [f"{path} {table.say(row, what)}" for row, what in sorted(by_row)]
        if found != interval or not len(rows):
            problems, refused = [f"{path}: it has no rows for interval {interval}", *problems], agents
        elif why := _why_unusable(table, rows):
            problems, refused = [f"{path}{why}", *problems], agents
        else:
            refused = missing
            problems += [
                f"{path}: agent {agent} is left out: {_NO_ROWS}" for agent in missing[:_MAX_PROBLEMS]
            ]
        bids.price_lo[np.any(list(faults.values()), axis=0)] = np.nan
        if _MISMATCH in faults:
            damaged = np.isin(bids.agent, bids.agent[faults[_MISMATCH]])
            bids.p_max_kw[damaged] = bids.p_min_kw[damaged] = np.nan
        bids = bids.select(ours).refusing(refused)
        if not _are_as_written(bids, table, interval):
            log.error(_FAULTY_MEMORY)
            self._report(interval, [f"{path}: {_FAULTY_MEMORY}"])
            return Bids.missing(agents)
        bids = bids.joined(Bids.missing(missing))
        problems += [f"{path}: {objection}" for objection in self._objections(interval, bids)]
        self._report(interval, problems[:_MAX_PROBLEMS])
        return bids

    def act(self, setpoints: Setpoints) -> None:
        self._setpoints.write(setpoints)

    def told(self) -> Setpoints | None:
        return self._setpoints.read()

    def _bid_file(self) -> Path:
        found = [self._folder / name for name in BID_FILES if (self._folder / name).exists()]
        if len(found) != 1:
            raise BadInput(f"{self._folder}: it must hold either {' or '.join(BID_FILES)}")
        return found[0]

    def _report(self, interval: int, problems: list[str]) -> None:
        path = self._folder / PROBLEMS_FILE
        with contextlib.suppress(OSError):
            if problems:
                log.warning("bad bids", extra={"fields": {"interval": interval, "see": path}})
                replace_file(path, "".join(f"{line}\n" for line in problems).encode(), durable=False)
            else:
                path.unlink(missing_ok=True)


def _why_unusable(table: BidTable, rows: Ints) -> str | None:
    """Returns why no bid of this file can be trusted, to follow its name, or None."""
    if table.matches_check is not None:
        return None
    age_h = (time.time() - table.written.st_mtime) / 3600
    if table.intervals is None and age_h > _STANDS_H:
        return (
            f": it was written {age_h:,.0f} hours ago, {_ALL_OUT}. Bids that name no interval stand for "
            f"{_STANDS_H} hours: see whether the gateway has stopped, or its clock is wrong"
        )
    return why_rows_may_be_lost(table, rows)


def _nearest_interval(table: BidTable, interval: int) -> tuple[int, Flags]:
    """Returns this interval if it has rows, or else the next that has, or the last, and which may be its.

    Another interval's rows only tell the limits.
    """
    if table.intervals is None:
        return interval, np.ones(len(table.bids.agent), np.bool_)
    intervals = table.intervals.copy()
    intervals[list(table.broken)] = NO_NUMBER
    later = intervals[intervals >= interval]
    found = int(later.min() if len(later) else intervals.max(initial=NO_NUMBER))
    if table.matches_check is not None:  # a check shows if a broken row was this interval's after all
        intervals = table.intervals
    return found, np.isin(intervals, (found, NO_NUMBER))


def _are_as_written(bids: Bids, table: BidTable, interval: int) -> bool:
    """Says whether the bids that take part come out the same again. A check covers only their text."""
    every_bid, intervals = table.parse_again()
    again = every_bid.select(_nearest_interval(replace(table, intervals=intervals), interval)[1])
    sound = np.setdiff1d(bids.agent, bids.unsound_agents())
    return bids.of(sound).checksum() == again.of(sound).checksum()


def _faults(table: BidTable, rows: Ints) -> dict[str, Flags]:
    faults = table.faults(rows)
    if table.matches_check is not None:
        faults[_MISMATCH] = ~table.matches_check[rows]
    return faults


def why_rows_may_be_lost(table: BidTable, rows: Ints) -> str | None:
    """Returns a sign that some agent's row is lost, to follow the file's name, or None."""
    if table.is_cut_short:
        return f": it does not end in a line break, and may have been cut short, {_ALL_OUT}"
    if table.swallowing:
        return " " + table.say(table.swallowing[0], f"it may have swallowed another row, {_ALL_OUT}")
    for row in rows[table.bids.agent[rows] == NO_NUMBER].tolist():
        return " " + table.say(row, f"{_no_agent(table, row)}. It may be anyone's, {_ALL_OUT}")
    return None


def _no_agent(table: BidTable, row: int) -> str:
    cell = f" {table.csv.cells['agent'][row][:40]!r}," if table.csv else ""
    return f"agent is{cell} not a whole number from 0 up"


def left_out(
    table: BidTable, rows: Ints, bids: Bids, ours: Flags, faults: dict[str, Flags]
) -> list[tuple[int, str]]:
    """Returns the rows of the table for which an agent is left out, and why."""
    explained = bids.agent[np.any(list(faults.values()), axis=0)]
    too_large = np.isin(bids.agent, np.setdiff1d(bids.unsound_agents(), explained))
    found = [(at, table.explain(rows[at], what)) for what, bad in faults.items() for at in _first(bad & ours)]
    for at in _first(too_large & ours):
        found.append((at, f"its rows add up to over {MAX_AGENT_KW:g} kW"))
    for agent in np.intersect1d(bids.agents_with_too_many_rows(), bids.agent[ours])[:_MAX_PROBLEMS]:
        found.append((int(np.argmax(bids.agent == agent)), f"it has over {MAX_ROWS:,} rows; merge some"))
    return [(int(rows[at]), f"agent {bids.agent[at]} is left out: {what}") for at, what in found]


def _ignored(table: BidTable, rows: Ints, bids: Bids, ours: Flags) -> list[tuple[int, str]]:
    is_stray = bids.agent == NO_NUMBER
    found = [
        (at, f"agent {bids.agent[at]} is ignored: it is not on this host") for at in _first(~ours & ~is_stray)
    ]
    if table.matches_check is not None:
        found += [(at, f"it is ignored: {_no_agent(table, rows[at])}") for at in _first(is_stray)]
    return [(int(rows[at]), what) for at, what in found]


def _first(flags: Flags) -> list[int]:
    return list(np.flatnonzero(flags)[:_MAX_PROBLEMS].tolist())
