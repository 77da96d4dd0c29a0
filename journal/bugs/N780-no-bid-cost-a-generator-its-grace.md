# N780: a generator that had no bid at one gate had no grace at the next

Status: fixed

**Found by** an independent test of the fix for [C2](C2-a-frozen-broker-drops-a-generator.md), on real processes.

**How it showed.** A silence of 9 s at the second gate gave a fresh price of 17,500 in place of 85.

**Cause.** Every host that a plan had gone without counted as waited for in vain, even one that had refused at once.

**Fix.** Only a host that was silent does.

**Test.** `test_a_generator_that_had_no_bid_at_one_gate_still_has_its_grace_at_the_next`.
