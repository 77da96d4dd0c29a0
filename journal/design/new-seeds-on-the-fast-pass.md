# New simulator seeds on the fast pass

The aim was that 2,000 new full stories pass: 1,000 as drawn, 600 with `--cells` and 400 with `--grid`. **It was missed: 11 failed.** The judge was not changed.
A seed took 5 to 8 s of CPU on a busy machine.

## The runs

| commit | first seeds: as drawn, `--cells`, `--grid` | played | failed, of each |
|---|---|---|---|
| 8b08a12e | 41100000, 41110000, 41120000 | 800, 600, 400 | 3, 8, 3 |
| f67f68c1 | 42100000, 42110000, 42120000 | 300, 180, 120. The other 600 ran on a tree that had changed, and were not read | 2, 5, 1 |
| 39aaecc3 | 43100000, 43110000, 43120000 | 320, 200, 160 | 1, 1, 0 |
| **9dda3a46** | 44100000, 44110000, 44120000 | **1,000, 600, 400** | **5, 4, 2** |
| b14f1c2a | 45100000, 45110000, 45120000 | 600, 360, 240 | 4, 4, 1 |

Only the last has the last fix below. The rate was 0.7% before the fixes, and 0.3 to 1.3% in the later runs, so these runs can't show their gain.

## Fixed

Each has a scripted test that failed before.

| seed | cause | fix |
|---|---|---|
| 41110109, `--cells` | A host said hello from another broker, and was called silent 0.1 s later, before it had been asked again | A hello starts its debt anew, as any other answer did |
| 41120184, `--grid`, and 41110009, `--cells` | A host spoiled a total and withheld its evidence. Each plan waited 8 s for it | Once the total is true without it, it is out for the interval. The second seed is now fresh, but still takes over 20 s |
| 41120278, `--grid` | A host's clock was set right, and the one message that told it the time was lost. Its records were put off for half a period | They are not put off for a host that reports a jump |
| 43100192 | A generator was back just within its patience, and its `Begin` was lost. The next ask came 2 s later, so its time for work ran out, and the record had a false shortage | A host that says `not_begun` is begun again at once |

## Left as known issues

| kind | seeds at 9dda3a46 | cause |
|---|---|---|
| Over 20 s | 44100423, 44110177, 44110403, 44120282, 44120312 | In the earlier seeds that were traced, so many homes had crashed that the leader lacked its share. It then waits up to 10 s for the rest, and each new plan waits again for a host that never pays or has crashed again. These five and the six at b14f1c2a were not traced. The five have the same heavy churn |
| Healthy homes left out | 44100849, 44110199, 44110346 | A broker froze for 0.4 of a deadline of 15 or 25 s, well after the gate, so the grace ended first. In 44110199 that gave a shortage of 99 kW for 123. Only the last was traced. The three at b14f1c2a have the same blow |
| A sealed bid with no mask | 44100009, 44100447, 44100619 | A fleet has two homes, and one is down. The other's only neighbour is a host of generators, which counts as cover, so their tree's sum is that home's sealed bid. Reading it takes the auditor too. Two of the three also fail at 8b08a12e |

Seeds 42100283 and 42110123 of the second run have rows of their own: a thin line that was still busy with an earlier plan, and a lost record behind a slow delivery.
In 42120093, `--grid`, four of 44 devices did not work out the price of a late record. Its cause was not found.

## What failed

A host that alone had been lost a second time got no plan for its sake during 10 s. That mended two of five slow seeds, and cut a scripted case from five plans to three.
It was one more special case, and could delay a home that the leader needs, so it was left out. That scripted case is an expected failure in `test_short_deadlines.py`.

The stories draw a broker's fault under deadlines of 15 and 25 s, which the known issues say are too short for one. So some seeds will fail until either changes.
