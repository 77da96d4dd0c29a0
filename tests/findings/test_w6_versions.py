"""W6: nothing had a version, so adding a field made every ledger unreadable.

The fixture is the ledger of a run of commit fec1eb0, and that commit's export of it.
"""

import shutil
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from hushgrid.ledger.chain import linked
from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.ledger.source import records_at
from hushgrid.ledger.sqlite import SqliteLedger
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import BadRecord, parse_record
from hushgrid_testbed.simulator.machines import EPOCH
from tests.findings.simulated import steady
from tests.protocol.simulated.support import cluster_for

DATA = Path(__file__).with_name("data")


def test_a_ledger_of_the_first_version_verifies_and_is_continued(tmp_path):
    path = Path(shutil.copy(DATA / "first-version.db", tmp_path))
    old = list(records_at(path))
    assert old == list(records_at(DATA / "first-version.jsonl"))

    cluster = cluster_for(steady(10, 5), timetable=Timetable(10.0, EPOCH - 25, 5.0, 5))
    cluster.ledger.records += old
    cluster.ledger.confirmed += old
    cluster.run()
    with closing(SqliteLedger(path)) as ledger:
        assert ledger.lead()
        for record in cluster.ledger.records[len(old) :]:
            ledger.append(record)

    whole = list(records_at(path))
    assert [(r.to_json().get("version"), r.status) for r in whole] == [(1, "fresh")] * 3 + [(6, "fresh")] * 2
    assert list(linked(from_jsonl(jsonl_lines(whole)))) == whole


def test_a_record_from_a_later_release_says_to_upgrade():
    with pytest.raises(BadRecord, match="upgrade"):
        parse_record(msgspec.msgpack.encode([99, *range(60)]))


@pytest.mark.parametrize("frame", [["Heartbeat", 1, 2], [99, ["Heartbeat", 1, 2]]], ids=["first", "later"])
def test_a_message_of_another_version_is_told_from_rubbish(frame):
    with pytest.raises(m.Malformed, match="version"):
        m.decode(msgspec.msgpack.encode(frame))
