"""Each reader of the outer layer skips what a later release has added, and still refuses rubbish."""

import importlib.util
import json
from contextlib import ExitStack, closing
from unittest import mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hushgrid.fleet import invitations
from hushgrid.fleet.chain_listing import ChainListing, LedgerPlace
from hushgrid.fleet.directory import parts
from hushgrid.fleet.directory.charter import Charter, RecordKey
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.ledger.export import from_jsonl
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import BadRecord, Record, parse_record
from hushgrid.protocol.signing import open_records
from hushgrid.system.errors import Rejected
from hushgrid.transport.beacon import BrokerTrial
from hushgrid.transport.session import Session
from tests.authority.enrolled import Enrolled
from tests.fleet.support import Signer
from tests.protocol.outer import pin
from tests.protocol.outer.support import (
    AUTHORITY_KEY,
    FROZEN_KINDS,
    LATER,
    example,
    identity_of,
    later_frame,
    with_later_fields,
)
from tests.transport.clients import Host, memory_to_read
from tests.transport.support import Brokered


def as_received(kind):
    return m.decode(m.encode(example(kind)))


@pytest.mark.parametrize("kind", FROZEN_KINDS, ids=lambda kind: kind.__name__)
def test_unknown_fields_are_skipped_at_every_depth(kind):
    message = as_received(kind)
    assert m.decode(later_frame(message), from_a_host=issubclass(kind, m.SentByHosts)) == message


@pytest.mark.parametrize("from_a_host", [False, True])
@pytest.mark.parametrize("frame", [[9, ["Ping"]], [9, ["Acted", 1]], [10, ["Update", LATER]], [300, ["Row"]]])
def test_a_frame_of_another_release_is_told_from_rubbish(frame, from_a_host):
    with pytest.raises(m.OtherVersion):
        m.decode(msgpack.encode(frame), from_a_host=from_a_host)


@pytest.mark.parametrize("from_a_host", [False, True])
@pytest.mark.parametrize("frame", [[10, ["Acted", "x"]], [10, []], [10, [7]], [-1, ["Ping"]], "Ping", [10]])
def test_rubbish_is_still_rubbish(frame, from_a_host):
    with pytest.raises(m.Malformed) as refused:
        m.decode(msgpack.encode(frame), from_a_host=from_a_host)
    assert refused.type is m.Malformed


@pytest.mark.parametrize("word", ["two words", "\x1b[2J", "<b>", "0.3.0\n", "x" * 65])
def test_a_word_that_will_be_shown_can_hold_nothing_else(word):
    with pytest.raises(m.Malformed):
        m.decode(m.encode(replace(example(m.Hello), release=word)), from_a_host=True)


def test_only_the_frames_of_a_pass_take_the_number_of_a_new_protocol():
    spec = importlib.util.find_spec("hushgrid.protocol.messages.frames")
    later = importlib.util.module_from_spec(spec)
    exec(spec.loader.get_source(spec.name).replace("IN_A_PASS = 10", "IN_A_PASS = 77"), vars(later))
    assert [m.decode(later.encode(example(kind))) for kind in FROZEN_KINDS] == [
        *map(as_received, FROZEN_KINDS)
    ]
    refusal = m.Refusal(1, "other_protocol")
    assert later.encode(refusal)[1] == 77 and later.decode(later.encode(refusal)) == refusal
    for writer, reader in ((later, m), (m, later)):
        with pytest.raises(m.OtherVersion):
            reader.decode(writer.encode(refusal))


def test_an_unknown_request_for_one_cell_does_not_spoil_the_other_orders():
    orders = as_received(m.Orders)
    later = replace(orders, requests=orders.requests | {999: ["Recount", LATER]})
    assert orders.requests and m.decode(later_frame(later)) == orders


def test_a_part_of_another_protocol_costs_only_the_request_that_needs_it():
    deliver, later_part = m.Deliver([b"record"], True, 1), ["Of11", LATER]
    requests = {1: replace(example(m.Sum), announce=later_part), 2: deliver}
    orders = m.decode(later_frame(replace(example(m.Orders), requests=requests, masses=later_part)))
    assert (orders.requests, orders.masses) == ({2: deliver}, None)


def test_an_unknown_reply_of_a_cell_counts_as_none():
    states = as_received(m.CellStates)
    (state,) = states.cells.values()
    later = replace(states, cells={1: state, 2: replace(state, reply=["Recounted", LATER])})
    assert m.decode(later_frame(later)).cells == {1: state, 2: replace(state, reply=None)}


@pytest.mark.processes
@pytest.mark.parametrize("tag", ["Ping", "Update"])
def test_what_is_skipped_is_never_built_and_nobody_is_blamed(tmp_path, tag):
    frame = msgpack.encode([m.OUTER, [tag, [[]] * 200_000]])
    with closing(Brokered(tmp_path)) as net, ExitStack() as stack:
        reader = Host(net, stack)
        peak_bytes = memory_to_read(reader, frame)
        assert peak_bytes < len(frame) and reader.cut_off() == {}
        assert (len(reader.heard), reader.dropped["other_version"]) == ((20, 0) if tag == "Ping" else (0, 20))


def test_a_handshake_may_go_on_after_its_certificate_and_that_is_signed():
    ends = [identity_of(peer) for peer in (pin.CALLER, pin.CALLEE)]
    for end in ends:
        end.certificate += msgpack.encode(LATER)
    caller = Session.call(ends[0], pin.CALLEE)
    for altered in (caller.greeting[:-1], caller.greeting + b"\0"):
        with pytest.raises(Rejected, match="forged"):
            Session.answer(ends[1], pin.CALLER, altered)
    callee = Session.answer(ends[1], pin.CALLER, caller.greeting)
    caller.welcomed(ends[0], callee.greeting)
    assert callee.open(caller.seal(b"frame"), 100) == b"frame"


def test_a_beacon_may_have_more_fields():
    trial = BrokerTrial(mock.Mock(**{"clock.now.return_value": 0.0}))
    trial.heard_beacon(b"subject", msgpack.encode(["north:7200", 1, False, 0, LATER]))
    assert trial.sender_is_new


def test_a_home_renews_with_an_authority_whose_answer_and_timetable_have_more_fields():
    key, request = pin.HOMES_KEY, invitations.Request.make(pin.HOMES_KEY)
    encrypted = invitations.encrypt_credentials(with_later_fields(pin.RENEWED), ExchangeKey(key).public)
    answer = invitations.sign_answer(AUTHORITY_KEY, request, encrypted)
    assert invitations.open_answer(AUTHORITY_KEY.public_key(), request, answer, key) == pin.RENEWED


def test_a_charter_may_have_more_fields_at_every_depth():
    chain = ChainListing(pin.RENEWED.timetable, example(LedgerPlace))
    charter = replace(
        Signer().charter, chain=chain, coordinators=("a:1",), record_keys=((example(RecordKey),),)
    )
    known = parts.decode(parts.encode(charter), Charter)
    assert parts.decode(msgpack.encode(with_later_fields(charter)), Charter) == known


def test_a_record_with_more_fields_is_verified_kept_and_exported_whole(tmp_path):
    enrolled = Enrolled(tmp_path, 1)
    home = enrolled.membership("host-0")
    record = enrolled.committed(replace(pin.record(), later_fields=(msgpack.encode(LATER),)))
    assert msgpack.decode(record.header)[-1] == LATER
    for sent in (record, record.excerpt_for(0)):
        assert [each.body for each in open_records([sent.body], home)] == [sent.body]
    assert [each.hash for each in from_jsonl([json.dumps(record.to_json()).encode()])] == [record.hash]
    for altered in ((), (msgpack.encode("other"),)):
        with pytest.raises(Rejected, match="unsigned_record"):
            open_records([replace(record, later_fields=altered).body], home)


def test_a_record_of_an_earlier_version_has_no_more_fields():
    old = Record(version=5, interval=0, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
    with pytest.raises(BadRecord):
        parse_record(msgpack.encode([*msgpack.decode(old.header), LATER]))
