# S9: one member stops the leader with a huge message, or fills a generator's memory

Status: fixed

**How it showed.** A 60 MB record in a `Hello`, or a 60 MB `Acted.idle`, stopped the leader, and its sender was never cut off. `Shares.digest` filled a neighbour's memory.

**Cause and fix.** Any host could send 64 MB, and some fields had no limit. [Frames and fields now have limits](../design/sizes.md), and a record's signature is checked before it is unpacked.

**Checked again** on real processes behind a broker, with the sender's own limit taken away.

| a host sends | result |
|---|---|
| 60 MB in each `Acted` | cut off and named; 5 intervals of 5 fresh; the leader peaked at 74 MB |
| 60 MB in each `Hello` | the same, 4 of 4. In a run with a deadline of 8 s the very first interval was stale; a leader that has just started waits 10 s for a missing host |
| 8 MB of `Shares.digest` a second, for 30 s | cut off; its victim went from 65 MB to 66 |

**Test.** `tests/protocol/test_message_sizes.py` and `tests/transport/test_hostile_members.py`. [H6](H6-one-frame.md) closes what was left.

**Cost.** See [sizes](../design/sizes.md).
