"""Damage to what is posted beside the ledger is never served as a price, and does not spread."""

import json
import re
import struct
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from hushgrid.console.alarms import Acknowledged, acknowledgements, with_acknowledgement
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.sqlite import SqliteLedger
from hushgrid.market.controls import Order, Posted, Reading, Span
from hushgrid.protocol.ledger import Unavailable
from tests.console.support import GRID, Site, command
from tests.ledger.support import ALL, Cluster, chain, database, eventually, fill, held_by

POSTED = Posted((Order("ana", 1.0, {120: True}),), Reading(3, 20.0), (Span(0, 9, 60.5),))
PRICE = struct.pack(">d", 60.5)


def flip_a_bit_of_the_price(file: Path) -> None:
    with file.open("r+b") as out:
        for found in re.finditer(re.escape(PRICE), out.read()):
            out.seek(found.start() + 1)
            out.write(bytes([PRICE[1] ^ 16]))


def test_no_altered_byte_and_no_cut_gives_other_posts() -> None:
    data = POSTED.to_bytes()
    assert Posted.from_bytes(data) == POSTED
    for at, byte in enumerate(data):
        altered = [data[:at] + bytes([other]) + data[at + 1 :] for other in range(256) if other != byte]
        for damaged in (*altered, data[: max(at, 1)]):
            posted = Posted.from_bytes(damaged)
            assert (posted.orders, posted.reading, posted.wholesale) == ((), None, ())
            assert posted.was_damaged


def test_what_an_earlier_release_posted_is_read() -> None:
    fields = {"orders": POSTED.orders, "reading": POSTED.reading, "wholesale": POSTED.wholesale}
    for earlier in (fields, fields | {"first_gate_at": None}):
        assert Posted.from_bytes(msgspec.msgpack.encode(earlier)) == POSTED
    assert Posted.from_bytes(b"") == Posted()


def test_damage_is_not_served_and_is_reported_until_the_operator_posts_again(tmp_path, capsys) -> None:
    site = Site(tmp_path)
    untouched, client = site.at_gate(), site.client(site.board())

    def problems() -> list[str]:
        site.report()
        command("status", site.config_file, "--json")
        return [problem["code"] for problem in json.loads(capsys.readouterr().out)["problems"]]

    prices = {"first_interval": 0, "per": "MWh", "prices": [60.5]}
    assert client.post("/api/prices", json=prices).is_success
    priced, stored = site.at_gate(), tmp_path / "ledger.db.grid"
    stored.write_bytes((int.from_bytes(data := stored.read_bytes()) ^ 1 << 100).to_bytes(len(data)))
    assert site.at_gate() == priced != untouched  # from the coordinator's copy
    (tmp_path / "data/posts.grid").unlink()
    client = site.client(site.board())
    assert site.at_gate() == untouched
    assert problems() == ["posts_damaged"]
    assert client.post("/api/meter", json={"import_kw": 20}).is_success
    assert client.get("/api/controls").json()["wholesale_price"] == GRID.wholesale_price
    assert problems() == ["posts_damaged"]
    assert client.post("/api/prices", json=prices).is_success
    assert problems() == []


def test_a_file_that_is_cut_to_nothing_is_reported(tmp_path, capsys) -> None:
    site = Site(tmp_path)
    site.client(site.board()).post("/api/prices", json={"first_interval": 0, "per": "MWh", "prices": [60.5]})
    (tmp_path / "ledger.db.grid").write_bytes(b"")
    site.report()
    command("status", site.config_file, "--json")
    assert "posts_damaged" in capsys.readouterr().out


def test_a_leader_does_not_take_a_file_that_it_cannot_read_for_no_posts(tmp_path) -> None:
    (tmp_path / "ledger.db.grid").mkdir()
    with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger, pytest.raises(Unavailable, match="grid"):
        ledger.notice("grid")


def test_no_flipped_bit_gives_another_acknowledgement() -> None:
    """One that was dated in the future would silence its alarm for good."""
    given = Acknowledged(by="ana", at=1.8e9)
    data = with_acknowledgement(b"", "stale", given)
    assert acknowledgements(data) == {"stale": given}
    for bit in range(8 * len(data)):
        assert not acknowledgements((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))


@pytest.mark.processes
def test_one_members_damage_does_not_spread(tmp_path) -> None:
    with closing(Cluster(tmp_path / "etcd", tls=False)) as cluster:
        cluster.heal()
        fill(cluster.ledger, chain(1))
        file = database(cluster.disks[0])
        with closing(open_notices(cluster.ledger)) as notices:
            eventually(lambda: notices.change("grid", lambda _: POSTED.to_bytes()))

        def held(number: int) -> bytes:
            with closing(open_notices(held_by(cluster, number))) as notices:
                return notices.notice("grid")

        eventually(lambda: PRICE in file.read_bytes())
        eventually(lambda: flip_a_bit_of_the_price(file) or held(0) != POSTED.to_bytes())
        with closing(open_notices(cluster.ledger)) as notices:  # it asks member 0 first
            reading = Reading(4, 21.0)
            eventually(
                lambda: notices.change(
                    "grid", lambda old: Posted.from_bytes(old).with_reading(reading).to_bytes()
                )
            )
        for number in ALL:
            eventually(lambda number=number: Posted.from_bytes(held(number)).reading == reading)
            assert Posted.from_bytes(held(number)) == POSTED.with_reading(reading)
