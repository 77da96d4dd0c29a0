# K52. With SQLite, a paused leader blocked the others

Status: partly fixed

- **Found by** a reading of the manual.
- **How it showed.** No record was written until the leader woke or died.
- **Cause.** The lead was a lock, which the kernel frees only at its holder's death.
- **Fix.** The holder writes a beat into the lock's file, from the thread that renews etcd's lease too. A rival deletes a file whose beat has stopped for 2.6 s. 0.3.0 already took a deleted file for a lost lead. Sealed totals are fenced, as on etcd.
- **Test.** `test_a_paused_leader_is_replaced_and_finds_that_out_when_it_wakes`.
- **Left.** A pause within the append itself holds SQLite's own lock. An append took 3.4 ms, so that is about one pause in 90,000.
- **Failed attempt.** We paused a writer that did nothing but append, 60 times in each way. It blocked a rival all 60 times. With the appends in a helper process, that was 0 times if only the writer was paused, and 39 if the helper was too. A frozen container or a hung disk stops both, and nobody can take a lock from a process without killing it. So a further process for each coordinator would cover only a signal by hand, and was left out.
