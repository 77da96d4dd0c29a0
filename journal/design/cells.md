# Cells

> **Superseded in part** by [directory-by-cell.md](directory-by-cell.md), [record-lists.md](record-lists.md) and [sites-and-failover.md](sites-and-failover.md). The directory, the record's lists and the placing of cells have changed.

## The problem

With the lean pass one coordinator cleared 19,900 homes on their own connections, in 15 s a pass, and ran out of its one thread and of open files (the field (in the manual at 2374d0c)).
A home's costs also grew with the fleet: it held every home's key, drew the whole graph, and unpacked a list of 400,000 bits in each record.

So the fleet is divided into [cells](../../docs/protocol.md#cells). The choices below were argued, and only the chosen one was built, unless a figure is given.

## What a home holds

| option | verdict |
|---|---|
| the whole directory, with other cells' homes marked as absent | almost no new code, but 18 MB in each home at 400,000, sent again for each enrolment |
| **a cell is a `Fleet` with its own numbers** | chosen. The pass, the graph and the recovery did not change at all. Numbers are translated in three places: peers, bids and records |

An old directory must not get a home into an opened total. The usual cure is a signed manifest of all cells' directories, which each home checks. But then every enrolment changes what every home must hold.
We put the cell directory's version into the home's seal key instead. The auditor derives it from its own directory, so a home on any other has seals that never open, and the cell's repair evicts it.

The seals no longer depend on which hosts a pass steps over, since that differs by cell. Neighbours' messages still do. An operator can so choose a home's neighbours among its backups in a pass that is opened.
That gives it the home's sealed input, which it could already get in a pass that was not.

## The record

| option | verdict |
|---|---|
| a leaf of the hash tree for each cell | a home must prove that the leaf is its own cell's, also for records from before its cell was split |
| **a leaf for each 4,096 agent numbers** | chosen. The place in the tree is the proof, and the record, the ledger and the auditor know nothing of cells |

An excerpt has a path of 416 bytes, whatever the fleet's size. A fleet of one cell keeps its lists in the header, as before.

## The auditor's seals

A cell needs the seals on the sealed canary for its certificate, and each agent's own for a repair. That had been two kinds of request, and 160 cells would have made 160 round trips to the board's machine at the end of each pass.
Those seals hide nothing. So the leader now asks for all of them once, as the pass begins: 8 bytes an agent. That one request replaced the two and a phase, and it also tells the auditor to begin adding up.

A one-home host costs the auditor far more to set up than its columns do, so all its columns are drawn once, and the absent are taken off. For a host of thousands it is the other way round, and only opened columns are drawn.

## Leader and concentrators

| option | verdict |
|---|---|
| a message for each event, each acknowledged | each needs its own resending, and a concentrator that restarts must be told what it has missed |
| **the leader repeats all that it wants, and the concentrator all that it knows** | chosen. Loss, restarts and a new leader are one case |

The leader's own cells get the same orders by a function call, so there is one protocol, and every test of a small fleet tests it.

Two promises had rested on the leader talking to hosts itself:

- A record is called the newest only on a ledger operation that began after the host's hello. Concentrators now count hellos, and the leader quotes the count from before the operation.
- A record's age is judged by the market's time. A concentrator that was paused would pass on an old time as the present. So it is given an offset from its own monotonic clock, which errs towards the future.

## Finding the concentrator

Addressing homes' messages to the *cell* would hide who runs it. But two concentrators that both believe they run it would then keep ending each other's sessions. Instead a home calls whoever knocks or sends its cell's beacon.
The same rule finds a home that was switched off while its cell was split: the old cell stays on its pair of brokers, and sends it the new directory.

## What we had not foreseen

- **Generators had leaned on homes for cover.** Alone in cell 0, one generator of two would sit out whenever the other was down. A generator hands in its own row anyway, so it now needs none.
- **A pass could begin twice.** A deposed leader's orders reset a concentrator's cells, the true leader's then began the same pass again, and hosts were given two roll calls. The certificate
  caught it (simulator seed 3388). A cell now runs a pass only after its own muster.
- **A home could not follow its cell to a new concentrator.** Its directory did not list that one, and only that one could have brought it the new directory. Hosts now accept a concentrator by its certificate.
- **A directory that reached only a leader that then died stopped the market,** if it had moved cells to new brokers. The successor looked for them on the old ones, and never asked the auditor anything.
  A leader now sends the auditor its directory as each term starts, and is answered with any newer one.
- **An empty cell counted as one that had heard from its hosts.** So a leader with a restored ledger began without hearing anyone, and overwrote records that homes had acted on. An outside check found that. It now counts agents.
- **Only cell 0 held whole records,** so a ledger could not be healed if its generator had been off. Three hosts in each cell now do too.
- **Cell 0 is too small to matter to a leader's reach,** yet without it there is no market. A leader cut off from it refused every interval as a shortage, and kept the lead. The rest now count half without it.
- **A cell's own limit on homes without cover** would let six liars in one cell run everybody's pass again. The limit is a share of the whole fleet, and the leader checks the sum.

## What it cost

A fleet of one cell is no slower. Timed alternately, `400k` had medians of 3.88, 3.74 and 3.66 s before, and 3.72, 3.74 and 3.87 s after. The town of 2,500 took 7.3 s a pass, and 9.3 s at the worst, over 30 intervals.

We had hoped to end with no more code than before the lean pass. `protocol/` and `consensus/` had 5,339 statements then, and 5,149 after one exact set. With cells, and more time for slow hosts, they have about 6,190.
Dropping the hand-over between coordinators would save some 150, but a leader that is cut off from one host in twelve would then leave it out for good ([handing over](handing-over.md)). We kept it.
