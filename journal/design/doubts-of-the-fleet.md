# The doubts of the whole fleet

This makes [the rule of doubt](doubt.md) quicker, and keeps its three waits and its two shares.

## The problem

At 34d21b08 each cell applied the rule to its own 2,500 homes, and waited inside its plan. 50,000 homes took 14 s at the median, and [400,000 took 17 s](where-the-time-goes.md).
The machines were idle for nearly all of that. Three things added up.

- **The unluckiest cell set the time.** The fleet lacked 0.13% of its homes at 400,000, but some cell of 160 lacked over 0.5%, and so waited 14 s.
- **Waits came in chains.** A cell waited 4 s, and only then asked for keys. A neighbour that had died meanwhile cost another wait, and could take the cell over 0.5%.
- **Late answers began the waits again.** On one full machine a tenth of a cell answers after over 1.5 s, and the stalling homes after 3 s.

## What was built, and what each step gained

Each step had one run of `field --swarm --homes 50000 --idle-s 0`, with 8 to 12 intervals, on a fresh machine with 32 cores. The first two had the seed 92101, and the others 92104.
Machines differ, so only large steps mean anything. `check` was clean in all of them. The first interval is left out here, and [explained below](#what-stands-in-the-way).

| step | median | slowest |
|---|---|---|
| 34d21b08, [as measured before](doubt.md#what-it-costs) | 14.3 s | 22 s |
| A cell borrows the fleet's allowance, and the leader adds up the doubts (dd145c51) | 10.0 s | 10.5 s |
| Stragglers are told from a cell that is late as a whole (87afd407) | 8.2 s | 16.3 s |
| One allowance, each late answer stands for its own time, and [fewer messages](overload.md) (bb538cf4) | 8.7 s | 16.9 s |
| A home that dies just after an answer is no longer taken to be at work | 7.7 s | 16.3 s, in one interval of eleven |

With `--churn-over period`, the second row took 6.3 s at the median, and the third 5.3 s.

**A cell borrows.** It leaves out up to 2% of its homes after 1.5 s, as if no other cell lacked any, and sends the weights of those that are still in doubt with its total.
The leader opens nothing until their sum is within the rule. So the keys, the chains and the leader's check all fit inside the 4 s. A leader of 0.4.0 lends nothing, and gets the old behaviour.

**What that costs.** A healthy home that is silent for 1.5 to 4 s may now have its edges' keys shown, where 34d21b08 waited. 0.4.0 showed them after 0.4 s.
If over 0.1% of the fleet comes back, the cells need a second plan. If fewer do, they stay out of that interval, and have 4 s from the next.

## What lost

| option | why |
|---|---|
| A closed connection as proof of a death, with a 0.5% of its own | It gave [a wrong price](../bugs/FD3-a-closed-connection-was-taken-for-a-death.md). It is in dd145c51. Without it, a machine that lost a fifth of its time had the 14 s wait in two intervals of seven, since 0.6 to 0.8% had died before they bid |
| Counting the look's silence towards the pass | Not built. The wait ends 4 s after the *last* deaths before the bids, so an earlier start for the first gains nothing |
| Taking a late row into a total whose keys are already shown | Not built. It would save the second plan, but would hand the cell a row that only its seal hides, whenever a home is slow |
| 1.5 s for up to 0.25% of the homes | Not built. It would save about a second. But 0.25% move the price by about 0.6%, which is over the tolerance |
| Ignoring the last few late answers of any cell | Not built. A slow group of 0.4% would lose its place |

## Wrong guesses

- **That the hosts which are always late are the only late ones.** On a full machine hundreds are late, so no cell found its stragglers, and none went ahead early. They are now those that are a quarter later than the rest.
- **That a late answer could share one clock with the older ones.** Homes that came back from a crash then made the next pass wait 4 s from each slightly late bid.
- **That a total is final.** [Two](../bugs/FD1-the-leader-waited-for-homes-that-were-back.md) [bugs](../bugs/FD2-a-cell-that-was-cut-off-kept-its-doubts.md) left the leader waiting until the deadline.

## What stands in the way

**With the standard faults, 5 s can't be reached under this rule.** A home that has lost its power can't be told from one whose line is held up.
Those faults kill 2% of the homes within one clearing, so 0.2 to 0.5% die before they have bid. That is over the 0.1% that may go after 1.5 s, so the wait is 4 s.
The look takes 0.8 to 1.1 s before it, and the openings and the delivery 1.2 to 1.5 s after it. That makes at least 6 s. A quicker clearing packs the same crashes closer, so no speed-up ends this.

**The first interval takes 17 s.** The testbed has no earlier clearing to go by, so it kills the whole 2% within a second. Over 0.5% are then missing, which is the case that must have 14 s.

**A home that stalls for 2 s is waited for,** since it can't be told from a slow disk. With the look and the delivery that makes 4.3 s on idle machines, against the goal of 4 s with `--churn-over period`.
