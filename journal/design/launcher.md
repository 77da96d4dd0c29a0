# Playing large scenarios, and accounting for faults that nobody asked for

## Reading bids that don't fit in memory

Rows may come in any order, and every one must be checked before a process starts. A shuffled file defeats Parquet's
row-group statistics, so reading it by interval means a whole scan for each.

The reader first counts each interval's rows, from that column alone. It then sweeps the file once for each window of up to
24 million rows, and gives up an interval as soon as its count is met. A sorted file therefore holds one interval in memory
and is read once, with no separate code path. Spilling a shuffled file to disk would save sweeps at the cost of a second copy
and more code. It was not built.

Checking a scenario and splitting it into 32 feeds, on a shared 32-core machine, one run each:

| scenario | rows | time | peak memory |
|---|---|---|---|
| 400,000 homes, 24 intervals | 33 million | 8.3 s | 0.50 GB |
| the same, shuffled | 33 million | 15.2 s | 1.34 GB |
| 5,000 homes, 3,000 intervals | 52 million | 24.0 s | 0.21 GB |
| 2,000,000 homes, 3 intervals | 21 million | 8.4 s | 1.27 GB |

Gathering 40 million made-up setpoint rows from 32 journals took 3.2 s and 0.63 GB.

## Kills from outside

At first `faults.jsonl` held only what the scenario injected. The first test that sent SIGKILL to hosts at random moments then
failed promise 5: 50 of 300 homes "that stayed up" were left out, in two intervals. The cluster had been right, and the checker
could not know that those hosts were dead.

The launcher is every node's parent, so the kernel tells it of each death, stop and continue. It now lists them for the
intervals that they touched. A host that dies of its own error gets no such line, so a bug can't excuse itself. A wiped disk is
recognised by a mark that the testbed leaves on it, and not by missing journal entries, which would also have excused real data
loss. A rolled-back disk looks like any other, so whoever rolls one back has to say so.

## Start-up time

A profile of the reader showed a second spent in `compile`: the environment had no cached bytecode and forbade writing any, so every
node compiled NumPy and SciPy at every start and restart. Importing a host's code took 0.85 to 0.92 s, and 0.40 to 0.51 s with the
dependencies compiled. `make install` now compiles them.
