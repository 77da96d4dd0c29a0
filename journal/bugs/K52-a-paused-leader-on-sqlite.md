# K52. With SQLite, a paused leader blocked the others

Status: fixed

- **Found by** a reading of the manual.
- **How it showed.** No record was written until the leader woke or died.
- **Cause.** The lead was a lock, which the kernel frees only at its holder's death.
- **Fix.** The holder writes a beat into the lock's file, from the thread that renews etcd's lease too. A rival deletes a file whose beat has stopped for 2.6 s. 0.3.0 already took a deleted file for a lost lead. Sealed totals are fenced, as on etcd.
- **Test.** `test_a_paused_leader_is_replaced_and_finds_that_out_when_it_wakes`.
- **Left.** A pause within the append itself holds SQLite's own lock.
