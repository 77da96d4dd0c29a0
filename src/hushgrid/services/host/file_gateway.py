"""`Equipment` for an aggregator's gateway: it leaves its bids in a folder, and finds setpoints there.

The gateway replaces `bids.csv` or `bids.parquet` whole, by renaming. The file is read at gate closure. A
bad row is passed on as an unsound one, so that the host leaves out just that agent. So is a row that is
missing. If the file can't be used at all, every agent gets an unsound row. In each case `problems.txt` says
what to fix. It can quote the file, so what it says is kept out of the log.

A refused row keeps its power wherever that can be read, since a held setpoint is cut to it.
"""

import contextlib
import logging
import re
from collections.abc import Callable
from pathlib import Path

import numpy as np

from hushgrid.market.bids import MAX_ROWS, Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Index, Ints, among
from hushgrid.services.host.bid_table import END, NUMBERS, UNREADABLE, BidTable, read_table
from hushgrid.services.host.last_rows import LastRows
from hushgrid.services.host.setpoints_file import SetpointsFile
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

BID_FILES = ("bids.csv", "bids.parquet")
PROBLEMS_FILE = "problems.txt"
LAST_ROWS_FILE = ".last-rows"

_MAX_PROBLEMS = 100
_NO_NUMBER = -1
_NO_ROWS = "it has no rows; to bid nothing, give it one of 0 kW"
_SWALLOWED = "it may have swallowed another row"
_CUT_SHORT = "it does not end in a line break, so it may have been cut short, and all agents are left out"
_NO_END = (
    f"its last line is not `{END}`, as the one before had, so it may have been cut short, and all agents are "
    f"left out. To do without that line, delete {LAST_ROWS_FILE}"
)
_CUT_OFF = (
    "the file lacks its rows that used to come last, so may have been cut short. If they are gone on "
    f"purpose, write the file again, or give it a last line `{END}`"
)

log = logging.getLogger(__name__)


class FileGateway:
    def __init__(
        self,
        folder: Path,
        rating_of: Callable[[Index], Floats] | None = None,
        timetable: Timetable | None = None,
    ) -> None:
        """The host enforces the ratings, and this only says so."""
        try:
            folder.mkdir(mode=0o770, parents=True, exist_ok=True)
        except OSError as error:
            raise BadInput(f"{folder}: can't use it as the folder for bids: {error.strerror}") from error
        self._folder = folder
        self._rating_of = rating_of
        self._last_rows = LastRows(folder / LAST_ROWS_FILE)
        self._setpoints = SetpointsFile(folder, timetable or Timetable())

    def bids(self, interval: int, agents: Index) -> Bids:
        try:
            path = self._bid_file()
            table = read_table(path)
        except BadInput as error:
            self._report(interval, [str(error)])
            return Bids.missing(agents)
        found = _nearest_interval(table, interval)
        rows = _rows_of(table, found)
        bids = _bids_of(table, rows)
        faults = _row_faults(table, rows, bids)
        bids.price_lo[np.any(list(faults.values()), axis=0)] = np.nan
        ours, missing = np.isin(bids.agent, agents), agents[~among(agents, bids.agent)]
        if table.is_cut_short:
            problems, refused = [f"{path}: {_CUT_SHORT}"], agents
        elif table.version and not table.has_end and self._last_rows.had_end:
            problems, refused = [f"{path}: {_NO_END}"], agents
        elif found != interval or not len(rows):
            problems, refused = [f"{path}: it has no rows for interval {interval}"], agents
        else:
            stray, refused = _stray_rows(table, rows, bids, agents, self._last_rows)
            by_row = _left_out(bids, ours, faults, self._rating_of) + _ignored(bids, ours) + stray
            problems = [f"{path} row {table.numbers[rows[at]]}: {what}" for at, what in sorted(by_row)]
            problems += [
                f"{path}: agent {agent} is left out: {_NO_ROWS}" for agent in missing[:_MAX_PROBLEMS]
            ]
            cut_off = np.setdiff1d(self._cut_off(table, rows, bids, agents), missing)
            problems += [
                f"{path}: agent {agent} is left out: {_CUT_OFF}"
                for agent in np.setdiff1d(cut_off, refused)[:_MAX_PROBLEMS]
            ]
            refused = np.union1d(refused, cut_off)
        self._report(interval, problems[:_MAX_PROBLEMS])
        return bids.select(ours).refusing(refused).joined(Bids.missing(missing))

    def act(self, setpoints: Setpoints) -> None:
        self._setpoints.write(setpoints)

    def told(self) -> Setpoints | None:
        return self._setpoints.read()

    def _cut_off(self, table: BidTable, rows: Ints, bids: Bids, agents: Index) -> Index:
        """The agents that may have lost rows with the end of the file. If none has, its rows are kept."""
        if table.version is None:
            return agents[:0]
        # Where intervals come one after another, only the last can lose rows.
        is_scattered = bool(rows[-1] - rows[0] + 1 > len(rows))
        is_followed = rows[-1] + 1 < len(table.numbers) and not is_scattered
        cut_off = agents[:0]
        if not table.has_end and (not is_followed or self._last_rows.were_scattered):
            cut_off = np.intersect1d(self._last_rows.cut_off(bids, table.version), agents)
        if not len(cut_off) and (bids.agent != _NO_NUMBER).all():
            self._last_rows.keep(bids, table.has_end, is_scattered)
        return cut_off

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


def _nearest_interval(table: BidTable, interval: int) -> int:
    """That has rows: this one, or else the next, or else the last. Another's only tell the limits."""
    if "interval" not in table.columns:
        return interval
    intervals = np.delete(_whole_numbers(table.columns["interval"]), list(table.broken))
    later = intervals[intervals >= interval]
    return int(later.min() if len(later) else intervals.max(initial=_NO_NUMBER))


def _rows_of(table: BidTable, interval: int) -> Ints:
    """The numbers of the rows that are the interval's, or may be."""
    if "interval" not in table.columns:
        return np.arange(len(table.columns["agent"]))
    intervals = _whole_numbers(table.columns["interval"])
    intervals[list(table.broken)] = _NO_NUMBER
    return np.flatnonzero(np.isin(intervals, (interval, _NO_NUMBER)))


def _bids_of(table: BidTable, rows: Ints) -> Bids:
    columns = table.columns
    names: dict[str, int] = {}
    device = np.array([names.setdefault(str(name), len(names)) for name in columns["device"][rows]], np.int32)
    agent = _whole_numbers(columns["agent"][rows])
    numbers = np.array([_floats(columns[name][rows]) for name in NUMBERS])
    numbers[:, np.isin(rows, list(table.broken))] = np.nan
    return Bids(tuple(names), agent, device, *numbers)


def _whole_numbers(cells: np.ndarray) -> Index:
    values = _floats(cells)
    sound = (values >= 0) & (values < 2**31) & (values == np.floor(values))
    return np.where(sound, values, _NO_NUMBER).astype(np.int32)


def _floats(cells: np.ndarray) -> Floats:
    """NaN for a cell that is not a number."""
    try:
        return cells.astype(np.float64)
    except (TypeError, ValueError):
        values = np.full(len(cells), np.nan)
        for at, cell in enumerate(cells):
            with contextlib.suppress(TypeError, ValueError):
                values[at] = float(cell)
        return values


def _row_faults(table: BidTable, rows: Ints, bids: Bids) -> dict[str, Flags]:
    """What can be wrong with a row by itself, and which of `bids` it is wrong with."""
    faults = {f"{name} is not a finite number": ~np.isfinite(getattr(bids, name)) for name in NUMBERS}
    faults["p_min_kw is above p_max_kw"] = bids.p_min_kw > bids.p_max_kw
    faults["price_lo is above price_hi"] = bids.price_lo > bids.price_hi
    unreadable = np.array([UNREADABLE in name for name in bids.names], np.bool_)
    faults["device is not in UTF-8, or is null"] = unreadable[bids.device]
    if "interval" in table.columns:
        intervals = _whole_numbers(table.columns["interval"][rows])
        faults["interval is not a whole number from 0 up"] = intervals == _NO_NUMBER
    whole = ~np.isin(rows, list(table.broken))
    faults = {what: bad & whole for what, bad in faults.items()}
    for what in set(table.broken.values()):
        faults[what] = np.isin(rows, [row for row, why in table.broken.items() if why == what])
    return faults


def _left_out(
    bids: Bids, ours: Flags, faults: dict[str, Flags], rating_of: Callable[[Index], Floats] | None
) -> list[tuple[int, str]]:
    explained = bids.agent[np.any(list(faults.values()), axis=0)]
    too_large = np.isin(bids.agent, np.setdiff1d(bids.unsound_agents(rating_of), explained))
    found = [(at, what) for what, bad in faults.items() for at in _first(bad & ours)]
    for at in _first(too_large & ours):
        if rating_of and (rating_kw := rating_of(bids.agent[at : at + 1])[0]) < MAX_AGENT_KW:
            found.append((at, f"its rows add up to over its rating of {rating_kw:g} kW"))
        else:
            found.append((at, f"its rows add up to over {MAX_AGENT_KW:g} kW"))
    for agent in np.intersect1d(bids.agents_with_too_many_rows(), bids.agent[ours])[:_MAX_PROBLEMS]:
        found.append((int(np.argmax(bids.agent == agent)), f"it has over {MAX_ROWS:,} rows; merge some"))
    return [(at, f"agent {bids.agent[at]} is left out: {what}") for at, what in found]


def _ignored(bids: Bids, ours: Flags) -> list[tuple[int, str]]:
    others = _first(~ours & (bids.agent != _NO_NUMBER))
    return [(at, f"agent {bids.agent[at]} is ignored: it is not on this host") for at in others]


def _stray_rows(
    table: BidTable, rows: Ints, bids: Bids, agents: Index, last_rows: LastRows
) -> tuple[list[tuple[int, str]], Index]:
    """What to say of the rows whose agent can't be told, and the agents that they may belong to.

    Those must not bid their other rows as if they were all. The rest of a row that was split is of that row's
    agent. Another is taken for that of the agent whose number is part of the cell. Failing that, it is of one
    that lacks a row which it had for this device. Where each agent's rows are together, it is a neighbour's.
    """
    is_stray = bids.agent == _NO_NUMBER
    if not is_stray.any():
        return [], agents[:0]
    told = np.flatnonzero(~is_stray)
    owners, own = bids.agent[told], set(agents.tolist())
    together = np.count_nonzero(np.diff(owners)) + 1 == len(np.unique(owners))
    found: list[tuple[int, str]] = []
    refused, everyone = set[int](), False
    lacking = last_rows.lacking(bids)
    if table.swallowed and (refused := last_rows.lacking_any(bids) & own):  # so they may only seem together
        first = int(np.searchsorted(rows, min(table.swallowed)))
        some = sorted(refused)[:_MAX_PROBLEMS]
        found.append((first, f"{_SWALLOWED}, so agents {some}, which lack one, are left out"))
    for at in np.flatnonzero(is_stray).tolist():
        cell, place = str(table.columns["agent"][rows[at]])[:40], int(np.searchsorted(told, at))
        neighbours = set(owners[max(0, place - 1) : place + 1].tolist())
        named = set[int]()
        if rows[at] not in table.broken:
            named = own.intersection(map(int, re.findall("[0-9]+", cell)[:1]))
            named = named or lacking[bids.device[at]] & own & (neighbours if together else own)
        elif place and table.continued.issuperset(range(rows[told[place - 1]] + 1, rows[at] + 1)):
            named = own & {int(owners[place - 1])}
        if named or together:
            suspects = named or neighbours & own
            refused |= suspects
            outcome = f"agents {sorted(suspects)} are left out, as the row may be theirs"
        else:
            everyone, outcome = True, "all are left out; keep each agent's rows together, to narrow that down"
        if len(found) >= _MAX_PROBLEMS:
            continue
        if rows[at] not in table.swallowed:
            found.append((at, f"agent is {cell!r}, not a whole number from 0 up, so {outcome}"))
        elif not (is_stray[at - 1] and found[-1][1].endswith(outcome)):
            found.append((at, f"{_SWALLOWED}, so {outcome}"))
    return found, agents if everyone else np.array(sorted(refused), np.int32)


def _first(flags: Flags) -> list[int]:
    return list(np.flatnonzero(flags)[:_MAX_PROBLEMS].tolist())
