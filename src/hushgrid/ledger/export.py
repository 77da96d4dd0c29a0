"""Records as JSON lines, CSV or Parquet, a few at a time, and back again from JSON lines.

All three have the fields of `Record.to_json`. In CSV, the map and the lists are JSON in their cells.
A JSON line also has the compressed lists, if its hash covers those: another zlib may pack them otherwise.
"""

import csv
import io
import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated, Any, BinaryIO

import msgspec
import numpy as np

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.ledger.chain import BrokenChain
from hushgrid.ledger.stored import parse_whole
from hushgrid.market.connection import Terms
from hushgrid.market.events import Event
from hushgrid.protocol.agent_lists import AgentLists, Division, runs_of_numbers, runs_of_pairs
from hushgrid.protocol.merkle import MAX_LEAVES
from hushgrid.protocol.record import BadRecord, Record, pack_agents

_COLUMNS = {
    "interval": "int64",
    "status": "string",
    "reason": "string",
    "price": "double",
    "homes_kw": "double",
    "generators": "map",
    "left_out": "list",
    "imbalance_kw": "double",
    "passes": "int64",
    "rounds": "int64",
    "gate_closed_at": "double",
    "committed_at": "double",
    "price_lo": "double",
    "price_hi": "double",
    "fill": "double",
    "pass_id": "uint64",
    "homes": "int64",
    "homes_enrolled": "int64",
    "total_lo_kw": "double",
    "total_hi_kw": "double",
    "bound_kw": "double",
    "not_acted": "list",
    "consensus": "string",
    "ratio_terms": "numbers",
    "countersignature": "string",
    "outlooks": "outlooks",
    "lists_root": "string",
    "wholesale_price": "double",
    "residual_kw": "double",
    "import_kw": "double",
    "over_limit_kw": "double",
    "meter_stale": "bool",
    "grid_terms": "terms",
    "controls": "controls",
    "version": "int64",
    "prev_hash": "string",
    "hash": "string",
    "coordinator": "int64",
    "signature": "string",
    "enrolled": "runs",
    "leaves": "leaves",
    "offers": "map",
    "steps": "map",
    "late_acts": "acts",
}
_OUTLOOK_FIELDS = {
    "first_interval": "int64",
    "usual_price": "double",
    "spread": "double",
    "signature": "string",
}
_NESTED_KINDS = ("map", "list", "runs", "leaves", "numbers", "outlooks", "terms", "controls", "acts")
_NESTED = [name for name, kind in _COLUMNS.items() if kind in _NESTED_KINDS]
_PACKED = ("packed_left_out", "packed_not_acted")
_ROW_GROUP_RECORDS = 96

_Agents = list[Annotated[int, msgspec.Meta(ge=0, lt=MAX_AGENTS)]]
_Pairs = list[Annotated[_Agents, msgspec.Meta(min_length=2, max_length=2)]]


class _Derived(msgspec.Struct):
    """What a line has that is worked out from the record's stored bytes."""

    hash: str
    left_out: _Agents
    not_acted: _Agents | None = []
    lists_root: str | None = None
    enrolled: _Pairs | None = None
    leaves: Annotated[list[_Pairs], msgspec.Meta(min_length=1, max_length=MAX_LEAVES)] | None = None


def jsonl_lines(records: Iterable[Record]) -> Iterator[bytes]:
    for record in records:
        packed = {} if record.lists_root else {name: getattr(record, name).hex() for name in _PACKED}
        yield msgspec.json.encode(record.to_json() | packed) + b"\n"


def csv_lines(records: Iterable[Record]) -> Iterator[bytes]:
    yield _csv_line(_COLUMNS)
    for record in records:
        row = _row(record)
        nested = {name: msgspec.json.encode(row[name]).decode() for name in _NESTED}
        yield _csv_line(nested.get(name, row[name]) for name in _COLUMNS)


def write_parquet(records: Iterable[Record], out: Path | BinaryIO) -> None:
    import pyarrow as pa  # slow to import, and most callers never get here
    import pyarrow.parquet as pq

    terms = pa.struct((name, "bool" if name == "island" else "double") for name in Terms.__struct_fields__)
    change = {"number": "int64", "by": "string", "at": "double", "what": "string"}
    controls = {"changes": pa.list_(pa.struct(change.items())), "generators_out": pa.list_(pa.int32())}
    figures = "cap_kw", "guard_kw", "premium"
    event = pa.struct((name, "double" if name in figures else "int64") for name in Event._fields)
    nested = {
        "terms": terms,
        "controls": pa.struct([*controls.items(), ("terms", terms), ("events", pa.list_(event))]),
        "map": pa.map_(pa.int32(), pa.float64()),
        "list": pa.list_(pa.int32()),
        "runs": pa.list_(pa.list_(pa.int32())),
        "leaves": pa.list_(pa.list_(pa.list_(pa.int32()))),
        "acts": pa.list_(pa.struct({"record_hash": pa.string(), "bounds": pa.list_(pa.int32())})),
        "numbers": pa.list_(pa.int64()),
        "outlooks": pa.list_(pa.struct([*_OUTLOOK_FIELDS.items(), ("forecast", pa.list_(pa.int32()))])),
    }
    schema = pa.schema([(name, nested.get(kind, kind)) for name, kind in _COLUMNS.items()])
    rows = (_row(record) | {"outlooks": record.outlooks} for record in records)
    with pq.ParquetWriter(out, schema, compression="zstd") as writer:
        while group := list(itertools.islice(rows, _ROW_GROUP_RECORDS)):
            writer.write_table(pa.Table.from_pylist(group, schema))


def from_jsonl(lines: Iterable[bytes]) -> Iterator[Record]:
    """Rebuilds each record's hashed bytes from its fields, and holds them against the line's `hash`."""
    for number, line in enumerate(lines, 1):
        try:
            fields = {"version": 1} | msgspec.json.decode(line, type=dict[str, Any])
            derived = msgspec.convert(fields, _Derived)
            claimed = _claimed(fields, derived)
            record = parse_whole(claimed.body)  # without any fields that its version does not hash
        except (msgspec.DecodeError, ValueError, RecursionError, BadRecord) as error:
            raise BrokenChain(f"line {number} is not a record: {error}") from error
        if record != claimed or msgspec.convert(record.to_json(), _Derived) != derived:
            raise BrokenChain(f"line {number}: record {record.interval} does not match its hash")
        yield record


def _row(record: Record) -> dict[str, object]:
    """A table has a column for late receipts, which a JSON line keeps among its `later_fields`."""
    return record.to_json() | {"late_acts": [*map(msgspec.structs.asdict, record.late_acts)]}


def _claimed(fields: dict[str, Any], derived: _Derived) -> Record:
    if derived.leaves is None or derived.enrolled is None:
        lists = derived.left_out, derived.not_acted or []
        packed = {name: _packed(fields.get(name), each) for name, each in zip(_PACKED, lists, strict=True)}
        record = msgspec.convert(fields | packed, Record, str_keys=True)
        return msgspec.structs.replace(record, is_short=record.version == 2 and record.hash != derived.hash)
    left_out, not_acted = (
        runs_of_numbers(np.unique(np.array(agents or [], np.int64)))
        for agents in (derived.left_out, derived.not_acted)
    )
    division, enrolled = Division.from_pairs(derived.leaves), runs_of_pairs(derived.enrolled)
    record = msgspec.convert(fields, Record, str_keys=True).with_known_fields()
    is_known = derived.not_acted is not None
    return record.with_lists(AgentLists(division, enrolled, left_out, not_acted if is_known else None))


def _packed(given: object, agents: list[int]) -> bytes:
    """None is given with a `lists_root`, or in an export of an earlier release."""
    return bytes.fromhex(given) if isinstance(given, str) else pack_agents(np.array(agents, np.int32))


def _csv_line(cells: Iterable[object]) -> bytes:
    text = io.StringIO()
    csv.writer(text).writerow(cells)
    return text.getvalue().encode()
