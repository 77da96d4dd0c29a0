# K35. A log that is put back opens a second set at a replica that missed the first

Status: open

- **Found by** an attack on the auditor, as what was left of [H11](H11-auditor-put-back.md).
- **How it showed.** A second exact total shows one home's bid.
- **Cause.** A replica knows only what it has read.
- **Failed attempt.** A replica opened nothing new unless etcd could [trace the interval](K51-a-power-cut-at-every-replica.md). But a blackout of the members looks like a restore. In the simulator, one of 2 s then cost the interval at six steps of six, where it now costs none.  A lone auditor that is put back with its memory is M2.
- **Second attempt.** After a break in its sight of an interval with no exact set, a replica logged its word, and opened nothing until every other had logged theirs after it.
  That refused the second set, also on a copy with older words. A simulated blackout cost no interval with two or three replicas.
  But it made the interval stale if one replica was away too, so `test_nothing_is_answered_before_it_is_in_the_log` failed. That can't be avoided: the absent replica may be the one that opened the first set.
  It was not run on a real etcd, where the loss of one site might count as both faults, and is not in the product.
- **Why it stays out.** That fault test has a replica lose its log for a second, hear from no other, and then open a set. A replica whose log was put back meanwhile, and whose partner opened a set and died, sees just the same.
  So no rule can pass that test and refuse here. To exempt the replica that began the interval would pass both tests and cure nothing, since the operator chooses whom to ask.
- **Test.** `test_a_replica_that_was_never_asked_opens_no_second_set_on_a_copy[False]` is expected to fail.
