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
- Devices act on a forged record all the same.
- A [false choice of rows](N73-a-false-choice-of-rows.md) raises no alarm: devices only say that they can't tell. It shows only in the hidden canary, which any one host can spoil unnamed.
  An alarm for the first would be one for the second, for ever. A test that is expected to fail shows it.
- Every host learns the key, so one member can help the operator to forge receipts. That member could also lie about its power: [L1](L1-one-member-sets-the-price.md).

**Cost.** Replies in a recovery or a repair are half as large again, and a recovery waits for the auditor's seals. The auditor sets up a key for each host that handed in a row, which in gossip is every host. A host that gives no receipt loses its place. One host's false receipt raises the alarm everywhere: [N72](N72-a-false-receipt.md), and now [N110](N110-a-false-receipt-in-a-repair.md).
For 20,000 homes on four hosts in the simulator, the auditor's check took 2 ms in a tree and 5 ms in gossip, against 1 ms before.
The protocol's version rose. Records are as before, but for the `[0]`.

An independent attack on the second fix looked for false alarms in the runs that [N37](N37-auditor-allows-more-than-promised.md) describes, which also retired a host's first agent. There were none. It tried no new forgery.
