# K14: a home that acted, and whose word was lost, is not paid

Status: partly fixed

**Found by** reading the design of [receipts](../design/receipts.md).

**Fixed.** A word that reached a leader now outlasts it: see [C1](C1-not-acted-names-homes-that-acted.md).

**Left.** The home's line fails between its act and its answer, and stays down until the next record. Or the leader dies before it
has saved that answer, and the home stays away as long. It loses one interval's credit.

The fix would be a list of late receipts in a later record. That was not built. It needs a new field in the header, which an auditor
of 0.3.0 refuses to sign, so leader and auditor would first have to agree on it.

**Test.** `test_a_home_whose_line_fails_between_its_act_and_its_word_is_not_named` is expected to fail.
