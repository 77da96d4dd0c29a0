# What grows over thousands of intervals

**The problem.** A concentrator peaked at 257 MB after seven intervals of 400,000 homes, and at 345 MB after thirty. A year has 105,000.

**The method.** Resident memory can't tell a leak from garbage or from a cache that is still filling. So `benchmarks.growth` also forks each node five times, and adds up
its live objects by the attribute that holds them. `benchmarks.growth.simulated` does the same in the simulator, with a new directory in every tenth interval.
A fleet of 1,000 homes took 3.4 s an interval on a busy machine. One of 60, with a narrow range of prices, takes 1.4 s.

| found | how | done |
|---|---|---|
| Each pass and preparation of a cell was a cycle of references, and waited for the garbage collector | With 500 homes and intervals back to back, a concentrator had 189 MB after 80 intervals, and 39 MB of live objects | Their callbacks are now weak. With 30 homes, a concentrator had gone from 42 to 60 MB in 100 intervals. It then stayed at 41 or 42 MB for 2,000 |
| Each of 256 cached contexts had its own copy of the ladder | 62 kB an interval in every node of a small fleet, whose ladder is the whole grid | Equal ladders are shared |
| The cache of signers kept each version of each page of times | 12 kB an interval in a coordinator. It would have stopped at 4,096 pages | It keeps only notices under 4 kB. After 1,000 intervals a coordinator had 78 MB, and not 87 |

Collecting in full between all gates would also have freed the passes. It was not tried, since it walks every live object, and a leader that is behind leaves no idle time.

**Wrong guesses.** The simulator's auditors grew by 1 kB an interval, but only because its own authority kept every old directory alive. A real home seemed to grow from 59 to 124 MB,
with no more live objects. The benchmark had given it the emulators' settings for the allocator. Without them it had 58 MB from interval 600 until we stopped, at 1,060.

**What still grows, and until when.**

| what | its bound |
|---|---|
| A ledger member's memory, from 76 to 176 MB | It was level for the last 400 of 2,000 intervals. We infer that etcd's own log had filled |
| A ledger member's CPU, from 0.1 to 0.3 s an interval | We infer that this is the scrub, which rests less as the ledger lengthens. It never reads over 128 records a second |
| A coordinator's copy of each page of times, by 0.8 kB an interval | The ring has 512 pages, which is six weeks |
| The auditor's log, by 8 kB an interval | Five weeks |
| A home's journal | A day. It stayed at 1,517 files |
| The ledger | None, [by design](archive.md) |
| The leader's own log, by 0.4 kB an interval | Whatever takes its standard error must rotate it |

**Not shown.** The run of 2,000 had only the first two fixes, and its `check` did not run, for a bug in the benchmark. A quarter of its intervals were stale, as when the price leaves that narrow range. A later run of 300 had `check` clean. The simulator's 2,000 were all fresh.
Two thousand intervals are a week, so no bound of several weeks was reached. The run has no console, and its clock moves by less than an hour.
