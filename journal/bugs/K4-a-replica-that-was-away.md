# K4. A replica that was away signed a second record once the log was put back

- **Found by** an independent attempt to fork the ledger.
- **How it showed.** A thief of a coordinator's key got one record from each replica, for one interval.
- **Cause.** A replica believed the log across a time in which it had not watched it.
- **Fix.** It believes the log only [as far as it can trace its writes](../design/tracing-the-shared-log.md). The first fix brought N701 and N746, and left N702 and N703.
- **Test.** `test_a_replica_that_was_not_asked_signs_no_second_record_once_the_log_is_put_back`.
