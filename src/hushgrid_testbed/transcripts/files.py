"""Transcripts as Parquet: a folder for each table, and in it a file for each pass."""

import shutil
from collections.abc import Iterator, Sequence
from dataclasses import fields
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import peer_name
from hushgrid.protocol import messages as m
from hushgrid_testbed.transcripts.decoding import SealKey, announcement, decode_pass
from hushgrid_testbed.transcripts.recorder import NO_PASS, Entry, read_log
from hushgrid_testbed.transcripts.tables import Transcript

_TABLES: dict[str, Any] = {field.name: field.type for field in fields(Transcript)[1:]}
_ROWS_IN_A_GROUP = 1 << 16


def convert_logs(logs: Path, fleet: Fleet, seal_key: SealKey, folder: Path) -> None:
    """Turn the nodes' logs into tables, a pass at a time, and delete them."""
    for pass_logs in sorted(logs.iterdir()) if logs.exists() else []:
        entries = [entry for path in sorted(pass_logs.iterdir()) for entry in read_log(path)]
        name = "between-passes" if int(pass_logs.name) == NO_PASS else f"unannounced-{pass_logs.name}"
        if announcement(entries):
            name = write_transcript(folder, decode_pass(fleet, entries, seal_key))
        _write(folder / "messages", name, _messages(entries))
        shutil.rmtree(pass_logs)
    shutil.rmtree(logs, ignore_errors=True)


def write_transcript(folder: Path, transcript: Transcript) -> str:
    announce = transcript.announce
    name = f"{announce.interval:08}-{announce.number:04}-{announce.pass_id}"
    for table in _TABLES:
        columns = vars(getattr(transcript, table))
        rows = len(next(iter(columns.values())))
        which = {"interval": np.int32(announce.interval), "pass_id": np.int64(announce.pass_id)}
        arrays = {key: np.full(rows, value) for key, value in which.items()} | columns
        _write(folder / table, name, pa.table({key: _to_arrow(array) for key, array in arrays.items()}))
    row = pa.Table.from_pylist([msgspec.structs.asdict(announce)])
    off_roster = pa.array([announce.off_roster], pa.list_(pa.int64()))
    row = row.drop_columns("off_roster").append_column("off_roster", off_roster)
    _write(folder / "passes", name, row.append_column("kept_probes", [[transcript.kept_probes]]))
    return name


def read_transcripts(folder: Path, interval: int) -> Iterator[Transcript]:
    """The interval's passes, in order."""
    for path in sorted((folder / "passes").glob(f"{interval:08}-*.parquet")):
        tables = []
        for table, kind in _TABLES.items():
            stored = pq.ParquetFile(folder / table / path.name).read([field.name for field in fields(kind)])
            tables.append(kind(*map(_from_arrow, stored.columns)))
        (row,) = pq.ParquetFile(path).read(m.Announce.__struct_fields__).to_pylist()
        yield Transcript(m.Announce(**row), *tables)


def _messages(entries: Sequence[Entry]) -> Any:
    """Every frame but `Shares`, whose rows are in tables of their own."""
    kept = sorted((e for e in entries if not isinstance(e.message, m.Shares)), key=lambda entry: entry.at)
    columns = {
        "pass_id": [None if entry.pass_id == NO_PASS else entry.pass_id for entry in kept],
        "at": [entry.at for entry in kept],
        "node": [peer_name(entry.node) for entry in kept],
        "direction": ["sent" if entry.sent else "received" for entry in kept],
        "peer": [peer_name(entry.peer) for entry in kept],
        "kind": [type(entry.message).__name__ for entry in kept],
        "body": [msgspec.json.encode(msgspec.structs.asdict(entry.message)).decode() for entry in kept],
    }
    kinds = {"pass_id": pa.int64(), "at": pa.float64()}
    return pa.table({key: pa.array(values, kinds.get(key, pa.string())) for key, values in columns.items()})


def _write(folder: Path, name: str, table: Any) -> None:
    """Masked numbers don't compress, so no time goes on trying."""
    folder.mkdir(parents=True, exist_ok=True)
    plain = [key for key in table.column_names if key != "values"]
    options = {"use_dictionary": plain, "write_statistics": plain, "row_group_size": _ROWS_IN_A_GROUP}
    pq.write_table(table, folder / f"{name}.parquet", compression=dict.fromkeys(plain, "zstd"), **options)


def _to_arrow(array: np.ndarray) -> Any:
    if array.ndim == 1:
        return pa.array(array, from_pandas=True)  # NaN becomes null
    return pa.LargeListArray.from_arrays(np.arange(len(array) + 1) * array.shape[1], array.reshape(-1))


def _from_arrow(column: Any) -> np.ndarray:
    array = column.combine_chunks()
    if not pa.types.is_large_list(array.type):
        return np.array(array.to_numpy(zero_copy_only=False))
    return np.asarray(array.flatten()).reshape(len(array), -1 if len(array) else 0)
