# N702. A replica that was paused between its read and its write signed a second record

- **Found by** an independent test of the fix of K4.
- **How it showed.** The other replica signed, the old head was written back, and the sleeper's write went through.
- **Cause.** The write compared only the head's value.
- **Fix.** It compares the revision too, and never opens a new connection, which could reach a restored member.
- **Test.** `test_a_replica_counts_a_break_if_a_write_that_it_never_saw_is_undone`.
