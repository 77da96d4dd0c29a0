from contextlib import suppress

import pytest

from hushgrid.ledger import stored
from hushgrid.ledger.stored import Head, read_checked
from hushgrid.protocol.ledger import Damaged, NeedsUpgrade
from hushgrid.protocol.record import NewerRecord, hash_of, parse_record
from tests.ledger.support import chain

BODIES = [record.body for record in chain(3)]
NEWER = b"from a later release"


def read(written, found, first):
    head = Head(len(written) - 1, hash_of(written[-1]))
    return read_checked(head, lambda start, end: found[start:end], first, 1, stored.parse_stored)


@pytest.mark.parametrize("interval", range(3))
def test_a_record_read_alone_is_checked_in_every_bit(interval):
    """Only zlib's padding may differ unnoticed, and it changes nothing that is read."""
    (written,), unnoticed = read(BODIES, BODIES, interval), 0
    for bit in range(8 * len(BODIES[interval])):
        flipped = bytearray(BODIES[interval])
        flipped[bit // 8] ^= 1 << bit % 8
        with suppress(Damaged):
            (found,) = read(BODIES, [*BODIES[:interval], bytes(flipped), *BODIES[interval + 1 :]], interval)
            assert (found.header, found.to_json()) == (written.header, written.to_json())
            unnoticed += 1
    assert unnoticed < 16


def test_the_head_and_the_records_must_end_together():
    with pytest.raises(Damaged, match="record 2 is missing"):
        read(BODIES, BODIES[:2], 1)
    with pytest.raises(Damaged, match="record 2 is not the newest"):
        read(BODIES[:2], BODIES, 1)


def test_a_later_format_is_believed_only_if_it_was_written(monkeypatch):
    def parse(body):
        if body == NEWER:
            raise NewerRecord
        return parse_record(body)

    monkeypatch.setattr(stored, "parse_record", parse)
    monkeypatch.setattr(stored, "parse_stored", parse)
    found = [*BODIES[:2], NEWER]
    with pytest.raises(NeedsUpgrade, match="upgrade"):
        read(found, found, 2)
    with pytest.raises(Damaged):
        read(BODIES, found, 2)
