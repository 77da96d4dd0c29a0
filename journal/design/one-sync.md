# One sync an interval, from the gate on

## The problem

Promise 5 keeps a home whose disk takes 1.5 s for a sync. A large fleet has such a home in every cell, so every pass waits for one.
Each pass noted its announcement on disk, so two passes took two syncs, and the first began only with `Begin`. With intervals back to
back there was a third: the home saved its own price just as the next gate closed.

## What the note guards

| guard | without a note of each pass |
|---|---|
| The bid is on disk before it counts, so a restart gives the same bid and the same setpoint | Unchanged |
| The host knows that its bid went into the record's pass | The signed record lists who is left out. A life remembers its passes, and a later life takes the interval's note for all of them |
| Agents that the pass's directory lacked get no setpoint | A pass with other agents is noted by itself. A later life goes by the agents that the record lists. It first went by its newest directory, and the simulator found a participant that was retired just after its pass and got no setpoint |
| A host that lost its disk and bid again does not follow an earlier pass's record | A first note stands for later passes only if it is of pass 1, or blank |
| The record's prices are on the ladder | A restarted host can't check that for a pass that it did not note. The auditor still does |
| At most 20 passes an interval | A restart forgets those that were not noted. The operator can't cause one |
| **No bid goes under two tokens** | See below |

The token was the surprise. A note that is written at the gate can't hold it, since the auditor gives it afterwards. If a restarted home
took any token, an auditor that had lost its log could open a second set with that home in it.

## The options

| option | verdict |
|---|---|
| Send first, and leave an encrypted copy of the bid at the cell | Rejected. A home that loses power while its cell loses the copy has no setpoint |
| Every host writes a blank note at the gate, and rejoins after a restart | Rejected: it gives up the token |
| Every host writes a blank note, and sits out after a restart | Rejected. One restart of a large host, or a power cut in a street, would cost an interval that is saved today |
| Note the token after the hand-in | Rejected. Jobs run one at a time, so that sync would hold up the second pass's proof, or the act |
| **Only a single agent whose last save took over 0.2 s writes the blank note. If it is a home and restarts, it joins no more of that interval** | Chosen. It still follows the record. Promise 5 does not cover a host that is killed |

With no period a host has no clock for the gate. So the leader's orders say when any cell has been asked for a sum, and the cell sends its
slow disks `GateClosed`. Sending that when the cell is ready would be sooner, but the bids would then be read before the gate.

## What it gains

Virtual seconds from the gate to the commit, for 12,000 homes on 13 hosts, of which one home has a slow disk. Every interval takes
two passes. The set-up is that of `tests/services/host/test_one_sync.py`.

| | before | after |
|---|---|---|
| with a period | 3.16 | 1.65 |
| back to back | 4.64 | 1.66 |
| with a period, and each `Begin` 0.2 s late | 3.57 | 1.87 |
| back to back, likewise | 4.84 | 1.87 |

So one note gains 1.5 s. Letting the own price ride with the next save gains up to 1.5 s more, only back to back. Starting at the gate
gains the time until the first `Begin`, which is 0.2 s here, and would be a whole look.

**The act was never held up.** A host saves the record of its own pass after the equipment has moved. Its `Acted` does wait for that sync.

## A disk that is not yet known

At 400,000 homes the first interval took 7.1 s, and the median 4.9. In a second such run, nearly all of its cells waited longest for a slow disk's bid.
No host had saved anything yet, so none began its sync at the gate. The look took them in and waited for them, and the pass put them in trees.
A real fleet would pay part of this in every interval, for each slow home that has restarted without missing a record.

| option | verdict |
|---|---|
| Treat an unknown disk as slow | Rejected. The cell still could not tell which to leave out of a look, and any home that restarted twice would sit out |
| Keep the last time on disk | Rejected. It does nothing for a first start, and is one more stored format |
| **Time one sync at every start** | Chosen. It replaces two special cases: timing a record, and keeping restarted homes out of a look. A slow home says hello 1.5 s later |

**Wrong guess: that the trial would be enough.** In the simulator the sync still began at `Begin`, since a host saves at the gate only once it has heard the market's time,
which came with a record. So a cell now tells the time to a slow disk that has not heard it. The load generator has no such rule, and would have shown a gain that real homes lacked.

These are three seeds of each in turn, on 16 shared cores, with the size rule switched off so that one cell of two is looked at. `check` objected to that alone.
The runs were `benchmarks.field --swarm --homes 5000 --cell-hosts 2500 --intervals 2 --period-s 9 --idle-s 0 --slow-hosts 0 --spare-servers`, with seeds 21 to 23.

| seconds | the first interval | its look | its pass | the second interval |
|---|---|---|---|---|
| without e5fe631c | 3.49, 3.67, 3.41 | 0.86, 1.16, 0.90 | 2.13, 2.00, 2.01 | 2.42, 2.47, 2.53 |
| with it | 2.67, 2.66, 2.72 | 0.70, 0.54, 0.70 | 1.50, 1.64, 1.47 | 2.30, 2.80, 2.76 |

Three such pairs with 50,000 homes showed nothing, since other tenants took 150 to 1,340 core-seconds from each run. Their first intervals took 9.9 to 41 s before, and 17 to 90 s after.
The testbed also makes a first interval harder, and we left that: all of its crashes fall within one second, and later ones over a whole clearing.

## What is left

- The one sync is still on the path, less whatever runs beside it. A bid is read at its gate, so no design starts it sooner.
- A host of several agents saves its bids alone if no pass comes within 0.75 s, and then syncs again for the note.
- A slow home that starts just before a gate has its trial ahead of its bid's sync.
