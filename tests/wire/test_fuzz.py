from benchmarks.fuzz_frames import fuzz


def test_hostile_frames_are_accepted_or_refused_and_never_crash_a_decoder():
    decoders = ("framing", "message", "record", "directory")
    expected = {(decoder, outcome) for decoder in decoders for outcome in ("accepted", "refused")}
    assert set(fuzz(10_000, seed=1)) == expected
