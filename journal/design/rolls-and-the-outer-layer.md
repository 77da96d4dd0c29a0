# The roll's format, and the layer that will be frozen

> **Superseded in part** by [directory-by-cell.md](directory-by-cell.md) and [outer-layer.md](outer-layer.md). This is the plan, and what was built differs in places.

The pass and the directory are both to be rewritten, side by side. This page fixes what they share, so that neither waits for the other.

## The problem

One join at 400,000 homes takes 10 s and writes 183 MB, since one signed directory lists everybody. And nodes of two releases can't talk at all, so every box must upgrade between two gates.
Both cures change what a home holds and what it says first. Neither can be added later without stopping the fleet again.

## The seam in the code

The pass reads **one cell's `Fleet`**, and never a `Directory`. The directory's work is to produce that value. It gains only these:

| the pass gets | from |
|---|---|
| a finite rating for every active agent | the roll |
| the protocol that the cell speaks | the roll |
| the charter's version and the roll's, which both go into a seal | both |
| a member's whole exchange key (auditor), and its signing key (whoever names a liar) | the keys, and the member's certificate |

The leader reads cell 0's `Fleet`, and one row of the index for each other cell. New code at the leader must not use an array by agent or by host.

## Formats

Each is a signature of 64 bytes, and then a MessagePack array. The signature covers a context that names the kind, and the raw bytes. An array only gains fields at its end, and a reader skips those that it does not know.
Numbers by host or agent travel as compressed differences, as today.

| | fields, in order | held by |
|---|---|---|
| *charter* | format, version, chain, price limits, `min_homes`, `min_share`, fee, coordinators' and the auditor's keys and addresses, allowed protocols | everyone |
| *roll* | format, chain's label, cell, version, least charter version, protocol and its first interval, the protocol before, graph seed, brokers, hosts, their addresses, the first 8 bytes of their exchange keys, agents, their hosts, generators, cohorts, ratings, envelopes, imposed links, revoked serial numbers | that cell, its concentrator, the auditor |
| *keys* | cell, version, each host's whole exchange key and serial number | the auditor. It is not signed, since the index has its hash |
| *index* | format, version, the charter's hash, servers and their sites, the sample, and for each cell its version, homes, agents, pair, concentrator, standby and two hashes | servers |

A fleet of one cell has one roll too, so there is no second case. Enrolment should give each cell runs of numbers, or [a record's leaves](record-lists.md) can't be cells.

## The outer layer

It is the handshake, the beacon, the charter, the roll, renewal, and the messages of `protocol/messages/outer.py`.

1. Its frames start with 10 for ever. Only those of `passes.py` start with the protocol that the roll names.
2. Its messages only gain fields, at the end and with defaults. A reader skips unknown fields and unknown kinds, and blames nobody for them. The limit on a frame's size still holds.
3. It has no closed list of words. A reason is a short string, so that an old reader can show a new one.
4. It imports nothing from `passes.py`. A host that can't speak its cell's pass sits out, and still gets records, directories and renewals.
5. A hello names the host's release and the protocols that it speaks.

A journal of 2374d0c holds announcements, so their old shape must still be read from disk, whatever the wire carries.

## Options not taken

| option | why not |
|---|---|
| One directory, sent as differences | Every server would still hold and check every home: 227 MB and 11 s at 4,000,000, against 66 kB and 1.4 ms for an index (a prototype's figures) |
| Whole keys in the roll | A roll would be three times the size, for keys that only the auditor uses |
| Two passes in the product, for the step from 2374d0c | It doubles the riskiest code, to spare one stop |
| Freeze the outer layer now | `Acted` and `Hello` still carry fields of the old pass, which would then stay for ever |
