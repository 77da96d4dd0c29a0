# B15: devices agree with a price that the operator has forged

Status: partly fixed

**How it showed.** With the totals and the record's `ratio_terms` forged alike, the price became 700, devices acted, and each worked out the same price.

**Cause.** What a device hears from its neighbours is sealed, and the operator supplied the terms that unseal it.

**Fix.** The terms are the correction less the seals. The auditor knows the seals, and checks the correction by receipts (`consensus/receipts.py`): with each row that it hands in, a host gives that row times a key, plus a pad.
The auditor draws the key for each pass, and hosts get it under a seal. It sees only the rows' names and the sum of their receipts.
If those don't bear out the terms, it countersigns the record with `[0]` in their place, and logs an error. Devices then raise the alarm.
It does not refuse, since a host could then stop the market with a false receipt.

That left the operator two ways to avoid the alarm: to give no terms, as after a repair, or to keep the ratio from the devices. So the auditor now also checks the rest of the total, the readers' mass, by its receipts.
It thus knows whether the record's two totals are true, with terms or without, and devices need no ratio to read its answer. The operator can't say that a host gave no receipt either: such a reply counts as none, as if the host were silent.
Honest records are as before, and those that lose their ratio raise no alarm.

**Test.** `tests/findings/test_b15_forged_totals.py`: by tree and gossip, with and without a true correction, terms or ratios, and in cells.

**Failed attempt.** The auditor first only held the correction at the two prices against that of the canaries. An operator can bring about a true correction, by holding back one message, and hide a forgery in that.

An independent attack tried a total's top bit and a wide error bound, which both got through ([N71](N71-forged-without-the-key.md)), and a choice of rows ([N73](N73-a-false-choice-of-rows.md)). By reading, no pad is used for two rows, and neither receipts nor their sum show a home's input.

**What is left.**
- Devices act on a forged record all the same. A test that is expected to fail shows it.
- A [false choice of rows](N73-a-false-choice-of-rows.md) raises no alarm: devices only say that they can't tell. It shows only in the hidden canary, which any one host can spoil unnamed.
  An alarm for the first would be one for the second, for ever. A test that is expected to fail shows it.
- Every host learns the key, so one member can help the operator to forge receipts. That member could also lie about its power: [L1](L1-one-member-sets-the-price.md).

**Cost.** Replies in a recovery or a repair are half as large again, and a recovery waits for the auditor's seals. The auditor sets up a key for each host that handed in a row, which in gossip is every host. A host that gives no receipt loses its place. One host's false receipt raises the alarm everywhere: [N72](N72-a-false-receipt.md), and now [N110](N110-a-false-receipt-in-a-repair.md).
For 20,000 homes on four hosts in the simulator, the auditor's check took 2 ms in a tree and 5 ms in gossip, against 1 ms before.
The protocol's version rose. Records are as before, but for the `[0]`.

An independent attack on the second fix looked for false alarms in the runs that [N37](N37-auditor-allows-more-than-promised.md) describes, which also retired a host's first agent. There were none. It tried no new forgery.

**Two attempts to keep devices from acting.** Both ran in the simulator, with 40 homes. Neither is in.

*Devices hold if the auditor has not confirmed the totals.* None followed the forged price. But one home's false receipts made the whole fleet hold for two intervals, under records that said fresh.
Each member can do that again under each leader, so it hands one member a way to stop the market.

*Receipts are checked before the pass is opened.* The leader gives the auditor the rows' names, and a hash for each probe of its sealed total and summed receipts. The auditor takes one such set for a pass.
The key can then forge nothing, so the auditor gives it out, with each host's pads. Cells check every host, and a pass with a false receipt is run again without that host. Nothing of it has been opened, so no home is shown.
An honest leader's totals now always pass. So the auditor refuses any that don't, or that differ from the hashes.

| by tree, by gossip and in cells | today | in the trial |
|---|---|---|
| forged totals | alarm, and devices act | a stale record, and all hold |
| one home's false receipt ([N72](N72-a-false-receipt.md)) | alarm | no alarm. The record is fresh without that home, which is named. It costs one more pass |
| the same in a repair ([N110](N110-a-false-receipt-in-a-repair.md)), run only in a tree | alarm | no alarm, and one more pass |

A leader that took the key and then gave other hashes was refused. The simulated tests of cells and the coordinator's tests passed.
It is not in because it is unfinished, and nobody else has attacked it:
- The auditor kept the hashes in memory. They must be in its log. Otherwise a restart or another replica would take new ones from an operator that has the key, which is worse than today.
- The terms need a hash too, and every hash a salt, since the auditor knows the seals.
- A liar costs a pass in every interval, where [one home may cost only one patience](one-bad-home.md). By reading, twenty that take turns would use up an interval's passes. A host must stay out once it is named.
- Every pass gains a round trip to the auditor and one to the cells, with 8 bytes for each column and each host that handed in a row. That was not measured.
- 23 of the auditor's tests ask for a countersignature with no receipts, and must be rewritten. So must the two of N73, whose forger does not get past the new step unaltered.

**Is a fix left to try? Yes:** finish the second attempt. It would not stop a false choice of rows, for which see N72's hidden canary, nor an operator that has a member's key, for which see L1.
