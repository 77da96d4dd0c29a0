"""A SQLite ledger's records survive its disk, also those that the auditor's log lacks."""

import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hushgrid.ledger.mirror import Mirror, fill_mirrors
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.source import records_at
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.ledger.support import chain, contents
from tests.support import eventually


def mirror_of(enrolled: Enrolled) -> Mirror:
    config = enrolled.config(AUDITOR)
    return Mirror(config.data_dir, Signer.from_files(config).directory)


def mirrored(mirror: Mirror, records) -> list[bytes]:
    """Returns what it holds once a coordinator with these records has filled it."""
    ledger = SimpleNamespace(
        head=lambda: records[-1], read=lambda first, limit: records[first : first + limit]
    )
    list(fill_mirrors(ledger, lambda offer: [b"", mirror.take(offer)]))
    return [*mirror.read(0, 1000).values()]


def test_it_takes_an_earlier_releases_records_fills_gaps_and_mends_itself(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    mirror, records = mirror_of(enrolled), [*records_at(Path(__file__).with_name("earlier") / "chain.jsonl")]
    assert mirrored(mirror, records) == []
    for count in (1, 150):
        records += chain(count, records[-1])
        records[-1] = enrolled.committed(records[-1])
        assert mirrored(mirror, records) == [each.body for each in records]
    next(enrolled.config(AUDITOR).data_dir.glob("ledger-mirror-*.sqlite")).write_bytes(b"damage" * 1000)
    assert mirrored(mirror, records) == []
    assert mirrored(mirror, records) == [each.body for each in records]


def test_it_takes_no_record_to_which_no_genuine_one_leads(tmp_path):
    enrolled, records = Enrolled(tmp_path, 1), chain(3)
    records[2] = enrolled.committed(records[2])
    records[1] = replace(records[1], price=900.0)
    assert mirrored(mirror_of(enrolled), records) == [records[2].body]
    assert mirrored(mirror_of(enrolled), records[:2]) == [records[2].body]


@pytest.mark.processes
def test_the_market_goes_on_if_the_auditor_and_later_the_coordinator_lose_their_disks(tmp_path):
    """The first gate was so long ago that hosts no longer hold the first records."""
    with Enrolled(tmp_path, 2, "--period-s", 3, "--first-gate-at", int(time.time()) - 3 * 320) as enrolled:
        ledger, mirror = enrolled.config(COORDINATOR).ledger, mirror_of(enrolled)
        enrolled.start()
        enrolled.await_fresh(20)
        before = contents(ledger)
        for name in (AUDITOR, COORDINATOR):
            enrolled.stop(name)
            shutil.rmtree(enrolled.config(name).data_dir)
            enrolled.start(name)
            enrolled.await_fresh(20)
            eventually(lambda: len(mirror.read(0, len(before))) == len(before))
        assert contents(ledger)[: len(before)] == before
