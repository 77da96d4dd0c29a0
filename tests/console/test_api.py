import asyncio
import csv
import io
import json
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pyarrow.parquet as pq
import pytest
from starlette.exceptions import HTTPException

from hushgrid.console.records import Records
from hushgrid.console.replies import LongResponse, Slots
from hushgrid.ledger.chain import BrokenChain
from tests.console.support import LEFT_OUT, Site


def test_the_schedule_is_the_newest_record(site: Site) -> None:
    board = site.board()
    client = site.client(board)
    assert client.get("/api/schedule").status_code == 404
    for clearing_s in (2.5, 3.5):
        record = site.commit(homes_kw=9800.0)
        site.report(clearing_s={record.interval: clearing_s})
        site.refresh(board)
        schedule = client.get("/api/schedule").json()
        assert (schedule["hash"], schedule["price"]) == (record.hash, record.price)
        assert schedule["generators"] == {str(agent): kw for agent, kw in record.generators.items()}
        assert schedule["left_out"] == list(range(LEFT_OUT))
        assert schedule["unscheduled_kw"] == pytest.approx(2.0 * LEFT_OUT)
        assert (schedule["clearing_s"], schedule["warnings"]) == (clearing_s, [])
    assert client.get("/api/schedule/0").json()["clearing_s"] == 2.5, "kept after the coordinator forgot"
    assert client.get("/api/schedule/2").status_code == 404


def test_a_stale_schedule_says_why_and_claims_no_participation(site: Site) -> None:
    fresh = site.commit()
    site.commit(reason="shortage", imbalance_kw=2500.0)
    schedule = site.client(site.board()).get("/api/schedule").json()
    assert (schedule["status"], schedule["price"]) == ("stale", fresh.price)
    assert "2.5 MW" in schedule["explanation"]
    assert schedule["homes"] is schedule["unscheduled_kw"] is None


@pytest.mark.slow
def test_history_pages_through_old_and_recent_records_without_rereading(site: Site, monkeypatch) -> None:
    site.commit(450)
    board = site.board()
    client = site.client(board)

    def page_through() -> list[int]:
        seen, first = [], 0
        while first is not None:
            page = client.get("/api/history", params={"first": first, "limit": 70}).json()
            seen += [row["interval"] for row in page["intervals"]]
            first = page["next"]
        return seen

    assert page_through() == list(range(450))
    for call in ("head", "read"):
        monkeypatch.setattr(board.reader, call, lambda *_: pytest.fail("a request reached the ledger"))
    assert page_through() == list(range(450))
    assert [row["interval"] for row in client.get("/api/history?limit=2").json()["intervals"]] == [448, 449]
    assert client.get("/api/history?first=999").json() == {"intervals": [], "next": None}
    assert client.get("/api/history?limit=0").status_code == 400
    for path in ("/api/schedule", "/api/schedule/3", "/api/health", "/metrics", "/openadr3/events"):
        assert client.get(path).status_code == 200


def test_exports_hold_every_record(site: Site) -> None:
    site.commit(reason="deadline")
    head = site.commit(120)
    client = site.client(site.board())
    rows = list(csv.DictReader(io.StringIO(client.get("/api/export?format=csv").text)))
    table = pq.read_table(io.BytesIO(client.get("/api/export?format=parquet").content))
    assert [row["hash"] for row in rows] == table["hash"].to_pylist()
    assert (len(rows), rows[0]["reason"], rows[-1]["hash"]) == (121, "deadline", head.hash)
    assert json.loads(rows[-1]["left_out"]) == table["left_out"][-1].as_py() == list(range(LEFT_OUT))


def test_verification_rereads_the_ledger_and_finds_an_altered_record(site: Site) -> None:
    victim, head = site.commit(3), site.commit(3)
    client = site.client(site.board())
    intact = {"intact": True, "records": 6, "head_hash": head.hash, "problem": None}
    assert client.get("/api/verify").json() == intact
    with closing(sqlite3.connect(site.ledger_file)) as database, database:
        forged = msgspec.structs.replace(victim, price=1.0)
        database.execute("UPDATE records SET body = ? WHERE interval = 2", (forged.body,))
    found = client.get("/api/verify").json()
    assert not found["intact"] and "record 3" in found["problem"]
    with pytest.raises(BrokenChain):  # which makes the server cut the connection
        client.get("/api/export")
    assert site.client(site.board()).get("/api/schedule").status_code == 424, "a broken chain is not served"


def test_a_head_that_was_read_in_the_middle_of_a_restore_is_not_shown_as_the_newest(site):
    chain = [site.commit() for _ in range(3)]
    heads = iter([chain[2], chain[1], chain[2]])
    records = Records(SimpleNamespace(head=lambda: next(heads), read=lambda at, most: chain[at : at + most]))
    for _ in range(3):
        records.poll()
        assert (records.recent.head, records.recent.lost_interval) == (chain[2], None)


def test_a_slot_is_held_while_sending_and_free_before_the_client_sees_the_end() -> None:
    slots, free = Slots(1, "exports"), []

    async def chunks():
        yield b"a"

    async def send(_message) -> None:
        try:
            with slots.take():
                free.append(True)
        except HTTPException:
            free.append(False)

    scope = {"type": "http", "state": {"is_allowed": lambda: True}}
    asyncio.run(LongResponse(chunks(), "text/csv", slots)(scope, asyncio.Event().wait, send))
    assert free == [False, False, True]
