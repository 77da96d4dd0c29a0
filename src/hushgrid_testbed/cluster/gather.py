"""Collects a finished run's results from its ledger, its hosts' journals and their notes.

It needs only the files, so it also serves a run whose nodes were elsewhere and whose folders were copied
back. Hosts are read in parallel, each a few intervals at a time.
"""

import os
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index
from hushgrid.protocol.agent_lists import are_in
from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.disks import Groups, journalled_rows
from hushgrid_testbed.cluster.openings import Line
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines

RowsOf = Callable[[RunFolder, int, list[int]], Groups]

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
    run: RunFolder,
    records: Sequence[Record],
    openings: Iterable[Line],
    more_faults: Iterable[dict[str, Any]],
    rows_of: RowsOf = journalled_rows,
) -> Floats:
    """Write the `.jsonl` files and `setpoints/`, and return each interval's clearing time.

    `more_faults` are those that the hosts did not note themselves. A clearing time runs from gate closure
    until the last participant that stayed up acted, and at least until the commit.
    """
    plan = run.read_plan()
    hosts = range(plan.hosts)
    agents = [plan.field.agents_of(host) if plan.field else [0] for host in hosts]
    faults = sorted([*scenario_faults(run, records), *more_faults], key=lambda fault: fault["at"])
    write_lines(run.root / "ledger.jsonl", (record.to_json() for record in records))
    write_lines(run.root / "openings.jsonl", openings)
    write_lines(run.root / "faults.jsonl", faults)
    crashed: defaultdict[int, list[int]] = defaultdict(list)
    for fault in faults:
        for interval in range(fault["interval"], fault.get("until", fault["interval"]) + 1):
            crashed[interval] += fault["agents"] if fault["kind"] != "slow_host" else []
    absent = [np.union1d(r.left_out, crashed[r.interval]).astype(np.int32) for r in records]
    if plan.field and run.enrolments.exists():
        everyone = np.arange(len(plan.field.emulator), dtype=np.int32)
        enrolled = (are_in(record.lists.enrolled, everyone) for record in records if record.lists)
        absent = [np.union1d(each, everyone[~flags]) for each, flags in zip(absent, enrolled, strict=True)]
    gates_at = np.array([record.gate_closed_at for record in records])
    done_at = np.array([record.committed_at for record in records])
    (run.root / "setpoints").mkdir(exist_ok=True)
    with _pool(in_processes=bool(plan.field) and rows_of is journalled_rows) as pool:
        for acted_at in pool.map(partial(_gather_host, run, rows_of, absent), hosts, agents):
            done_at = np.fmax(done_at, acted_at)
    clearing_s: Floats = done_at - gates_at
    return clearing_s


def scenario_faults(run: RunFolder, records: Sequence[Record]) -> list[dict[str, Any]]:
    """The lines of `faults.jsonl` for what the scenario itself asked for."""
    plan = run.read_plan()
    lies = [
        {"interval": record.interval, "kind": "liar", "agents": plan.liars, "at": record.gate_closed_at}
        for record in records
        if plan.liars
    ]
    noted = [line for host in range(plan.hosts) for line in read_lines(run.notes(host))]
    return lies + ([_until_its_record(line, records) for line in noted] if plan.field else noted)


def _until_its_record(fault: dict[str, Any], records: Sequence[Record]) -> dict[str, Any]:
    """An emulated home that crashes is kept down until the record, which may come after the next gate."""
    if fault["kind"] not in ("agent_crash", "host_kill") or fault["interval"] >= len(records):
        return fault
    back_at = records[fault["interval"]].committed_at
    last = bisect_left(records, back_at, key=lambda record: record.gate_closed_at) - 1
    return fault | {"until": last} if fault["at"] <= back_at and last > fault["interval"] else fault


def _pool(in_processes: bool) -> Executor:
    """Emulated homes' entries are tiny, so reading them is all Python, and threads would only take turns."""
    cores = len(os.sched_getaffinity(0))
    if in_processes:
        return ProcessPoolExecutor(cores, get_context("fork"))
    return ThreadPoolExecutor(min(_MOST_THREADS, cores))


def _gather_host(
    run: RunFolder, rows_of: RowsOf, absent: Sequence[Index], host: int, agents: list[int]
) -> Floats:
    """Returns when, in each interval, the last of the host's agents that are not `absent` acted."""
    acted_at = np.full(len(absent), np.nan)
    path = run.root / "setpoints" / f"host-{host}.parquet"
    encoded = ["interval", "device", "acted_at", "hash"]
    # Without the stored Arrow schema, readers see plain strings and not dictionaries.
    with pq.ParquetWriter(path, _SCHEMA, use_dictionary=encoded, store_schema=False) as writer:
        for group in rows_of(run, host, agents):
            writer.write_table(pa.concat_tables(_table(*each) for each in group).combine_chunks())
            for setpoints, _ in group:
                if (interval := setpoints.interval) < len(absent):
                    present = ~np.isin(setpoints.agent, absent[interval], kind="table")
                    acted_at[interval] = np.fmax.reduce(
                        setpoints.acted_at[present], initial=acted_at[interval]
                    )
    return acted_at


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


def write_lines(path: Path, lines: Iterable[object]) -> None:
    with path.open("wb") as file:
        file.writelines(msgspec.json.encode(line) + b"\n" for line in lines)
