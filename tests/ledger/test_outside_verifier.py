"""Somebody with nothing but docs/record-format.md can verify a ledger."""

import hashlib
import json
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.market.price_marks import PriceMark
from hushgrid.protocol.record import Record
from hushgrid_testbed.check.records import Entry, hash_of
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, output_of
from tests.ledger import outside_verifier as outside
from tests.records import with_lists
from tests.support import eventually

_FIELDS = [name for row in outside.ROWS for name in row]
_KEY = Ed25519PrivateKey.generate()
_KEYS = [(_KEY.public_key(), None)]
_WITHOUT_HUSHGRID = (
    "import runpy, sys; sys.modules.update(hushgrid=None, hushgrid_testbed=None, hushgrid_etcd=None); "
    f"runpy.run_path({outside.__file__!r}, run_name='__main__')"
)


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    """From real processes: fresh with a host left out, stale for want of an auditor, and fresh again."""
    folder = tmp_path_factory.mktemp("ledger")
    with Enrolled(folder, 3, "--period-s", 3, "--min-share", 0.5) as enrolled:
        enrolled.start(AUDITOR, COORDINATOR, "host-0", "host-1")
        enrolled.await_fresh(20)
        enrolled.stop(AUDITOR)
        eventually(lambda: int(enrolled.generator()["stale_for"]) > 1)
        enrolled.start(AUDITOR, "host-2")
        enrolled.await_fresh(30)
    export = folder / "records.jsonl"
    output_of("ledger", "export", enrolled.machine(COORDINATOR) / "node.toml", "--out", export)
    directory, authority = enrolled.grid / "directory.signed", enrolled.machine(AUDITOR) / "authority.crt"
    records = [json.loads(line) for line in export.read_text().splitlines()]
    fresh = [record["interval"] for record in records if record["status"] == "fresh"]
    return SimpleNamespace(
        files=[export, directory, authority],
        keys=outside.auditor_keys(directory.read_bytes(), authority.read_bytes()),
        records=records[: fresh[-1] + 1],
        head=records[-1]["hash"],
        stale=max(set(range(fresh[-1])) - set(fresh)),
    )


def _verify(records, keys):
    return outside.verify(map(json.dumps, records), keys)


def _altered(records, interval, name):
    match value := records[interval][name]:
        case None:
            other = 1
        case dict():
            other = value | {"9": -1.0}
        case list():
            other = [*value, 99]
        case str() if name == "status":
            other = "fresh" if value == "stale" else "stale"
        case str():
            other = value[:-1] + ("1" if value[-1] == "0" else "0")
        case _:
            other = value - 1
    return [record | {name: other} if record["interval"] == interval else record for record in records]


def _hashed_again(records):
    """As a forger who holds the ledger would."""
    chain = []
    for record in records:
        linked = record | {"prev_hash": chain[-1]["hash"] if chain else None}
        chain.append(linked | {"hash": hashlib.sha256(outside.hashed_bytes(linked)).hexdigest()})
    return chain


def test_the_page_lists_the_fields_that_the_verifier_hashes():
    page = (Path(__file__).parents[2] / "docs/record-format.md").read_text()
    section = page.split("## The hashed bytes")[1].split("\n#")[0]
    first_cells = re.findall(r"^\| (`[^|]+) \|", section, re.MULTILINE)
    assert [re.findall(r"\w+", cell) for cell in first_cells] == outside.ROWS
    assert "| `version` | integer: 6 |" in section


@pytest.mark.processes
def test_a_real_ledger_is_accepted_where_hushgrid_cant_be_imported(ledger):
    assert any(record["left_out"] and record["countersignature"] for record in ledger.records)
    assert ledger.records[ledger.stale]["price"] is not None
    ran = subprocess.run([sys.executable, "-I", "-c", _WITHOUT_HUSHGRID, *ledger.files], capture_output=True)
    assert ran.returncode == 0 and ran.stdout.decode().strip() == ledger.head, ran.stderr


@pytest.mark.processes
def test_the_coordinators_signature_is_as_the_page_says(ledger):
    charter = msgspec.msgpack.decode(ledger.files[1].read_bytes()[16:])[1][0]
    keys = [[key for key, _ in own] for own in msgspec.msgpack.decode(charter[64:])[11]]
    for record in ledger.records:
        asked = record | {"signature": None, "countersignature": None, "ratio_terms": [], "outlooks": []}
        signed = b"hushgrid record 1\0hushgrid requested " + outside.hashed_bytes(asked)
        key = Ed25519PublicKey.from_public_bytes(keys[record["coordinator"]][-1])
        assert outside.is_signed(key, bytes.fromhex(record["signature"]), signed)


def test_a_ledger_of_version_1_is_accepted():
    lines = (Path(__file__).parent / "earlier/fec1eb0.jsonl").read_text().splitlines()
    assert outside.verify(lines, []) == json.loads(lines[-1])["hash"]


def test_further_fields_are_accepted_unless_they_are_dropped():
    record = Record(interval=0, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
    further = {"price_mark": PriceMark(((1, 12, 5),), 0), "later_fields": (b"\x01",)}
    record = msgspec.structs.replace(with_lists(record, [], [], enrolled=[1]), **further)
    signature = _KEY.sign(b"hushgrid countersignature 1\0" + record.countersigned_part)
    record = msgspec.structs.replace(record, countersignature=signature.hex())
    line = json.loads(json.dumps(record.to_json()))
    assert _verify([line], _KEYS) == record.hash == hash_of(msgspec.convert(line, Entry))
    with pytest.raises(outside.Altered):
        _verify(_hashed_again([line | {"later_fields": line["later_fields"][:1]}]), _KEYS)


@pytest.mark.parametrize("left_out", [[], [0], [4095, 4096, 70_000, 2**25 - 1]])
def test_lists_under_a_hash_tree_are_accepted_unless_they_are_altered(left_out):
    record = Record(interval=0, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
    record = with_lists(record, left_out, left_out[1:2], enrolled=[*range(1, 200), *left_out])
    signature = _KEY.sign(b"hushgrid countersignature 1\0" + record.countersigned_part)
    record = msgspec.structs.replace(record, countersignature=signature.hex())
    line = json.loads(json.dumps(record.to_json()))
    assert _verify([line], _KEYS) == record.hash == hash_of(msgspec.convert(line, Entry))
    for name in ("left_out", "not_acted", "lists_root"):
        (forged,) = _altered([line], 0, name)
        assert hash_of(msgspec.convert(forged, Entry)) != record.hash
        with pytest.raises(outside.Altered):
            _verify(_hashed_again([forged]), _KEYS)


@pytest.mark.processes
def test_every_alteration_is_rejected(ledger):
    records, newest = ledger.records, len(ledger.records) - 1
    assert _hashed_again(records) == records
    forgeries = [_altered(records, at, name) for at in (ledger.stale, newest) for name in [*_FIELDS, "hash"]]
    forgeries += [records[1:], records[:-2] + records[-1:], [*records[:-2], records[-1], records[-2]]]
    for forgery in forgeries:
        with pytest.raises(outside.Altered):
            _verify(forgery, ledger.keys)

    for at in (ledger.stale, newest):
        for name in set(_FIELDS) - {"prev_hash"}:  # which hashing again restores
            with pytest.raises(outside.Altered):
                _verify(_hashed_again(_altered(records, at, name)), ledger.keys)

    for keys in ([], [(key, newest - 1) for key, _ in ledger.keys]):
        with pytest.raises(outside.Altered, match="not countersigned"):
            _verify(records, keys)
    _, directory, authority = (path.read_bytes() for path in ledger.files)
    with pytest.raises(outside.Altered, match="directory"):
        outside.auditor_keys(directory[:-1] + bytes([directory[-1] ^ 1]), authority)
