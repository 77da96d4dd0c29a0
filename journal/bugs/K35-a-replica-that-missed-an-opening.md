# K35. A log that is put back opens a second set at a replica that missed the first

Status: open

- **Found by** an attack on the auditor, as what was left of [H11](H11-auditor-put-back.md).
- **How it showed.** A second exact total shows one home's bid.
- **Cause.** A replica knows only what it has read.
- **Failed attempt.** A replica opened nothing new unless etcd could [trace the interval](K51-a-power-cut-at-every-replica.md). But a blackout of the members looks like a restore. In the simulator, one of 2 s then cost the interval at six steps of six, where it now costs none. Replicas that ask each other would avoid that, and were not built. A lone auditor that is put back with its memory is M2.
- **Test.** `test_a_replica_that_was_never_asked_opens_no_second_set_on_a_copy[False]` is expected to fail.
