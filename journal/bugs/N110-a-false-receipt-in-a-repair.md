# N110: a false receipt in a repair now raises the alarm too

Status: fixed by [the prepared pass](../design/prepared-pass.md). The rest is what came before.

**How it showed.** An older test, `lies_in_any_field`, found it after the second fix for [B15](B15-forged-totals.md). One home forced a repair, and gave a false receipt in it. Every device disputed a true price.
Before that fix they said that they could not tell. The market went on, and the host was named.

**Cause.** In a fleet of one cell, a record that came from a repair has no terms, and nobody checked it. Now the auditor does, and the rest is [N72](N72-a-false-receipt.md).

The auditor could not tell a member's false receipt from an operator's forgery. It learnt of either only at the record, when the pass's set could no longer change.

**Fix.** Receipts are checked before the pass is opened, and the auditor keeps both its key and its ignorance of the rows.
- Receipts are now exact, modulo a prime of 61 bits, so they can be multiplied as well as added. The leader *folds* all the columns into one, with weights that no host knows, and sends that with its first request for an opening.
- Each row comes with random *blinds*, which have receipts too. They go into the fold, so the auditor sees only random numbers. Others hide the probe that shares a receipt with each of the record's two prices.
- If the fold fails, nothing is opened or logged. The cells fold each host's rows apart, and the auditor names those that fail.
- Their cells repair the same pass. Such a host counts as silent, and what it has handed in is asked of others. Its own agents stay in if other hosts hold their copies.

A member can then no longer make the auditor's last check fail, so the auditor refuses a record that does: see [B15](B15-forged-totals.md).
The auditor keeps nothing between these requests, so a restart or another replica changes nothing, and its log is as before. Its yes or no lets an operator test one guess in 2⁵² at the key.
A successor sends the folds again from the saved totals. Those of version 8 have none, so it does not open them.

**Test.** `tests/findings/test_n110_false_receipts.py`: by tree, by gossip, in cells and in an inspection; liars that take turns; a dead neighbour's input; restarts of the auditor, the leader and a concentrator; lost messages; damage on the way.
`lies_in_any_field[RepairReply-tree]` passes with its first assertion. `tests/consensus/test_receipts.py` has the arithmetic and the blinds.
In the simulator, 160 more markets had up to three homes that flipped random bits of their receipts, with churn and loss. All 480 intervals were fresh and right, in one pass, and no honest host was named.
In 600 seeds of `hushgrid simulate`, half of them with cells, the auditor never refused a fold or a total. On real processes a home gave false receipts in every interval. It was named, and each record was fresh in one pass.

**Cost.** An honest pass has no more messages and no more writes. The protocol's version is 9.
- A receipt has 8 bytes and covers two probes, where it had 4 and covered one. With the blinds, a row has about 160 bytes more.
- The auditor works out the pads on every column before a pass's first opening, a piece at a time. For 80 columns that took 0.2 s for 90,000 rows from 30 hosts, and 1.2 s for 100,000 rows from as many. A tree with no faults has one row for each cell.
- A host took 0.09 s for the receipts of 13,000 rows, against 0.08 s, and 0.16 ms for one row, against 0.03 ms.
- A host that gives false receipts is no longer left out after its second. Each costs a repair, two more requests to the auditor, and saving the totals again. In a fleet of one cell, devices then can't check the price. If the leader changes just then, it costs a pass.
- A repair may evict a home that has crashed, which [costs its privacy](../../docs/threat-model.md) against operator and auditor together. So may the loss of a copy that the liar held. A member could already bring about both, by spoiling a total.

**What is left.** A tree's reader leaves no copy, and it is usually a generator. So one false receipt from its host, even by a flipped bit, now leaves it out of that interval, which may then be a shortage. It used to be fresh, with an alarm. The same happens if that host falls silent.
`one_from_the_trees_reader` is expected to fail. No fix was tried, such as asking that host once more.

**Failed attempts.** With a receipt of 8 bytes for each probe, replies were a third larger, and a home on a line of 285 kbit/s was left out in [N172](N172-thin-line-in-the-recovery.md)'s test.
Giving the leader the key, once it had bound itself to its totals, cost a pass for each liar. B15 has that.

**Attacked** by an independent tester, who saw its tests fail with the check of the folds taken out, and found [N630](N630-a-concentrators-folds.md) and [N631](N631-a-false-receipt-blamed-the-auditor.md).
- On real processes, a market was upgraded from version 8 just after a record with `[0]`. The next 22 intervals were fresh, through nine kills of the auditor, coordinators and hosts just after the gate. The ledger verified.
- In the simulator, 31 markets had one host of any size that gave false receipts, under churn and loss. None was stale or took more passes than if it had given none, and no honest host was named. In one, with hosts crashing, eight more agents were left out. That was not traced.
- The arithmetic agreed with Python's integers, also at the ends of int64. True receipts passed on ladders of 1 to 2,049 probes, and each altered receipt, blind or total that was tried failed.
- By reading, no name gets two rows under one pad, and blinds cover all that is new to the auditor. A refusal can be asked for again and again, but depends on no seal that has not been opened. This is no proof.
