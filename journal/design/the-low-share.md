# The share falls by itself in an outage

## The problem

A carrier that took over a quarter of the homes made every interval stale, until the board signed a lower share. That could be hours at night.
The auditor can't tell an outage from an operator that leaves homes out. So whatever it allows in an outage, it allows to a cheat.

## The rule

These figures are from a model of the attacks, with the product's estimator, made before the rule was built. Gains are points on consumption / sensitivity.

| option | outcome |
|---|---|
| An absolute floor in place of a share | The operator's 30% of members fill it. At 0.45 with 3,000 of each kind, it gained 7.7 / 33 in one interval |
| A lower default | A week at 0.45 gains 2.5 / 14 at 400,000 homes, against 0.8 / 6.0 at 0.75 |
| A share of 0.5 | It does not outlast a loss of half, because of churn |
| A share of 0.40 | The census's slack then lets even truthful members replace a kind, under 30% of secrets |
| **0.45 for a few hours in 30 days, with [the board's count](the-boards-count-of-kinds.md)** | Twelve hours add 0.2 / 0.8 at 400,000 homes, and six add 0.2 / 0.5 at 200,000. At 50,000, six add 0.4 / 1.1, which is too much |

## Decisions in building it

| question | chosen | not chosen |
|---|---|---|
| How is the month counted? | The log carries the intervals that were used, 144 numbers at most | A date by which all is paid off, as for the other budgets. A cheat could then use nearly twice as many in 30 days |
| How is a use logged? | An entry of its own | A field of the set. It would change the digest in every replica's note, so an upgrade in mid-clearing would cost the interval |
| Which sets get it? | Any that the usual share would refuse, for its homes or for one kind | Only those with too few homes. A loss of 22% that struck one kind harder would be stale, and one of 26% would not |
| Which kinds must be counted? | All seven | Only the common ones. Members who deny a kind can make it seem rare |
| How does it know the kinds of the absent? | A flag inside the encrypted census says that a set has held three quarters | A flag in the clear. It would outlive a new key, and the census does not |
| What is the fleet's size? | The homes that have run | The enrolled, who may be no crowd yet |
| When does the leader settle for it? | Once the cells that have answered lack too many by themselves | At once: a lost site's cells would be left out. After a fixed wait: each interval of an outage would pay it |

## Making an outage's intervals quick

We logged where each cell and the leader waited, while two fifths of the swarm's homes were frozen. With 5,000 homes the first interval took 37 s, and the
next two took 21 and 20 s, against a usual 5. All runs were single, and on busy cores.

| the wait | what it cost | the cure |
|---|---|---|
| The leader held a pass with under 60% of the agents, took its concentrators' reach for a chance to do better, and asked again | 19 s, in the first interval | A concentrator's total counts as its whole cell, since any other leader would get the same |
| Each cell waited for the crowd again at every gate, for as long as its connections stood | 12 to 15 s an interval | A crowd that an earlier interval gave up is not waited for |
| In a cell that had lost over half, the echoes of each preparation went to the lost, so its clock stood | 16 s an interval in the simulator | Echoes go to no host that was given up |
| Such a cell needs 26 s to give them up at first, and the leader drops a cell at 25 s | The cell's healthy homes | Time in which a third of a cell's hosts are getting ready does not count against it |
| Every look lacked its three quarters | A second pass at each price jump | Just after an interval with the low share, a look needs 0.45 too |

The last is safe by argument alone. In the model, a look at the victim alone in every interval of a year adds 0.5 / 1.4 at 400,000 homes, and this is under a fiftieth of the intervals.

**A wrong first cure** for the hold left out of its count the homes that the last record lacked. That did nothing for the first interval.

**A wrong belief.** After the first two cures we took the work for done. Then a run of 50,000 homes with a period of 35 s took 31, 39 and 68 s, and left out 1,036 healthy homes in the outage's
second interval and 5,145 as the rest came back. Some of its cells had lost half, and those of the run of 5,000 had not. That led to the third and fourth cures. We did not run that size again.

**What was left** is taken up in [a later entry](after-an-outage.md#an-outage-that-leaves-enough-homes). A cell waits 15 s for a silent crowd, which may be changing brokers. If it has lost over half, only some rounds of echoes reach half, and each of those starts
the wait for an outage anew. So its clock crawls, and the first interval misses its 25 s.

## Limits

- A lost log forgets the hours that were used, and a log that is put back forgets those since its backup.
- A replica of 0.3.1 drops the count when it begins an interval. So the board counts the kinds only once all are upgraded.
