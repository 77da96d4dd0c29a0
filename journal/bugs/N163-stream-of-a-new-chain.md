# N163: after a new chain, a client that resumed the stream got no records

Status: fixed

**How it showed.** An independent tester found it, on real processes. After `new-chain` a client came back to `/api/stream` with `Last-Event-ID: 13`. It got health events, and none of the new chain's records.

**Cause.** An id is an interval, and one beyond the ledger's end was waited for.

**Fix.** An id beyond both the ledger's end and the timetable's present can't be this chain's, so the stream starts over. One that is only ahead of this console's ledger is still waited for, so a client that changes consoles never goes back.

**Test.** `tests/console/test_server.py`, which failed before.

**Cost.** None. Ids stay plain intervals, since clients read them as such. So a client that stays away until the new chain has passed its id resumes from that interval, and is not sent the earlier ones.
With no period there is no present to go by, so nothing changes.

**An independent attack** read the change, and reran the first case on real processes. It found nothing.
