# Review of the tests and arguments of the commit, the auditor and leadership

A model read the diffs, up to 7e92a450. None of these tests was run.

| test or argument | verdict |
|---|---|
| `test_records_under_an_ended_key.py`, two tests | Stricter: no longer expected to fail, with the same bodies |
| `test_a_pass_can_be_ended_after_a_restart_with_a_new_key` | Stricter: unmarked, with a second restart and an expiry |
| `test_etcd.py`, two tests of a deposed leader | As strict. Only the patched module moved |
| `test_or_none` | An easier fault, as declared: it now drops renewals too. Loss of only the packets over 2 kB has no expected failure left. On real processes, loss above 1,400 bytes cost no interval at a deadline of 6 s, in one run |
| A slow auditor, the operator's override, a server that dies while a liar is sought, the pages' first gate | Stricter: their limits are back |
| `test_lost_records.py`, `test_old_directory.py` | The same cases, and one strict expected failure more in each |
| `test_a_power_cut_at_every_replica_costs_no_interval` | Stricter: the old case is unmarked |
| K2: copies that agree look like a power cut | Sound. But it is not all that is left: a wiped log still forks beside a running standby (N870), or two slow clocks (N872) |
| K5: a thief looks like a leader with dead hosts | A trade-off, not an impossibility. The auditor can tell that its log is lost, and the design note has a rule that closes it, at the cost of an override |
| K51: a lone auditor's disk can't tell a power cut from a restore | Sound for disks. The way through hosts was not built |
| K54: two members can't tell that a record is missing | Sound for the auditor's log. It does not cover the ledger, whose records the auditor gives back |
| K55: clocks that agree are believed | Sound after a boot. No fix was built for the other cases |
| K62: a writer in etcd stops the market | Sound while the writer keeps its key. It does not show that one deletion must stop the ledger |
