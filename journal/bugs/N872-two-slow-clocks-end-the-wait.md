# N872. Two slow clocks ended the wait for every host

Status: fixed

- **Found by** an independent test of the fix of K2.
- **How it showed.** With the coordinator's and the auditor's clocks 25 s slow, a lost record's interval got a second one.
- **Cause.** By the market's time, the leader had watched the ledger since before that gate.
- **Fix.** It goes by the hosts' time for this, if that is later.
- **Test.** `test_and_a_leader_whose_clock_has_gone_back_with_the_auditors`.
