import pytest

from benchmarks.transport.fuzz_frames import fuzz
from hushgrid.protocol.messages import Dispatch, Malformed, RecoveryReply, decode, encode


def test_hostile_frames_are_accepted_or_refused_and_never_crash_a_decoder():
    decoders = ("framing", "message", "record", "directory")
    expected = {(decoder, outcome) for decoder in decoders for outcome in ("accepted", "refused")}
    assert set(fuzz(10_000, seed=1)) == expected


def test_a_small_frame_cannot_ask_for_millions_of_objects():
    empty = memoryview(b"")
    with pytest.raises(Malformed):
        decode(encode(RecoveryReply(1, 1, [empty] * 100_000, [])))
    with pytest.raises(Malformed):
        decode(encode(Dispatch(1, dict.fromkeys(range(200_000), 0.0))))
