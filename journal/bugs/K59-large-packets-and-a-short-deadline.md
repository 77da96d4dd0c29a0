# K59. Lost large packets to etcd cost an interval with a short deadline

Status: partly fixed

- **Found by** an independent test, as what was left of [N401](N401-large-packets-to-the-ledger.md).
- **How it showed.** The lead moved 21 s after the gate.
- **Cause.** The lease's requests were small, so the fault showed only when a record was due.
- **Fix.** Each is padded to 2 kB, so the lease lapses. That costs a leader 10 kB/s.
- **Test.** `test_a_leader_whose_large_packets_are_dropped_loses_the_lead_before_it_has_to_write`.
- **The rest.** A path that drops only packets over 2 kB lets that lease through. So 30 s before a gate the leader also saves the last sealed totals again, and the lead moves if it can't. That is one more write an interval. `test_or_none` passes with its first fault.
- **Left.** Such a fault that begins in the last 30 s, or a period of 30 s or less, is found only after the gate.
