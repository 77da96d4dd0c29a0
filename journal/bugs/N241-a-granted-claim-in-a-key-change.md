# N241: in a change of key, a new leader passed over a claim that most hosts had granted

Status: fixed

**How it showed.** An independent tester, in the simulator, at the limit of [N141](N141-claims-in-a-key-change.md). It was not run on real processes.
The auditor was away, and hosts of 10 of the 18 agents granted a claim under a replaced key. Two of them followed its record. The ledger lost it while those two were away, and the next leader wrote another.

**Cause.** Such a claim is believed only from hosts with half of the agents. One that fewer showed was passed over, though the absent hosts might have granted it too.

**Fix.** The leader waits while those that show it and those that are missing have most of the agents. A record under such a key is restored if half of the agents' hosts hold it or granted its claim. No host counts for both.

**Test.** `n241` in `tests/protocol/simulated/test_claims.py`. It forked in all three layouts before.

**Failed attempt.** With the wait alone, the leader waited for ever. A host that holds the record shows no claim, so neither count reached half.

**Cost.** In a change of key, a new leader may wait for hosts that it could have done without. So can a thief of a replaced key make it, with one host, while about half are away. `revoke --superseded` ends both.

An independent review read the fix, and found nothing new. Its test fails without it.
