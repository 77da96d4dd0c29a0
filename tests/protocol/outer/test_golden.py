"""The outer layer only gains. If one of these fails, nodes that are already out can't read this release."""

import json

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec import inspect, msgpack

from hushgrid.fleet import invitations
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.held import open_bundle
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from hushgrid.transport.beacon import Beacon
from tests.protocol.outer import pin
from tests.protocol.outer.support import AUTHORITY_KEY, types_in

GOLDEN = json.loads(pin.GOLDEN_FILE.read_text())


def only_gained(old, new):
    if isinstance(old, list):
        return isinstance(new, list) and len(new) >= len(old) and all(map(only_gained, old, new))
    if isinstance(old, dict):
        return all(key in new and only_gained(item, new[key]) for key, item in old.items())
    return (type(old), old) == (type(new), new)


def test_a_struct_keeps_its_fields_and_gains_others_only_at_its_end_and_with_defaults():
    shapes = pin.shapes()
    for name, pinned in GOLDEN["shapes"].items():
        assert shapes[name][: len(pinned)] == pinned, name
        assert all(" = " in field for field in shapes[name][len(pinned) :]), name


@pytest.mark.parametrize("tag", GOLDEN["frames"])
def test_a_pinned_frame_is_read_and_written_as_it_was(tag):
    frame = bytes.fromhex(GOLDEN["frames"][tag])
    assert frame.startswith(b"\x92\x0a")
    assert only_gained(msgpack.decode(frame), msgpack.decode(m.encode(m.decode(frame))))


def test_the_pinned_beacon_is_read_and_written_as_it_was():
    beacon = bytes.fromhex(GOLDEN["beacon"])
    written = msgpack.encode(msgpack.decode(beacon, type=Beacon))
    assert only_gained(msgpack.decode(beacon), msgpack.decode(written))


def test_the_handshake_the_record_and_what_is_signed_keep_every_byte():
    written = pin.fixed_bytes()
    assert {name: written[name].hex() for name in GOLDEN["fixed"]} == GOLDEN["fixed"]
    assert parse_record(written["record"]) == pin.record()


def test_the_pinned_renewal_is_read_at_both_ends():
    request, answer = (bytes.fromhex(GOLDEN["renewal"][name]) for name in ("request", "answer"))
    invitations.Request.check(request, pin.HOMES_KEY.public_key())
    assert invitations.open_answer(AUTHORITY_KEY.public_key(), request, answer, pin.HOMES_KEY) == pin.RENEWED


def test_the_pinned_directory_of_a_home_opens():
    key, bundle = (bytes.fromhex(GOLDEN["directory"][name]) for name in ("authority", "bundle"))
    cell = open_bundle(Bundle.decode(bundle), Ed25519PublicKey.from_public_bytes(key)).fleet
    assert (cell.agent_numbers.tolist(), cell.rating_kw.tolist()) == ([10, 40, 70, 100], [11, 14, 17, 20])
    assert (cell.limits, cell.protocols.at(0)) == ((-500, 3000), 10)


def test_no_field_has_a_closed_list_of_words():
    closed = inspect.LiteralType | inspect.EnumType
    within = types_in(inspect.type_info(m.OuterMessage | m.BetweenServers))
    assert [kind for kind in within if isinstance(kind, closed)] == []


def test_no_outer_message_keeps_the_skipped_bytes_of_its_frame_in_memory():
    within = types_in(inspect.type_info(m.OuterMessage))
    assert [kind for kind in within if isinstance(kind, inspect.MemoryViewType | inspect.RawType)] == []
