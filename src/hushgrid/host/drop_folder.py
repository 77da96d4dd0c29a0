"""`Equipment` for an aggregator's gateway: it leaves its bids in a folder, and finds setpoints there.

The gateway replaces `bids.csv` or `bids.parquet` whole, by renaming. The file is read at gate closure. A
bad row is passed on as it is, so that the host leaves out just that agent. If the file can't be used at all,
every agent gets such a row. Either way `problems.txt` says what to fix. It can quote the file, so what it
says is kept out of the log.
"""

import contextlib
import csv
import io
import logging
from pathlib import Path

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.errors import BadInput
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import MAX_AGENT_KW, Floats, Index
from hushgrid.wire.files import replace_file

BID_FILES = ("bids.csv", "bids.parquet")
SETPOINTS_FILE = "setpoints.csv"
PROBLEMS_FILE = "problems.txt"

_NUMBERS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")
_REQUIRED = ("agent", "device", *_NUMBERS)
_MAX_FILE_BYTES = 1 << 29
_MAX_PROBLEMS = 100

Columns = dict[str, np.ndarray]

log = logging.getLogger(__name__)


class DropFolder:
    def __init__(self, folder: Path) -> None:
        try:
            folder.mkdir(mode=0o770, parents=True, exist_ok=True)
        except OSError as error:
            raise BadInput(f"{folder}: can't use it as the folder for bids: {error.strerror}") from error
        self._folder = folder

    def bids(self, interval: int, agents: Index) -> Bids:
        try:
            path = self._bid_file()
            bids, rows = _bids_of(path, _read_columns(path), interval)
        except BadInput as error:
            self._report(interval, [str(error)])
            return Bids(("unknown",), agents, np.zeros_like(agents), *np.full((4, len(agents)), np.nan))
        ours = np.isin(bids.agent, agents)
        self._report(interval, [f"{path} row {rows[at]}: {what}" for at, what in _problems(bids, ours)])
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


def _read_columns(path: Path) -> Columns:
    try:
        if path.stat().st_size > _MAX_FILE_BYTES:
            raise ValueError(f"it is over {_MAX_FILE_BYTES >> 20} MiB; leave past intervals out")
        columns = _read_csv(path) if path.suffix == ".csv" else _read_parquet(path)
    except (OSError, ValueError, csv.Error) as error:
        raise BadInput(f"{path}: {error}") from error
    if missing := [name for name in _REQUIRED if name not in columns]:
        raise BadInput(f"{path}: column {missing[0]} is missing")
    return columns


def _read_csv(path: Path) -> Columns:
    with path.open(newline="", encoding="utf-8-sig") as file:
        lines = (line for line in csv.reader(file, skipinitialspace=True) if line)
        header, rows = next(lines, []), list(lines)
    for number, row in enumerate(rows):
        if len(row) != len(header):
            raise BadInput(f"{path} row {number}: it has {len(row)} cells, and the header has {len(header)}")
    return dict(zip(header, np.array(rows, object).reshape(len(rows), len(header)).T, strict=True))


def _read_parquet(path: Path) -> Columns:
    import pyarrow as pa  # slow to import and large, so only hosts that are given Parquet pay for it
    import pyarrow.parquet as pq

    try:
        table = pq.ParquetFile(path).read(["interval", *_REQUIRED], use_threads=False)
        return {name: table[name].to_numpy() for name in table.column_names}
    except pa.ArrowException as error:
        raise ValueError(f"not a readable Parquet file: {error}") from error


def _bids_of(path: Path, columns: Columns, interval: int) -> tuple[Bids, np.ndarray]:
    """The interval's rows, and their row numbers in the file, from 0."""
    agent = _whole_numbers(path, columns, "agent")
    rows = np.arange(len(agent))
    if "interval" in columns:
        rows = np.flatnonzero(_whole_numbers(path, columns, "interval") == interval)
        if not len(rows):
            raise BadInput(f"{path}: it has no rows for interval {interval}")
    names: dict[str, int] = {}
    device = np.array([names.setdefault(str(name), len(names)) for name in columns["device"][rows]], np.int32)
    return Bids(tuple(names), agent[rows], device, *(_floats(columns[name][rows]) for name in _NUMBERS)), rows


def _whole_numbers(path: Path, columns: Columns, name: str) -> Index:
    values = _floats(columns[name])
    sound = (values >= 0) & (values < 2**31) & (values == np.floor(values))
    if not sound.all():
        row = int(sound.argmin())
        raise BadInput(f"{path} row {row}: {name} is '{columns[name][row]}', not a whole number from 0 up")
    return values.astype(np.int32)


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


def _problems(bids: Bids, ours: np.ndarray) -> list[tuple[int, str]]:
    faults = {f"{name} is not a finite number": ~np.isfinite(getattr(bids, name)) for name in _NUMBERS}
    faults["p_min_kw is above p_max_kw"] = bids.p_min_kw > bids.p_max_kw
    faults["price_lo is above price_hi"] = bids.price_lo > bids.price_hi
    explained = bids.agent[np.any(list(faults.values()), axis=0)]
    too_large = np.isin(bids.agent, np.setdiff1d(bids.unsound_agents(), explained))
    faults[f"its rows add up to over {MAX_AGENT_KW:g} kW"] = too_large
    found = [
        (at, f"agent {bids.agent[at]} is left out: {what}")
        for what, bad in faults.items()
        for at in np.flatnonzero(bad & ours)[:_MAX_PROBLEMS].tolist()
    ]
    strangers = np.flatnonzero(~ours)[:_MAX_PROBLEMS].tolist()
    found += [(at, f"agent {bids.agent[at]} is ignored: it is not on this host") for at in strangers]
    return sorted(found)[:_MAX_PROBLEMS]
