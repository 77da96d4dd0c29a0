# K59. Lost large packets to etcd cost an interval with a short deadline

Status: fixed

- **Found by** an independent test, as what was left of [N401](N401-large-packets-to-the-ledger.md).
- **How it showed.** The lead moved 21 s after the gate.
- **Cause.** The lease's requests were small, so the fault showed only when a record was due.
- **Fix.** Each is padded to 2 kB, so the lease lapses. That costs a leader 10 kB/s. A probe between gates would have needed a job and a timer of its own.
- **Test.** `test_a_leader_whose_large_packets_are_dropped_loses_the_lead_before_it_has_to_write`.
- **Left.** A path that drops only packets over 2 kB is found as before.
