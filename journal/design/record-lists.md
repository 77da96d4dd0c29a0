# A record holds all that is needed to read it

## The problem

A record named the agents that were left out, but not those that were enrolled. So it did not say who took part, and the next record's `not_acted` needs that.
The leader looked for the list in its memory, the sealed totals, the auditor's claim and the hosts' grants. With all of those gone it read the last agent from the low bits of `pass_id`, and guessed.
The guess omitted homes that had just retired ([N200](../bugs/N200-retired-and-idle.md)), and misread an older release's random id ([W22](../bugs/W22-false-statements.md)).

The format should also last to 4,000,000 homes in 1,600 cells. The plan was a leaf for each cell, with its enrolled, absent and idle agents as runs of numbers.

## The options

`python -m benchmarks.ledger.record_lists`, on one core of a loaded 32-core machine. 2% of homes are absent, 0.1% idle and 1% retired, and a cell has 2,500.

| homes | leaves | record | write | read | excerpt |
|---|---|---|---|---|---|
| 400,000 | by cell, numbered by lot | 682 kB | 307 ms | 457 ms | 5.0 kB |
| 400,000 | by cell, numbered in runs | 20 kB | 6.6 ms | 5.6 ms | 0.7 kB |
| 400,000 | by number | 19 kB | 5.3 ms | 6.0 ms | 0.8 kB |
| 400,000 | by number, a quarter absent | 69 kB | 24 ms | 37 ms | 1.4 kB |
| 4,000,000 | by cell, numbered by lot | 9.6 MB | 4.8 s | 5.4 s | 6.7 kB |
| 4,000,000 | by cell, numbered in runs | 197 kB | 47 ms | 46 ms | 0.7 kB |
| 4,000,000 | by number | 182 kB | 59 ms | 55 ms | 0.8 kB |
| 4,000,000 | by number, a quarter absent | 690 kB | 220 ms | 348 ms | 1.4 kB |

**The plan's guess was wrong: a cell's agents are not runs.** Hosts are dealt to cells by lot, so that nobody can choose to be beside a victim. A record that names each home's cell needs
log2(160) bits a home, whatever its coding. That is 366 kB at 400,000 homes and 5.3 MB at 4,000,000. At the size measured, the ledger would fill etcd's quota in six weeks, where it lasted three years.

These were argued, and not built:

- **Bitmaps by place in a cell's roll, with the roll's version.** It is as small as today, but a record then needs every old roll to be read.
- **The roll's hash in the leaf, and the roll only in the excerpt.** A concentrator has no old rolls. So a host that is behind, or a cell that has just changed, would need whole records.
- **Storing a cell's list only when it changes.** A record then depends on all those before it, and so does healing from one host's copy.

## The choice

**A leaf names its own numbers, and may be any set of them.** Leaves share out all 2²⁵ numbers, so a home that is new, retired, behind or in another cell always has exactly one leaf, and can see that it is its own.
A reader does not know what a cell is. The writer gives each cell a leaf if the cell changes at most 1,024 times along the numbers, and otherwise cuts every 4,096 numbers.

So a large fleet of single homes has leaves by number today, and a concentrator cuts up to 98 excerpts for a cell, as it did before. If enrolment later draws a home's *number* from its cell's block, the same code gives each
cell one excerpt, at the same size. A leader could then hash the leaves that cells hand it. Neither needs a new version.

Only one way of writing a leaf is accepted. Otherwise a faulty leader could write a record whose export does not give back its hash, or two leaves that disagree on one agent.
The hash is of the leaves before compression, so it does not depend on the zlib.

## What it costs

- With nobody retired, the lists take 11.5 kB at 400,000 homes, where bitmaps took 10. Each 1% that has retired adds about 6 kB, for ever. Other settings of zlib gained under 4%, at twice the time.
- Checking every leaf takes 6 ms, which would make `verify` of a year take ten minutes. So a store checks leaves as it appends them. Reading back only hashes them, and decodes them when they are asked for.
- After a fresh record of an older version, `not_acted` is nil. A short list that looks complete would be a wrong answer.

## What real fixtures found

Only version 1 had a fixture. Running the old commits showed that `4af267d` and `fafa68c` both wrote "version 2", with 24 and with 26 fields. Every later commit called the shorter one damaged. Both open now.

## Not built

Two cures were left for later: [each generator's step in a shortage](steps-in-a-shortage.md), and [a receipt for each act](receipts.md).
