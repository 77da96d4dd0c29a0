"""`Equipment` for an aggregator's gateway: it leaves its bids in a folder, and finds setpoints there.

The gateway replaces `bids.csv` or `bids.parquet` whole, by renaming. The file is read at gate closure. A
bad row is passed on as an unsound one, so that the host leaves out just that agent. A row whose agent can't
be told is ignored. If the file can't be used at all, every agent gets an unsound row. In each case
`problems.txt` says what to fix. It can quote the file, so what it says is kept out of the log.
"""

import contextlib
import csv
import io
import logging
from collections.abc import Callable
from pathlib import Path

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats, Index, Ints
from hushgrid.services.host.bid_table import NUMBERS, UNREADABLE, BidTable, read_table
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

BID_FILES = ("bids.csv", "bids.parquet")
SETPOINTS_FILE = "setpoints.csv"
PROBLEMS_FILE = "problems.txt"

_MAX_PROBLEMS = 100
_NO_NUMBER = -1

log = logging.getLogger(__name__)


class FileGateway:
    def __init__(self, folder: Path, rating_of: Callable[[Index], Floats] | None = None) -> None:
        """The host enforces the ratings, and this only says so."""
        try:
            folder.mkdir(mode=0o770, parents=True, exist_ok=True)
        except OSError as error:
            raise BadInput(f"{folder}: can't use it as the folder for bids: {error.strerror}") from error
        self._folder = folder
        self._rating_of = rating_of

    def bids(self, interval: int, agents: Index) -> Bids:
        try:
            path = self._bid_file()
            table = read_table(path)
            rows = _rows_of(path, table, interval)
        except BadInput as error:
            self._report(interval, [str(error)])
            return Bids(("unknown",), agents, np.zeros_like(agents), *np.full((4, len(agents)), np.nan))
        bids = _bids_of(table, rows)
        faults = _row_faults(table, rows, bids)
        bids.p_max_kw[np.any(list(faults.values()), axis=0)] = np.nan
        ours = np.isin(bids.agent, agents)
        problems = _left_out(bids, ours, faults, self._rating_of) + _ignored(table, rows, bids, ours)
        first = sorted(problems)[:_MAX_PROBLEMS]
        self._report(interval, [f"{path} row {rows[at]}: {what}" for at, what in first])
        return bids.select(ours)

    def act(self, setpoints: Setpoints) -> None:
        text = io.StringIO()
        writer = csv.writer(text, lineterminator="\n")
        writer.writerow(
            ("interval", "agent", "device", "setpoint_kw", "stale_for", "expired", "price", "hash")
        )
        columns = (
            setpoints.agent,
            setpoints.device,
            setpoints.setpoint_kw,
            setpoints.stale_for,
            setpoints.expired,
        )
        writer.writerows(
            (
                setpoints.interval,
                agent,
                setpoints.names[device],
                kw,
                stale_for,
                int(expired),
                setpoints.price,
                setpoints.hash,
            )
            for agent, device, kw, stale_for, expired in zip(
                *(column.tolist() for column in columns), strict=True
            )
        )
        replace_file(self._folder / SETPOINTS_FILE, text.getvalue().encode(), durable=False)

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


def _rows_of(path: Path, table: BidTable, interval: int) -> Ints:
    """The numbers of the rows that are the interval's, or may be."""
    if "interval" not in table.columns:
        return np.arange(len(table.columns["agent"]))
    intervals = _whole_numbers(table.columns["interval"])
    if interval not in intervals:
        raise BadInput(f"{path}: it has no rows for interval {interval}")
    intervals[list(table.broken)] = _NO_NUMBER
    return np.flatnonzero(np.isin(intervals, (interval, _NO_NUMBER)))


def _bids_of(table: BidTable, rows: Ints) -> Bids:
    columns = table.columns
    names: dict[str, int] = {}
    device = np.array([names.setdefault(str(name), len(names)) for name in columns["device"][rows]], np.int32)
    agent = _whole_numbers(columns["agent"][rows])
    return Bids(tuple(names), agent, device, *(_floats(columns[name][rows]) for name in NUMBERS))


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
    faults["device is not in UTF-8"] = unreadable[bids.device]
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
    return [(at, f"agent {bids.agent[at]} is left out: {what}") for at, what in found]


def _ignored(table: BidTable, rows: Ints, bids: Bids, ours: Flags) -> list[tuple[int, str]]:
    found = []
    for at in _first(~ours):
        if bids.agent[at] == _NO_NUMBER:
            cell = str(table.columns["agent"][rows[at]])
            found.append((at, f"agent is {cell[:40]!r}, not a whole number from 0 up, so the row is ignored"))
        else:
            found.append((at, f"agent {bids.agent[at]} is ignored: it is not on this host"))
    return found


def _first(flags: Flags) -> list[int]:
    return list(np.flatnonzero(flags)[:_MAX_PROBLEMS].tolist())
