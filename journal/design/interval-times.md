# Every interval keeps its times

**The problem.** Nobody could say why an interval had been slow. The leader kept one figure, `clearing_s`, in memory, so a restart erased it and a follower never
had it. The study of the critical path needed a patch that wrote a trace line for each review in each cell, and a script to join the files of all processes.

**The choice.** The leader notes the time at each change of phase. Each cell works out its own summary, and sends it in `Summed`. The leader keeps those of the slowest and
the median cell, and a thread stores the interval in a ring of signed pages beside the ledger. [The manual](../../docs/times.md) has the fields.

## What it costs

These are CPU times of the parts alone, on one core of a busy machine. No run was timed with and without it, since these figures are far below the noise of one.

| part | cost |
|---|---|
| The leader: an interval with one pass over 800 cells | 0.14 ms, and 559 bytes kept |
| A cell: 80 reviews, with up to 64 debtors | 3.3 ms a pass, or 0.001 ms for each of 2,500 homes. It adds 152 bytes to `Summed` |
| Storing, on another thread: a full page of 24 intervals, signed, in a file | 1.1 ms and 14 kB, twice an interval |

## Where to keep them

Only the last was built.

| option | why not |
|---|---|
| In the record | The append and the delivery come after it is signed. Every home would also be sent them |
| In each coordinator's log or data folder | They go with the leader's machine, which is when they are most wanted |
| One key for each interval | Something must delete old ones, and a day's chart takes 288 reads |
| A ring of 512 pages of 24 | It needs only the store's `change` and `notice`, and a day takes 13 reads |

The pages of a SQLite ledger were first in a folder `ledger.db.times`. That would have broken `cp ledger.db*`, which a test of ours does as an operator would.

## Which host to name

Naming the last host that a cell waited for blames the wrong one. After a dead host's 3 s, the last wait is a neighbour's 0.1 s for its keys. So the cell walks back from the
last wait, each time to the longest of those that ended just before it began, and keeps the last and the three longest. The summary quotes the longest.

A cell follows hosts only while at most 64 owe anything. Before that it is waiting for a queue, and following 2,500 hosts at each review would cost real time.

A cell that is asked again for the same pass reports its first times unless it makes a new plan. Otherwise every cell would seem as slow as the one that the leader had waited for.

## What it does not tell

The delivery names the last cell, but not its host. It ends with the last host's word, which comes after that host's save. In a town of 2,000 homes the
leader's figure was about 1.1 to 1.3 s longer than the devices' own. That is probably the slow disks, and `clearing_s` has always been measured so.
