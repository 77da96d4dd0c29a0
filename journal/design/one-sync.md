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

## What is left

- The one sync is still on the path, less whatever runs beside it. A bid is read at its gate, so no design starts it sooner.
- A host of several agents saves its bids alone if no pass comes within 0.75 s, and then syncs again for the note.
- A host that restarts learns that its disk is slow from the next record that it saves. Only if it has had none does its sync start at `Begin`.
