"""No member can stop the leader or fill a neighbour's memory with a huge record, list or field."""

import tracemalloc
from collections.abc import Iterator

import msgspec
import pytest
from msgspec import inspect

from hushgrid.protocol import messages as m
from hushgrid.protocol.record import FIELDS, Record
from hushgrid.protocol.signing import open_records
from hushgrid.system.errors import Rejected
from tests.authority.enrolled import COORDINATOR, Enrolled
from tests.records import with_lists

RECORD = Record(interval=0, status="stale", gate_closed_at=1.0, committed_at=2.0, prev_hash=None)


@pytest.fixture
def enrolled(tmp_path) -> Enrolled:
    return Enrolled(tmp_path, 1)


MANY = [[]] * 1_000_000


@pytest.mark.parametrize(
    "fields",
    [MANY, [6, MANY], [6, *[0] * 5, MANY], [6, 0, MANY[:50_000], *[0] * (len(FIELDS[6]) - 3)]],
    ids=len,
)
def test_a_forged_record_is_not_unpacked(enrolled: Enrolled, fields) -> None:
    forged, leader = msgspec.msgpack.encode(fields), enrolled.membership(COORDINATOR)
    tracemalloc.start()
    try:
        with pytest.raises(Rejected):
            open_records([forged], leader)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < max(len(forged), 100_000)  # a header is copied once


@pytest.mark.parametrize("field", ["left_out", "not_acted", "enrolled"])
def test_a_signed_record_may_name_newcomers_but_not_millions(enrolled: Enrolled, field: str) -> None:
    leader = enrolled.membership(COORDINATOR)

    def naming(agents: int) -> list[bytes]:
        return [enrolled.committed(with_lists(RECORD, **{field: [agents]})).body]

    open_records(naming(400_000), leader)
    with pytest.raises(Rejected, match="malformed_record"):
        open_records(naming(4_000_000), leader)


def test_a_neighbours_message_cannot_carry_bytes_that_are_not_counted() -> None:
    with pytest.raises(m.Malformed):
        m.decode(m.encode(m.Seed(0, bytes(1000))))
    version, fields = msgspec.msgpack.decode(m.encode(m.Seed(0, b"")))
    with pytest.raises(m.Malformed):
        m.decode(msgspec.msgpack.encode([version, [*fields, bytes(1000)]]))


def unbounded(kind: inspect.Type, name: str) -> Iterator[str]:
    sized = inspect.BytesType | inspect.StrType | inspect.CollectionType | inspect.DictType
    if isinstance(kind, sized) and kind.max_length is None:
        yield name
    match kind:
        case inspect.StructType() | inspect.NamedTupleType():
            for field in kind.fields:
                yield from unbounded(field.type, f"{kind.cls.__name__}.{field.name}")
        case inspect.UnionType():
            for each in kind.types:
                yield from unbounded(each, name)
        case inspect.CollectionType():
            yield from unbounded(kind.item_type, name)


def test_every_field_of_every_message_has_a_largest_size() -> None:
    assert list(unbounded(inspect.type_info(m.Message), "Message")) == []
