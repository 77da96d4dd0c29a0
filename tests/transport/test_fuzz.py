import msgspec
import pytest

from benchmarks.transport.fuzz_frames import fuzz
from hushgrid.market.connection import Terms
from hushgrid.protocol.messages import AuditStanding, Branch, HandIn, Malformed, OpenedPrice, decode, encode
from hushgrid.protocol.record import FIELDS, VERSION, BadRecord, Record, parse_record


@pytest.mark.slow
def test_hostile_frames_are_accepted_or_refused_and_never_crash_a_decoder():
    decoders = ("framing", "message", "record", "bundle", "parts", "charter", "roll", "index")
    expected = {(decoder, outcome) for decoder in decoders for outcome in ("accepted", "refused")}
    assert set(fuzz(10_000, seed=1)) == expected


def test_a_small_frame_cannot_ask_for_millions_of_objects():
    def with_branches(count):
        return HandIn(plan=1, number=1, branches=[Branch(plan=1, hosts=[0], row=b"")] * count)

    assert decode(encode(with_branches(1))) == with_branches(1)
    with pytest.raises(Malformed):
        decode(encode(with_branches(100_000)))
    with pytest.raises(Malformed):
        decode(encode(AuditStanding(1, b"", [OpenedPrice(1, 0.0, False)] * 200_000)))


@pytest.mark.parametrize(
    "change",
    [
        {"target_kw": 3.0},
        {"limit_kw": float("nan")},
        {"limit_kw": float("inf")},
        {"peak_price": -1.0},
        {"export_spread": "x"},
        {"island": True},
        {"unknown": 1.0},
    ],
)
def test_a_record_with_impossible_grid_terms_is_refused(change):
    terms = Terms(target_kw=1, limit_kw=2)
    record = Record(
        interval=0, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None, grid_terms=terms
    )
    values = msgspec.msgpack.decode(record.body)
    assert parse_record(msgspec.msgpack.encode(values)).grid_terms == terms
    values[FIELDS[VERSION].index("grid_terms")] |= change
    with pytest.raises(BadRecord):
        parse_record(msgspec.msgpack.encode(values))
