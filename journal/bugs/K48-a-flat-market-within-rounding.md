# K48: a flat market is stale if its margin is within rounding

Status: open

**Found by** a review of eased tests. It is what is left of [W20](W20-rounding-called-a-surplus.md).

**Cause.** A proof rounds each fall of a bid down to a square, so a home's input can be 0.1 mW too high. The leader must allow for the worst case.

**Tried.** A second root for each price, which members of 128 kW or more already have. These are of one flat bid on 1,926 prices:

| roots | the bound at 400,000 homes | a proof | time to prove |
|---|---|---|---|
| one, as now | 42 W | 31.7 kB | 57 ms |
| two | 0.09 W | 62.6 kB | 70 ms |

That would end it. It was measured and not adopted: it doubles every home's proof in every interval, and hosts and servers of 0.3.0 could not share a pass with it.
The bug needs supply and demand to stay within 42 W at every price, and its result is a stale record, not a wrong one.

With two roots for every member, the three cases of `400_000_single_homes` pass, and so do the tests of slow homes and of messages' sizes. No others were run.
It is unfinished: the second root must follow the cell's protocol, in the prover and both verifiers. That would answer the objection about 0.3.0.

Rounding both ways was not built. A leader that chooses the participants defeats it, so the hard bound would only halve.

**Test.** The expected failures of `tests/protocol/simulated/test_rounding.py`.
