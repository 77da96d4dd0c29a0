# The directory by cell, at the nodes

[The plan](rolls-and-the-outer-layer.md) fixed the parts. This page says how nodes get them, and where the plan changed. [The manual](../../docs/directory.md) has the formats.

## The problem

One signed directory listed everybody, and at 2,000,000 homes nearly every interval brings a new one. A study at 4,000,000 found it to be 227 MB. A real leader froze for 17 s on it,
and from 1.65 million homes it no longer fitted in a frame.

## Figures

`python -m benchmarks.directory` times a server that fetches, checks and saves a change, with both ends in one process and so no network.
The ranges are of three runs, on a 32-core machine with a load average of about 40. A join is the median of 20 in each run.
The rows for 2374d0c are from a script that called its `open_directory` and `replace_file` three times, just before and not alternately.

| homes | 4,000 | 400,000 | 2,000,000 |
|---|---|---|---|
| 2374d0c: sent for any change | 176 kB | 19 MB | 98 MB |
| 2374d0c: opening and saving it | 4 ms | 170 to 290 ms | 810 to 910 ms |
| 2374d0c: that, and deriving every cell's `Fleet` | 4 to 5 ms | 400 to 480 ms | 3.5 to 4.6 s |
| **one join: sent** | 83 kB | 122 kB | 176 kB |
| **one join: adopted, with every cell's `Fleet`** | 5 to 6 ms | 10 to 25 ms | 29 to 30 ms |
| the worst of the 60 joins | 11 ms | 47 ms | 120 ms |
| 14 joins, which is an interval's churn at 2,000,000 | 6 to 7 ms | 46 to 148 ms | 82 to 101 ms, 1.6 MB |
| a new charter | 3 to 6 ms | 10 to 15 ms | 56 to 71 ms |
| nearly every cell at once | 5 to 7 ms | 0.6 s | 2.5 to 3.3 s, 90 MB |
| a first start, which copies every part | 0.02 s | 0.5 to 1.1 s | 2.7 to 3.8 s |
| to a home: the charter and a roll | 19 kB | 30 kB | 34 kB |
| to a home: a charter alone, with no servers' keys in it | 0.2 kB | 0.4 kB | 1.0 kB |

What still grows is the index, at 80 bytes a cell, and one copy of the array that gives each host's cell.

`python -m benchmarks.field.changes` ran 1,200 homes on their own connections, in six cells with two concentrators. Only the leader was given each of eight directories.
Each revoked a home and changed every roll, and three changed the charter. A concentrator, the auditor and the leader were each killed as a change was on its way.
All nine intervals were fresh, no other home was left out, each revocation held by the next gate, and `check` passed. That was so in both runs, which had the pass of 2374d0c.

One more run had a real broker, enrolment service, auditor, coordinator and two concentrators, which started with no homes. The authority had 2,000,000, none of them running.
The auditor adopted that directory 2 s after the coordinator, and the concentrators 4.5 s after it. A join or a revocation then reached the auditor within 0.5 s of the coordinator.
The concentrators lagged by up to minutes, since each was given 400 cells or more, and made a contact for every host. That showed that each directory made them go through all their hosts.
For a real share of 15,000, with no sessions, that took 160 to 250 ms. They now skip the cells that are unchanged, which takes 13 ms. The run was not repeated.

## Decisions

**One integer names a charter and a roll together.** All versions come from the index's counter, and a cell's is the higher of the two. The plan had each roll name its oldest charter.
That is not enough: an operator could give a home the newest charter with an old roll. The home would report the right version, never be sent the roll, and spoil its seal.
So the charter also names each cell's oldest roll, for 1 to 5 bytes a cell. Two parts that accept each other were then in force together.

| option | why not |
|---|---|
| A roll names its charter by hash | A new charter would change every roll. Lowering `min_share` in an outage would send 68 GB to 2,000,000 homes, and not 2 to 6 GB |
| A signed stamp for each cell, naming both | A fifth format, and a signature for each cell at each charter |

With that rule a roll needs neither the chain's label nor the graph's seed, which are in the charter. The fee is in the charter too, and envelopes are in the rolls, so a fee changes no roll.

**The transport fetches, and the protocol does not know.** The leader sends a directory and then a request that needs it. If the request overtook the fetch, it would be refused and repeated.
So a sender's later messages wait behind its index, but only for a second, since a concentrator gives up on a leader that is silent for five.
Sending the changed parts with the index would save a round trip between intervals, but the sender would have to know what each peer holds.

**One fetcher serves three paths:** server to server, the authority to the auditor, and the enrolment service to the coordinators. It has one question open.
A coordinator that starts is sent the index by every replica and concentrator, and would otherwise fetch it from each.

**Hosts of an undivided fleet hold every part.** The plan had no second case. But such hosts give the directory back to a coordinator and an auditor that have both lost it, and tests hold us to that.
Such a fleet has at most 4,000 hosts, unless its links are imposed, and they held the whole directory before. Its roll is signed anew with each index, so it has only one version.

**A small directory is still one file.** The manual tells boards to copy `directory.signed`, and that works up to about 20,000 hosts. Above that, parts are files named by their hashes.

**Nodes run on the old formats until they are sent the new.** A home can't be reached unless it can read where its brokers are. The old file is split in memory, so the rest of the code has one kind of directory.

## Wrong guesses

- A bundle with a flipped bit in a part that the node already held was adopted, since the good copy was used. No harm followed, but a damaged file went unreported. Now every part in a bundle must be one that its index names.
- The charter first held the number of concentrators rounded down. But a home must know whether there is any, and may have to name each in a subscription. It is rounded up to a power of two.

## Not done

- **Every server holds every roll and all keys,** which is 90 MB at 2,000,000 before the authority's notes. With 134 concentrators, the leader would send about 210 MB for an interval's churn, and 12 GB if every cell changed.
  A concentrator needs only its own cells, but must then fetch a cell when it takes one over.
- **The whole fleet's arrays by agent** are joined when first read, in 0.1 to 0.16 s for each directory at 2,000,000. The leader and the auditor still read them.
- **Every live session is still held against each directory,** whether or not its cell has changed.
- **A change to every cell** is parsed and saved on the node's own thread, in the seconds that the table gives.
- **Without `enroll serve`,** somebody still copies the file to the coordinators. The auditor could pass on each offer, but boards rely on holding back a change until new hosts or brokers are running.

## How a server fetches a change

A server is sent only the index. It asks the sender for the parts that it lacks, by hash, and gets at most 1 MiB for each question. It adopts the index once it has them all.
A sender that is silent for 2 s gives way to any other that has sent an index. The sender's later messages wait for the fetch, for 1 s at most.
If the sender lacks a part, or sends a wrong one, the server counts `incomplete_directory` among its drops, and waits for the next index.
