"""`Equipment` for an aggregator's gateway: it leaves its bids in a folder, and finds setpoints there.

The gateway replaces `bids.csv` or `bids.parquet` whole, by renaming. The file is read at gate closure. A
bad row is passed on as an unsound one, so that the host leaves out just that agent. So is a row that is
missing. If the file can't be used at all, every agent gets an unsound row. In each case `problems.txt` says
what to fix. It can quote the file, so what it says is kept out of the log.

A `check` column shows whose rows are whole. Without it, any sign that a row may be lost spoils the whole
file, since nothing says whose it was.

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
from hushgrid.services.host.bid_table import END, NO_NUMBER, BidTable, read_table
from hushgrid.services.host.last_rows import LastRows
from hushgrid.services.host.setpoints_file import SetpointsFile
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

BID_FILES = ("bids.csv", "bids.parquet")
PROBLEMS_FILE = "problems.txt"
LAST_ROWS_FILE = ".last-rows"

_STANDS_H = 26
"""How long bids that name no interval stand. A gateway that writes daily has time for a change of clocks."""
_MAX_PROBLEMS = 100
_ALL_OUT = "so all agents are left out"
_FAULTY_MEMORY = f"two readings of the same bids differ, {_ALL_OUT}. Test this machine's memory"
_NO_ROWS = "it has no rows; to bid nothing, give it one of 0 kW"
_MISMATCH = (
    f"its rows do not match their {CHECK}, so one is damaged or missing, or they were not sealed again"
)
_CUT_OFF = (
    "the file lacks its rows that used to come last, so may have been cut short. If they are gone on "
    "purpose, write the file again, or seal it"
)
_ENDS_EARLY = (
    "the file ends in its rows and lacks later agents, so may have been cut short. Give each of those a row, "
    f"finish with a line `{END}`, or seal the file"
)

log = logging.getLogger(__name__)


class FileGateway:
    def __init__(
        self,
        folder: Path,
        timetable: Timetable | None = None,
        objections: Callable[[int, Bids], Iterable[str]] = lambda *_: (),
    ) -> None:
        """`objections` says what the host will make of sound bids that pass a rating or an envelope."""
        try:
            folder.mkdir(mode=0o770, parents=True, exist_ok=True)
        except OSError as error:
            raise BadInput(f"{folder}: can't use it as the folder for bids: {error.strerror}") from error
        self._folder = folder
        self._objections = objections
        self._has_asked_for_checks = False
        self._last_rows = LastRows(folder / LAST_ROWS_FILE)
        self._setpoints = SetpointsFile(folder, timetable or Timetable())

    def bids(self, interval: int, agents: Index) -> Bids:
        try:
            path = self._bid_file()
            table = read_table(path, interval)
        except BadInput as error:
            self._report(interval, [str(error)])
            return Bids.missing(agents)
        if table.matches_check is not None and table.matches_check.any():
            self._last_rows.keep_sealed()
        if table.csv and table.matches_check is None:
            self._ask_for_checks(path)
        found, is_read = _nearest_interval(table, interval)
        rows, bids = np.flatnonzero(is_read), table.bids.select(is_read)
        faults = _faults(table, rows)
        ours, missing = np.isin(bids.agent, agents), agents[~among(agents, bids.agent)]
        by_row = left_out(table, rows, bids, ours, faults) + _ignored(table, rows, bids, ours)
        problems = [f"{path} {table.say(row, what)}" for row, what in sorted(by_row)]
        if found != interval or not len(rows):
            problems, refused = [f"{path}: it has no rows for interval {interval}", *problems], agents
        elif why := self._why_unusable(table, rows):
            problems, refused = [f"{path}{why}", *problems], agents
        else:
            cut_off, at_the_cut = self._cut_off(table, rows, bids, agents, missing)
            refused = np.union1d(cut_off, at_the_cut)
            for what, some in (_ENDS_EARLY, at_the_cut), (_NO_ROWS, missing), (_CUT_OFF, cut_off):
                problems += [f"{path}: agent {agent} is left out: {what}" for agent in some[:_MAX_PROBLEMS]]
        bids.price_lo[np.any(list(faults.values()), axis=0)] = np.nan
        if _MISMATCH in faults:
            damaged = np.isin(bids.agent, bids.agent[faults[_MISMATCH]])
            bids.p_max_kw[damaged] = bids.p_min_kw[damaged] = np.nan
        elif table.csv and self._last_rows.were_sealed:
            bids.p_max_kw[:] = bids.p_min_kw[:] = np.nan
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

    def _why_unusable(self, table: BidTable, rows: Ints) -> str | None:
        """Returns why no bid of this file can be trusted, to follow its name, or None."""
        if table.matches_check is not None:
            return None
        undo = f"To do without that, delete {LAST_ROWS_FILE}"
        if table.csv and self._last_rows.were_sealed:
            return f": it has no {CHECK} column, as an earlier one had, {_ALL_OUT}. Seal it. {undo}"
        if table.csv and not table.has_end and self._last_rows.had_end:
            return f": its last line is not `{END}`, as an earlier one's was, {_ALL_OUT}. {undo}"
        age_h = (time.time() - table.written.st_mtime) / 3600
        if table.intervals is None and age_h > _STANDS_H:
            return (
                f": it was written {age_h:,.0f} hours ago, {_ALL_OUT}. Bids that name no interval stand for "
                f"{_STANDS_H} hours: see whether the gateway has stopped, or its clock is wrong"
            )
        return why_rows_may_be_lost(table, rows)

    def _cut_off(
        self, table: BidTable, rows: Ints, bids: Bids, agents: Index, missing: Index
    ) -> tuple[Index, Index]:
        """Returns the agents that lack the rows that used to come last, and any other that a cut fell in.

        If none lacks such rows, the file's rows are kept.
        """
        if table.csv is None or table.matches_check is not None:
            return agents[:0], agents[:0]
        # Where intervals come one after another, only the last can lose rows.
        is_scattered = bool(rows[-1] - rows[0] + 1 > len(rows))
        is_followed = rows[-1] + 1 < len(table.rows) and not is_scattered
        cut_off = agents[:0]
        if not table.has_end and (not is_followed or self._last_rows.were_scattered):
            version = table.written.st_ino, table.written.st_mtime_ns
            cut_off = np.intersect1d(self._last_rows.cut_off(bids, version), agents)
        last = bids.agent[-1:]
        lacks_later_agents = bool(((missing > last) | np.isin(missing, cut_off)).any())
        is_known_end = table.has_end or is_followed or last[0] == self._last_rows.last_agent
        at_the_cut = np.intersect1d(last, agents) if lacks_later_agents and not is_known_end else agents[:0]
        if not len(cut_off):
            self._last_rows.keep(bids, table.has_end, is_scattered, ends_early=bool(len(at_the_cut)))
        return np.setdiff1d(cut_off, missing), np.setdiff1d(at_the_cut, cut_off)

    def _ask_for_checks(self, path: Path) -> None:
        if not self._has_asked_for_checks:
            self._has_asked_for_checks = True
            log.warning(
                "%s has no %s column, so damage to it can be cleared as a bid. Add one: `hushgrid bids seal`",
                path,
                CHECK,
            )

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
