# A shortage's record says how far each generator moves

## The problem

From the third shortage or surplus running, a generator moves by half a ramp, but the record repeated its old line ([N91](../bugs/N91-limits-for-holding.md)). The fault model's M5 excuses the move, and not the ledger's silence.
The step depends on limits that are in no row of the pass, so only the generator's host knows it.

## Options

Only the last was built.

| option | why not |
|---|---|
| Move it to its offer at the cap, which the auditor has proved | a whole ramp can overshoot, and departs further from promise 4 ([N10](../bugs/N10-shortage-of-ramp.md)) |
| Report it afterwards, in the next record | a host that moves and then dies leaves the ledger wrong |
| Send it with the generator's row | every pass would carry it through the cells and the sealed totals, for a rare case |
| Ask the generators' hosts once the imbalance is found | one more round trip, only then. It keeps no state, so a new leader just asks again |

## The choice

Each host signs its generators' steps, with the last record's hash. The record lists them in `steps`, the auditor checks the signatures, and **a generator that is not listed holds.** So a lost answer delays a step, and never makes the ledger wrong.
A silent host adds at most 2 s to an interval that is stale anyway.

Two cases did not fit at first.

- A generator with nothing to hold is commanded by its household, to a point that the host did not know. It now states that point as its limits.
- A gateway moves its generator by itself, and no host learns how far. But its offer is cut to its ramp, and the auditor has already opened that at the cap. So the record also has `offers`, and two in a row show the move.
