"""Two ends of a session, with the test as the broker between them."""

import os

import pytest

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.key_files import write_keys
from hushgrid.system.errors import Rejected
from hushgrid.transport.session import PART_BYTES, Session
from tests.transport.support import HOST_0, HOST_1, HOST_2, provision_small

LIMIT = 1 << 20


@pytest.fixture(scope="module")
def ids(tmp_path_factory):
    made = provision_small(tmp_path_factory.mktemp("fleet"))
    return [Identity(made.config_path(peer).parent, peer) for peer in (HOST_0, HOST_1, HOST_2)]


def pair(ids):
    caller = Session.call(ids[0], HOST_1)
    callee = Session.answer(ids[1], HOST_0, caller.greeting)
    caller.welcomed(ids[0], callee.greeting)
    return caller, callee


def parts(session, *frames):
    for frame in frames:
        session.queue(frame)
    return list(iter(lambda: session.queued_bytes and session.next_part(), 0))


def flipped(packet):
    return [packet[:at] + bytes([packet[at] ^ 1]) + packet[at + 1 :] for at in range(1, len(packet))]


@pytest.mark.parametrize("size", [0, 1, PART_BYTES, PART_BYTES + 1, 3 * PART_BYTES])
def test_frames_go_both_ways_and_cannot_be_read(ids, size):
    frame, ends = b"a bid of 5 kW. ".ljust(size, b"x")[:size], pair(ids)
    for sender, receiver in (ends, ends[::-1]):
        sent = parts(sender, frame)
        assert [receiver.open(part, LIMIT) for part in sent] == [None] * (len(sent) - 1) + [frame]
        assert not any(b"bid of" in part or b"x" * 8 in part for part in sent)


@pytest.mark.parametrize("lost", range(3))
def test_a_lost_part_costs_only_its_own_frame(ids, lost):
    caller, callee = pair(ids)
    frames = [os.urandom(3 * PART_BYTES) for _ in range(2)]
    sent = parts(caller, *frames)
    del sent[lost]
    assert list(filter(None, (callee.open(part, LIMIT) for part in sent))) == frames[1:]


def test_a_part_that_is_rewritten_reflected_or_replayed_is_refused(ids):
    caller, callee = pair(ids)
    early, late = parts(caller, b"early", b"late")
    for forged in [*flipped(late), *(late[:size] for size in range(len(late)))]:
        with pytest.raises(Rejected):
            callee.open(forged, LIMIT)
    assert callee.open(late, LIMIT) == b"late"
    for receiver, part in ((callee, late), (callee, early), (caller, late)):
        with pytest.raises(Rejected):
            receiver.open(part, LIMIT)


def test_a_whole_session_cannot_be_replayed_after_a_restart(ids):
    caller = Session.call(ids[0], HOST_1)
    hello, welcome = caller.greeting, Session.answer(ids[1], HOST_0, caller.greeting).greeting
    caller.welcomed(ids[0], welcome)
    with pytest.raises(Rejected):
        Session.answer(ids[1], HOST_0, hello).open(parts(caller, b"old")[0], LIMIT)
    with pytest.raises(Rejected):
        Session.call(ids[0], HOST_1).welcomed(ids[0], welcome)


def test_a_greeting_binds_both_nodes_and_the_authority(ids, tmp_path):
    caller, stranger = Session.call(ids[0], HOST_1), Authority.create()
    write_keys(tmp_path, stranger, stranger.issue(HOST_0, ids[0].key.public_key()), ids[0].key, durable=False)
    outsider = Session.call(Identity(tmp_path, HOST_0), HOST_1)
    misdirected = [(ids[2], HOST_0, caller.greeting), (ids[1], HOST_2, caller.greeting)]
    forged = [(ids[1], HOST_0, hello) for hello in (outsider.greeting, *flipped(caller.greeting))]
    for attempt in misdirected + forged:
        with pytest.raises(Rejected):
            Session.answer(*attempt)


def test_a_frame_beyond_the_limit_is_refused(ids):
    caller, callee = pair(ids)
    with pytest.raises(Rejected, match="oversized"):
        for part in parts(caller, bytes(LIMIT + 1)):
            callee.open(part, LIMIT)
