# N401: a leader that could not get large packets to etcd kept the lead

Status: partly fixed

**How it showed.** An independent tester found it, on real processes. Packets over 1,400 bytes between the leader and etcd were dropped. All 5 intervals were stale, beside two healthy standbys.

**Cause.** Only the small requests of the election decided whether the ledger answered. The leader tried its append until the deadline, and then the small stale record got through.

**Fix.** A leader has no reach while a request that it needs has failed for 3 s, and the election's have not. So a standby offers to lead, and finishes the same interval.
A coordinator has none for 30 s after that has cost it the lead, so that a third gets its turn. The same holds after a `deadline` record in whose interval a request failed.

**What is left.** A lost request takes 4 s to fail, and the sealed totals get three tries before the append. With a deadline under about 25 s, the lead moves too late for the first interval.
In the tester's case, with a deadline of 12 s, one interval was stale where five had been. With 45 s none was, and the lead moved 21 s after the gate.

**Not done.** The lead could move as soon as the sealed totals fail. But a store that is too slow for them may still take the record ([N47](N47-sealed-totals-lost.md)). Leaders would then take turns, and lose an interval that one alone would clear.

**Test.** `tests/protocol/leadership/test_cut_from_the_ledger.py`. What is left is expected to fail.

**Cost.** If no coordinator can write a fresh record, they take turns at the lead until the deadline.

An independent review read the fix, and saw its tests fail without it. It found nothing, but ran no new case.
