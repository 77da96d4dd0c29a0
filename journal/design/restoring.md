# What a restored authority knows

## The problem

Three kinds of fact decided pay, and lived on the board's disk alone or were guessed: the accounts, whose home is whose, and where an
earlier chain ended. After a restore by the manual, `settle` paid wrong credits and exited 0.

## The accounts

| option | size | verdict |
|---|---|---|
| Tell the board to run its sheets again | none | That was the bug. A kW then counted from the wrong month, and a leaver was in no sheet |
| A whole encrypted copy, as new parts of the directory | 26 bytes an account, so 26 MB for a million | Nodes of 0.3.0 refuse a bundle with a part that they don't know |
| The same, in each cell's notes | 65 kB a full cell | Accounts are entered before their homes have cells. The first cell would carry them all, to each of its hosts |
| The newest changes, in the index's notes | 64 kB at most | Chosen |

Each command's change is the accounts before and after it, compressed, and encrypted with AES-GCM under a key derived from the authority's.
With made-up names, a new index of 368 bytes grew to 489 for one account, 3,233 for 100 and 52,301 for 2,000. Entering 10,000 members took
6.0 s, against 6.3 s before (one run each, on four busy cores). The operator can see when the accounts change, and roughly how many.

Changes are numbered. One that is too large keeps its number and its time, so `recover` always knows if something is missing. It then
marks the register, and `settle` refuses until a sheet is entered with `--restored`. Clearing the mark at any `invite --from` was
rejected, since a sheet of one row would do it.

If the board enters a sheet into a backup while no node answers, the two histories part. Merging them was the first plan. But an agent's
number on one side can be another home's on the other, so the board's side is undone, and the register is marked.

## Changes that no node took

`recover` used to drop them, because it could not tell a later directory from a diverged one. Each index now names its last 64 ancestors
by 8 bytes of their hashes. One hash would not do, since nodes skip versions: every batch of joins makes one. Only the authority can sign
an index, so the short hashes need only tell accidents apart. `recover` goes on from the furthest descendant of the nodes' directory, and
a node refuses a version that was not made from its own. What `recover` signs has no ancestors, so every node takes it.

## Where a chain ended

The runbook stops every server before `new-chain`, so the authority can't ask for the last record. Making `new-chain` require the ledger
would break the documented steps, and a chain is also given up when its ledger is lost. So `new-chain` notes the last gate, and
`chain-end` notes the last record, from the board's own auditor. A chain has one genuine record for an interval, so no hash is needed.

Without `chain-end`, a whole ledger lacks a few gates, as a cut one does:

| rule for that gap | verdict |
|---|---|
| Under an hour, and the last record lists no event for it | Our first. An event can be called and begun in the gap, and was then not paid |
| Refuse any gap | Right, but no month with a new chain could be settled by the runbook of 0.3.0 |
| Refuse if the rules let any event run in it | Chosen. Events begin on the hour, so a stop of ten minutes passes about five times in six |

The hours are those of the zone at the chain's end, which is noted with it.

## The cost

- The index grows by up to 64.5 kB. In a fleet of one cell, every host gets it with each version.
- `invite --from`, `--move-in` and `--replace-box` now sign a directory when they change an account.
- The register's schema is 3, which 0.3.0 does not open. The directory's format stays 9.
- A change that is signed while no auditor answers is on one disk until it is copied, and the command says so.
