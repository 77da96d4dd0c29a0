# N652: with both keys ended, hosts that were ahead counted as empty, and confirmed records were written over

Status: fixed

**How it showed.** An independent tester, on real processes, while attacking [N551](N551-healing-past-an-ended-key.md). The coordinator's key was changed, and ended from interval 2 on. Some records later the auditor's was too.
Before the next record the ledger and the auditor's log were lost, and a backup was restored. With no override, the leader wrote stale records 2 and 3 in place of fresh ones that every host still held. All hosts were then `on another chain`.
An earlier tester had met the same cause with one key, ended over 64 intervals back.

**Cause.** A host counted as empty if the first record that it showed was under an ended key, since it would drop those. But it keeps them if its newest is under another key.
N551 hid that only while the leader could verify the newest.

**Fix.** It counts as empty only if the last that it shows is under an ended key too. Otherwise it is ahead, and the leader waits for a backup or an override. In the first case nothing is now written. In the earlier tester's, all 89 records come back.

**Test.** `tests/findings/test_n652_hosts_that_are_ahead_counted_as_empty.py`. Without concentrators the records were written over before.

**Cost.** The market waits for the operator in that case. The records can't come back from the hosts, since none has a countersignature that counts.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
