"""Collects a finished run's results from its ledger, its hosts' journals and their notes.

It needs only the files, so it also serves a run whose nodes were elsewhere and whose folders were copied
back. Hosts are read in parallel, each a few intervals at a time.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index
from hushgrid.protocol.record import Record
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.journal_entry import Damaged
from hushgrid_testbed.cluster.openings import Line
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines

_GROUP_ROWS = 1 << 18
_MOST_THREADS = 12
_TEXT = pa.dictionary(pa.int32(), pa.string())
_SCHEMA = pa.schema(
    {
        "interval": pa.int32(),
        "agent": pa.int32(),
        "device": _TEXT,
        "setpoint_kw": pa.float64(),
        "stale": pa.bool_(),
        "acted_at": pa.float64(),
        "hash": _TEXT,
        "own_price": pa.float64(),
    }
)


def gather(
    run: RunFolder, records: Sequence[Record], openings: Iterable[Line], more_faults: Iterable[dict[str, Any]]
) -> Floats:
    """Write the `.jsonl` files and `setpoints/`, and return each interval's clearing time.

    `more_faults` are those that the hosts did not note themselves. A clearing time runs from gate closure
    until the last participant that stayed up acted, and at least until the commit.
    """
    hosts = range(run.read_plan().hosts)
    noted = (line for host in hosts for line in read_lines(run.notes(host)))
    faults = sorted([*noted, *more_faults], key=lambda fault: fault["at"])
    _write_lines(run.root / "ledger.jsonl", (record.to_json() for record in records))
    _write_lines(run.root / "openings.jsonl", openings)
    _write_lines(run.root / "faults.jsonl", faults)
    crashed: defaultdict[int, list[int]] = defaultdict(list)
    for fault in faults:
        for interval in range(fault["interval"], fault.get("until", fault["interval"]) + 1):
            crashed[interval] += fault["agents"] if fault["kind"] != "slow_host" else []
    absent = [np.union1d(r.left_out, crashed[r.interval]).astype(np.int32) for r in records]
    gates_at = np.array([record.gate_closed_at for record in records])
    done_at = np.array([record.committed_at for record in records])
    (run.root / "setpoints").mkdir(exist_ok=True)
    with ThreadPoolExecutor(min(_MOST_THREADS, len(os.sched_getaffinity(0)))) as pool:
        for acted_at in pool.map(lambda host: _gather_host(run, host, absent), hosts):
            done_at = np.fmax(done_at, acted_at)
    clearing_s: Floats = done_at - gates_at
    return clearing_s


def _gather_host(run: RunFolder, host: int, absent: Sequence[Index]) -> Floats:
    """Returns when, in each interval, the last of the host's agents that are not `absent` acted."""
    acted_at = np.full(len(absent), np.nan)
    path = run.root / "setpoints" / f"host-{host}.parquet"
    encoded = ["interval", "device", "acted_at", "hash"]
    journal = FileJournal(run.journal(host), None)
    # Without the stored Arrow schema, readers see plain strings and not dictionaries.
    with pq.ParquetWriter(path, _SCHEMA, use_dictionary=encoded, store_schema=False) as writer:
        for group in _groups(journal):
            writer.write_table(
                pa.concat_tables(_table(each, _own_prices(journal, each)) for each in group).combine_chunks()
            )
            for setpoints in group:
                if setpoints.interval < len(absent):
                    present = ~np.isin(setpoints.agent, absent[setpoints.interval], kind="table")
                    acted_at[setpoints.interval] = np.fmax.reduce(setpoints.acted_at[present], initial=np.nan)
    return acted_at


def _groups(journal: FileJournal) -> Iterator[list[Setpoints]]:
    group, rows = [], 0
    for interval in sorted(journal.intervals("setpoints")):
        with suppress(Damaged):
            if (data := journal.load("setpoints", interval)) is not None:
                group.append(Setpoints.from_bytes(data))
                rows += len(group[-1].agent)
        if rows >= _GROUP_ROWS:
            yield group
            group, rows = [], 0
    if rows:
        yield group


def _own_prices(journal: FileJournal, setpoints: Setpoints) -> Floats:
    with suppress(Damaged):
        if (data := journal.load("prices", setpoints.interval)) is not None:
            return OwnPrices.from_bytes(data).of(setpoints.agent)
    return np.full(len(setpoints.agent), np.nan)


def _table(setpoints: Setpoints, own_price: Floats) -> pa.Table:
    rows = len(setpoints.agent)
    columns = [
        np.full(rows, setpoints.interval, np.int32),
        setpoints.agent,
        pa.DictionaryArray.from_arrays(setpoints.device, pa.array(setpoints.names, pa.string())),
        setpoints.setpoint_kw,
        setpoints.stale_for > 0,
        pa.array(setpoints.acted_at, mask=np.isnan(setpoints.acted_at)),
        pa.DictionaryArray.from_arrays(np.zeros(rows, np.int32), pa.array([setpoints.hash], pa.string())),
        pa.array(own_price, mask=np.isnan(own_price)),
    ]
    return pa.table(columns, schema=_SCHEMA)


def _write_lines(path: Path, lines: Iterable[object]) -> None:
    with path.open("wb") as file:
        file.writelines(msgspec.json.encode(line) + b"\n" for line in lines)
