"""S9: a member stopped the leader with a huge record or list, and filled a neighbour's memory."""

import tracemalloc
from collections.abc import Iterator

import msgspec
import pytest
from msgspec import inspect

from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import open_record, sign_record
from hushgrid.system.errors import Rejected
from hushgrid.transport.membership import FileMembership
from tests.records import with_lists
from tests.transport.support import COORDINATOR, config_of, provision_small

RECORD = Record(interval=0, status="stale", gate_closed_at=1.0, committed_at=2.0, prev_hash=None)
EMPTY = memoryview(b"")


@pytest.fixture
def leader(tmp_path) -> FileMembership:
    return FileMembership(config_of(provision_small(tmp_path), COORDINATOR))


def test_a_forged_record_is_not_unpacked(leader: FileMembership) -> None:
    forged = m.SignedRecord(msgspec.msgpack.encode([[]] * 1_000_000), 0, bytes(64))
    tracemalloc.start()
    try:
        with pytest.raises(Rejected):
            open_record(forged, leader)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < len(forged.body)


@pytest.mark.parametrize("field", ["left_out", "not_acted", "enrolled"])
def test_a_signed_record_may_name_newcomers_but_not_millions(leader: FileMembership, field: str) -> None:
    def naming(agents: int) -> m.SignedRecord:
        return sign_record(with_lists(RECORD, **{field: [agents]}), 0, leader)

    open_record(naming(400_000), leader)
    with pytest.raises(Rejected, match="malformed_record"):
        open_record(naming(4_000_000), leader)


def test_shares_cannot_carry_bytes_that_are_not_counted() -> None:
    with pytest.raises(m.Malformed):
        m.decode(m.encode(m.Shares(0, 0, EMPTY, EMPTY, digest=bytes(1000))))
    version, fields = msgspec.msgpack.decode(m.encode(m.Shares(0, 0, EMPTY, EMPTY)))
    with pytest.raises(m.Malformed):
        m.decode(msgspec.msgpack.encode([version, [*fields, bytes(1000)]]))


def unbounded(kind: inspect.Type, name: str) -> Iterator[str]:
    """Arrays are not listed, since `view` checks their exact size."""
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
