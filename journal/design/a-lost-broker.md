# A lost broker

## The problem

An interval in which a broker died took 37 s, though its homes were at the other within 12 s. Some homes crash in every pass. Their cell could not tell
them from homes that were still moving, and gave each the 30 s that a cut-off broker needs. Those began anew when the concentrator itself had moved,
since its probes had been lost meanwhile. Homes that were back also went unasked for seconds, because asks had slowed down in the outage.

    python -m benchmarks.field --swarm --homes 10000 --emulators 2 --intervals 7 --idle-s 0 --seed 7 --kill broker frozen-broker

## What was built

| | was | is |
|---|---|---|
| a home leaves a frozen broker, after it last heard it | 10.5 s | 9.5 s: it has been quiet for 6 s, so it is pinged at once |
| a cell's homes spread their dials over | up to 5 s | up to 2.5 s. A pair has as many homes whatever the size of its cells |
| a broker that is back is doubted for | 30 s | 10.5 s: until its next beacon, and a dial. After an outage of both it is still 30 s |
| a home that is back is asked | when its turn came | at once. It sends an empty frame when it connects, which the cell now hears as an echo |

Homes needed no new message, so those of 0.3.1 gain too. They leave a second later, which the allowance for a login covers.

## Figures

These were taken with [the early write-off](#the-early-write-off), which is not in the product. They are single runs on 14 cores of a busy machine, with the fault about 2 s after the gate. Times run from the gate.

| homes | fault | fresh in | usually | healthy homes left out |
|---|---|---|---|---|
| 10,000, with four threads a broker | killed, in an interval of one pass | 19.4 s | 4.5 s | none |
| the same | frozen, in one of two passes | 18.9 s | 6.4 s | none |
| 20,000, at a load of 60 | killed, in one of two passes | 23 s to the record | 7 to 8 s | not checked |

**So the target of 20 s was met only narrowly with it, and is missed without.** We did not run 50,000. After a kill the healthy are back in 3 to 7 s, and the rest is the wait for homes that had crashed.
With 1,040 homes and no crash, the record came 0.7 to 1.4 s after the last home had moved, in three freezes of three. It had been about 10 s.

## The early write-off

A broker that the concentrator could not reach was written off after 15 s, and not 30. Each host that arrived put that off by a second.
It is kept as `benchmarks/alternatives/write_off_a_dead_broker_early.patch`.

A concentrator can't tell a dead broker from one that only it is cut off from. That one's homes still get answers to their pings, and need up to 25 s to leave.
If they are over an eighth of their cell, it waits for them as a crowd, and a generator has its own 30 s. Fewer would miss that interval, which can move the price.
A cut may cost time and never a right answer, so it was taken out. A safe version needs evidence that the *homes* find the broker dead,
such as many of them arriving with their old sessions within 12 s.

## Options that lost

| | why not |
|---|---|
| Writing off a broker that has reset its connections after 5.5 s | A reset is not sent again, so a home that loses it needs the full 15 s. A frozen broker sets the target anyway |
| Ending the wait once most homes have come over | A cell whose homes were on the other broker sees nobody come, though a few of them may be astray |
| A beacon each second near a gate | It would save 4 s, and add five messages a home to every clearing |
| A shorter wait for the answer to a ping | A broker that is merely busy would lose all its homes to the other |
| Sending a returning host its last frames again, in the transport | Echoes crowd out the one that matters, and only the cell knows what is still owed |
