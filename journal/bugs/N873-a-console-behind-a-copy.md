# N873. A console reissued an old price while a copy of its coordinator served the market

Status: fixed

- **Found by** an independent test of the fix of K60.
- **How it showed.** After the auditor's restart, the copy redialled first. The first one's API said 100 while devices had 900, and no alarm named a copy.
- **Cause.** A console that had once found its ledger whole never doubted it again.
- **Fix.** The coordinator reports that it is superseded, by a copy or a leader on another store, and why. Its console then answers 424 once a gate has passed.
- **Test.** `test_it_does_once_the_auditor_serves_a_leader_on_another_store`.
- **Left.** Either copy may win after the auditor's restart. Nothing tells them apart.
