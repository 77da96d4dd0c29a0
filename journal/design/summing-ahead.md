# Summing ahead: the waits of a fault, side by side

## The problem

The slowest intervals are those with a fault, and [the rule of doubt](doubt.md) made them slower. The goal is 20 s for a lost site, for an outage of 40% of the homes, and for their return.
**It is missed.** At 34d21b08 we logged each cell's state four times a second, with 5,000 homes of the load generator in four cells, on four shared cores.

| fault | the waits, one after another |
|---|---|
| A lost site | Hosts change brokers, for 12.5 s or more. The moved cell waits 14 s for those that have crashed. Only then does it begin its plan, in which it waited 14 s more for further crashes |
| Half of the homes go after their bids | 14 s for the roots of trees. Then 9 s for their children, whom nobody had asked until then. The second pass first needed backup neighbours, and took 8 s |
| They come back | Up to three preparations of the whole cell in a row, since a host that has been stepped over has no edges. Then a wait for a few crashed homes. The plan came 39 s after the gate |
| An overdue interval | 3 to 24 s until the plan, and then 5 to 14 s in it |

The third row is probably what [400,000 homes met](where-the-time-goes.md#faults), whose last cells spent 31 to 44 s before `Begin`.

## What was built

No wait is shorter, and the rule for who is in the price is the same.

| change | gain by itself, in the simulator | cost |
|---|---|---|
| **A cell sums without the hosts in doubt,** once each has had the wait that it would get alone and no late answers are coming. It holds back the total, and sums again if any has come | A moved cell that loses one home before its plan and one in it: 29.2 to 16.7 s | A wasted plan if they do come |
| **A plan that lacks a crowd is dropped, and the cell calls the roll.** So all the dead are timed from then, and no key is shown for them | 160 of 400 homes stop after their bids: 31.5 to 18.9 s. With 24 of 60 it is 0.8 s slower, since the echoes soon reach all of so few | A crowd that is only held up costs one more plan, which was 0.3 s |
| **A host that started after the gate causes no new plan, and no new preparation if it was stepped over.** If the leader asks again, it does | One preparation after the gate, and not two | Such a host that had saved its bids now sits out |
| **An overdue interval is prepared right behind the record,** and hosts that have yet to answer keep their seeds | The hosts are asked 0.36 s sooner, with 0.3 s between the leader and a cell, and send no seed | |
| **No interval is prepared once its deadline has passed** | No preparation for each of an outage's stale records | |

The tests are `tests/protocol/timing/test_summing_ahead.py`, `test_overdue_intervals.py` and `test_outages.py`.

## On real processes

These are single runs of `benchmarks.field --swarm --homes 5000 --cell-hosts 1250 --min-share 0.45`, on four shared cores, with the strike moved to 2 s after a gate.
They give the seconds from the gate to the record. *Without* is the same code, near bb538cf4, with the first three changes switched off. `check` was clean in both.

| seed 5104, and a period of 60 s | without | with |
|---|---|---|
| no fault, and two passes | 21.8 | 21.2 |
| 40% of the homes freeze | **35.3** | **22.5** |
| half of them start again 20 s before the next gate, and half 1 s after it | 16.0 | 16.4 |

That return shows no gain, probably since no cell was still preparing when the second half came.
An earlier draft lost the leader's site, with its processes frozen and their packets dropped. That interval took 34.5 s, and the next 14.4 s. It has no run to compare with.

## What stands in the way

- **A lost site needs 12.5 s and then 14 s.** Silence counts only once the hosts can have changed brokers. The standard faults crash 2% of the homes in a clearing, and a third of the cells move.
  That is over the fleet's 0.5%, and no surviving broker saw those homes go. With the site's packets dropped, the route was sound only 18 s after the cut, since a few logins trickled in until then.
- **An outage needs 3.5 to 6 s to find the crowd, and then 14 s of doubt.** A second pass follows if the price leaves its window. Nothing may be opened during the doubt, and a look needs three quarters of its homes.
- **A return lasts as long as the logins** of the homes that started before the gate, and 4 s more. Then come one preparation and the pass.
- **If half of a cell goes,** few rounds of echoes count, and the cell found the crowd only after 13 s.

## Options that were not built

| option | why not |
|---|---|
| Count a moved cell's silence from the fault | A line that is dead for 10 s may fail just before its home would have logged in at the other broker. That home is healthy |
| Tell a moved cell whom the last record left out | Most of those have come back since, and a carrier that fails twice would then be left out after 4 s. The cell that knew better is lost with its site. So a moved cell still waits once for homes that are long dead |
| Count silence at once where only an empty broker is lost | The cells that have moved are later anyway |
| Keep the last preparation for an overdue interval | A stolen seed would give the masks of every interval in that run |
| Step over only the neighbours of the homes that lack cover | Some of those come back too, in some cell of many |
| Keep each home logged in at both brokers | It would save most of the 12.5 s, and double every broker's connections. It is the one change that could bring a lost site under 20 s |

## Wrong guesses

- **That an overdue interval is slow because it waits for the delivery.** That was a round trip. The rest was the two waits for the dead.
- **That a surviving broker is held up by its route to the lost one.** With 400,000 homes, one such route held 43 MB of its 256 when it was closed. That broker was slow 9 s after the cut, which is when the logins come.

## A trap in the load generator

A process of it starts its homes a few at a time, but `check` counts them all as up from the start of the process. We started one 10 s before a gate. One cell's homes came 6 s after the gate and were
not waited for, as if they had started after it, and `check` reported 296 healthy homes left out. We inferred that from the cell's state, and did not log the homes' own start times.
