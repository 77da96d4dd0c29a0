# N310: a hold took from an old journal whether a generator was out

Status: fixed

**How it showed.** A developer found it by reading, in the work on [N221](N221-restart-after-a-gate-frees-a-generator.md), and then in the simulator. A host restarted on an old disk, with no boot and no leader in reach.
A generator that had been taken out since the copy was told its least output, where it had zero. One that had been put back was told zero.

**Cause.** A hold took its setpoints from the note of the last ones, but the list of generators that are out from the journal's newest record.

**Fix.** While the note is newer than the journal, the list comes from the note too.

**Test.** `test_n310_*` in `tests/services/host/test_taking_up.py`. Both cases failed before.

**Cost.** None seen.

An independent attack, on real processes, put a boot in place of the restart, and found [N381](N381-equipment-says-who-is-out.md). The tests fail without the fix.
