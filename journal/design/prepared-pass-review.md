# A review of the prepared pass

The reviewer wrote none of the pass, read the auditor's, the cell's and the device's sides of it, and ran altered nodes as real processes (`tools/outside-check/lie_lanes.py`, seed 70811).
**No wrong price was committed.** All runs were made before the two mends below.

## What was found

| finding | how | state |
|---|---|---|
| A root lists a dead grandchild. The honest relay between them then owes a branch that it never had, and loses its place | Read, and shown in the simulator. On real processes that lie made three intervals of three stale, for too few homes | Mended: the relay gives its row, and the tree is summed one by one. The root is not named |
| A child is revoked in mid-pass. Its parent shows its branch, the signature now fails, and the parent is named | Read. Its test patches the signature check | Mended, except in an examination's evidence, and for a certificate that expires in mid-pass |
| The auditor prefers the newest sender's proofs for a cell. A concentrator that has lost a cell could send its old plan's again, so that its successor's total looks false | Read only | Open. It should cost an interval, and no wrong price |

## What was tried on real processes

| liar | lie | outcome |
|---|---|---|
| a home, a generator | 1.01 times its rating | left out and named; fresh |
| a home | a false sum; its last pass's proof | the same |
| a host of 40 | a false `down` | left out and named. The rest were too few, which was the lane's mistake |
| four homes | garbled messages; repeated ones | fresh, with everyone |
| a concentrator | a false total | named; fresh, with everyone |
| the leader and a home | an unchecked row or proof; a set with a home that has no proof | stale |
| the leader | the last pass's proofs; another plan's; an old directory | stale |

## What was not

- Through mistakes in the lanes, these never reached a real cell or auditor: false rows, edges and keys, a concentrator's false inputs, and all of `forged` (totals, lines, price). The unchecked row above was a refusal, for the same reason, though that interval ended as `no_certificate`, which was not traced.
  The lanes were corrected, and **have not been run since.** `tests/protocol/lies` has such cases in the simulator.
- The proof's mathematics and its C, lies in gossip, a lying auditor, and more than four colluders that spoil a total.

## The other lanes, with the same seed

- Kept: `auditor`, `bad_broker`, `lossy`, `storm_changes`, `storm_gossip`.
- Nothing broken, but `ERROR` since the cores were full, which excuses lateness and so is no pass: `storm`, `storm_cells`, `storm_brief`, `failover`, `operations`, `stolen_keys`, `greedy`, `watched`, `upgrade`, `upgrade_cells`, `upgrade_sqlite`.
- `control` called a method with its old arguments. That is corrected, and was not run again. No other lane was run.
