# N810: the outside verifier called a true ledger altered

Status: fixed

**Found by** an independent test of the ledger, on real processes.

**How it showed.** Once a price had been posted, it said that a record did not match its hash.

**Cause.** It left a record's further fields out of the hashed bytes. So did the testbed's judge.

**Fix.** Both append them.

**Test.** `test_further_fields_are_accepted_unless_they_are_dropped`.
