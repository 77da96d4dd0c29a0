"""Transcripts as Parquet: a folder for each table, and in it a file for each pass."""

import shutil
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import fields
from pathlib import Path
from typing import Any, NamedTuple, get_args

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.proofs import Secrets
from hushgrid_testbed.transcripts.decoding import decode_pass, passes_in
from hushgrid_testbed.transcripts.recorder import NO_PASS, Entry, read_log
from hushgrid_testbed.transcripts.seeds import SeedBook
from hushgrid_testbed.transcripts.tables import Transcript

_TABLES: dict[str, Any] = {field.name: get_args(field.type)[0] for field in fields(Transcript)[2:]}
_ARROW_TYPES = {
    int: pa.int64(),
    float: pa.float64(),
    bool: pa.bool_(),
    str: pa.large_string(),
    bytes: pa.large_binary(),
    list[int]: pa.list_(pa.int64()),
    list[float]: pa.list_(pa.float64()),
}


class _Message(NamedTuple):
    at: float
    node: str
    direction: str
    peer: str
    kind: str
    body: str


def convert_logs(logs: Path, fleet: Fleet, secrets: Secrets, folder: Path) -> None:
    """Turns the nodes' logs into tables, a pass at a time, and deletes them."""

    def log(subject: int) -> Iterator[Entry]:
        return (entry for path in sorted(logs.glob(f"{subject}/*")) for entry in read_log(path))

    subjects = [int(path.name) for path in logs.glob("*")]
    seeds = SeedBook(log)
    for begins in passes_in(log, subjects):
        write_transcript(folder, decode_pass(fleet, secrets, log, seeds, begins))
    for subject in subjects:
        name = "between-passes" if subject == NO_PASS else str(subject)
        _write(folder / "messages", name, _table(_Message, sorted(_messages(log(subject)))))
    shutil.rmtree(logs, ignore_errors=True)


def write_transcript(folder: Path, transcript: Transcript) -> None:
    announce = transcript.announce
    name = f"{announce.interval:08}-{announce.number:04}-{announce.pass_id}"
    for table, kind in _TABLES.items():
        lines = getattr(transcript, table)
        _write(
            folder / table, name, _table(kind, lines, interval=announce.interval, pass_id=announce.pass_id)
        )
    line = msgspec.structs.asdict(announce) | {"kept_probes": transcript.kept_probes}
    _write(folder / "passes", name, pa.Table.from_pylist([line]))


def read_transcripts(folder: Path, interval: int) -> Iterator[Transcript]:
    """Yields the interval's passes, in order."""
    for path in sorted((folder / "passes").glob(f"{interval:08}-*.parquet")):
        tables = []
        for table, kind in _TABLES.items():
            stored = pq.ParquetFile(folder / table / path.name).read(kind._fields)
            tables.append([*map(kind, *stored.to_pydict().values())])
        (line,) = pq.ParquetFile(path).read().to_pylist()
        kept_probes = line.pop("kept_probes")
        yield Transcript(m.Announce(**line), kept_probes, *tables)


def _messages(entries: Iterable[Entry]) -> Iterator[_Message]:
    for at, node, sent, peer, message, _ in entries:
        body = msgspec.json.encode(msgspec.structs.asdict(message)).decode()
        direction = "sent" if sent else "received"
        yield _Message(at, peer_name(node), direction, peer_name(peer), type(message).__name__, body)


def _table(kind: type, lines: Sequence[Sequence[object]], **on_every_line: int) -> Any:
    columns = {name: pa.array([value] * len(lines), pa.int64()) for name, value in on_every_line.items()}
    for place, (name, type_) in enumerate(kind.__annotations__.items()):
        columns[name] = pa.array([line[place] for line in lines], _ARROW_TYPES[type_])
    return pa.table(columns)


def _write(folder: Path, name: str, table: Any) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, folder / f"{name}.parquet", compression="zstd")
