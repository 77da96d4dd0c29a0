# B15: devices agree with a price that the operator has forged

Status: fixed by [the proof of a bid](../design/proof-of-a-bid.md). The rest is what came before.

**How it showed.** With the totals and the record's `ratio_terms` forged alike, the price became 700, devices acted, and each worked out the same price.

**Cause.** What a device hears from its neighbours is sealed, and the operator supplied the terms that unseal it.

**Fix.** The terms are the correction less the seals. The auditor knows the seals, and checks the correction by receipts (`consensus/receipts.py`): with each row that it hands in, a host gives that row times a key, plus a pad.
The auditor draws the key for each pass, and hosts get it under a seal. It sees only the rows' names and the sum of their receipts.
If those don't bear out the terms, it refuses to countersign, and logs an error. The interval is stale, and devices hold.
At first it only put `[0]` in the place of the terms, and devices raised the alarm and acted, since a host could otherwise stop the market with a false receipt.
Such a receipt is now found before the pass is opened, and costs only a repair: see [N110](N110-a-false-receipt-in-a-repair.md).

That left the operator two ways round the first check: to give no terms, as after a repair, or to keep the ratio from the devices. So the auditor now also checks the rest of the total, the readers' mass, by its receipts.
It thus knows whether the record's two totals are true, with terms or without. The operator can't say that a host gave no receipt either: such a reply counts as none, as if the host were silent.
Honest records are as before, and those that lose their ratio raise no alarm.

**Test.** `tests/findings/test_b15_forged_totals.py`: by tree and gossip, with and without a true correction, terms or ratios, and in cells.
In two runs of the outside check's lane `forged`, all eight forged intervals were stale, and no promise was broken. Both ended as `ERROR`, because other work filled the cores.

**Failed attempt.** The auditor first only held the correction at the two prices against that of the canaries. An operator can bring about a true correction, by holding back one message, and hide a forgery in that.

An independent attack tried a total's top bit and a wide error bound, which both got through ([N71](N71-forged-without-the-key.md)), and a choice of rows ([N73](N73-a-false-choice-of-rows.md)). By reading, no pad is used for two rows, and neither receipts nor their sum show a home's input.

**What is left.** Each has a test that is expected to fail.
- A [false choice of rows](N73-a-false-choice-of-rows.md) passes the auditor. Devices act, and only say that they can't tell. It shows only in the hidden canary, which any one host can spoil unnamed.
  To refuse the first is to refuse the second: see the last attempt below.
- Every host learns the key, so one member can help the operator to forge receipts. Devices then agree. Receipts add up only because the key is common.
  With a key for each host, the auditor would have to see each host's rows, and it knows their seals.

**Cost.** Replies in a recovery or a repair are half as large again, and a recovery waits for the auditor's seals. The auditor sets up a key for each host that handed in a row, which in gossip is every host. A host that gives no receipt counts as silent.
For 20,000 homes on four hosts in the simulator, the auditor's check of the record took 2 ms in a tree and 5 ms in gossip, against 1 ms before. N110 has the cost of the folds.
A leader whose memory damages the terms or the receipts after the first opening is refused. It tries once more, with the totals that it has saved. If those are damaged too the interval is stale, where it used to be fresh with an alarm.
The protocol's version rose, and then again to 9. Records are as before, and none has `[0]` any more.

An independent attack on the second fix looked for false alarms in the runs that [N37](N37-auditor-allows-more-than-promised.md) describes, which also retired a host's first agent. There were none. It tried no new forgery.

**Attempts to keep devices from acting that are not in.** All ran in the simulator.

*Devices hold if the auditor has not confirmed the totals.* None followed the forged price. But one home's false receipts made the whole fleet hold for two intervals, under records that said fresh.
Each member can do that again under each leader, so it hands one member a way to stop the market.

*The leader binds itself to its totals, and is then given the key.* It gave the auditor a hash of each column, and got the key and the pads. Cells checked every host, and a pass with a false receipt was run again without that host.
Forged totals were refused, and a false receipt raised no alarm. But the hashes would have had to be in the auditor's log, or a restart would take new ones from an operator that has the key.
A key that is out can't serve again, so each liar cost a pass, where [one home may cost only one patience](../design/one-bad-home.md). And every honest pass gained two round trips. The folds have none of these faults, since the key stays with the auditor.

*The auditor also refuses a total whose hidden canary is wrong.* The false choice of rows was then refused, and honest records passed. But so was a true record refused, after one home had added 1 to that column. Nothing named the home, so it could stop the market for good.

**Is a fix left to try?** Not for an operator that has a member's key, short of receipts that anyone can check, such as a commitment on an elliptic curve to every row. And while that is open, nothing else closes B15.
For a false choice of rows, a repair would have to find who spoiled the hidden canary. The cell can't, since it must not read that column. The auditor would have to take part in each step of the repair, with every edge's value. That has not been built.

**Attacked** by an independent tester, who saw the tests fail with the auditor's last check taken out. Reading found no forgery but the two that are left, and no way for one host to pass the fold and fail that check. [N110](N110-a-false-receipt-in-a-repair.md) has the runs.
