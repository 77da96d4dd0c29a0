# N512: an altered concentrator had a record restored that was given up

Status: fixed

**How it showed.** A developer found it by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. After an override and a second restore, one host still held the records that were given up.
The concentrator said that the auditor's newest claim descended from them. The leader restored them, over those that the fleet had acted on.

**Cause.** A cell answered `TraceChain` with bare pairs of hashes.

**Fix.** It sends the records' headers, and the leader works out the hashes.

**Test.** `test_n512_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`. With the same lie in the old message, it failed before.

**Cost.** A larger reply, only after an override.

An independent tester read the fix, and found no way round it. It was not attacked on real processes.
