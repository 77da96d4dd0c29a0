# N72: one host's false receipt raises the alarm on every device

Status: fixed by [the prepared pass](../design/prepared-pass.md). The rest is what came before.

**How it showed.** One home held back its open rounds, so that it had a row to hand in, and gave a false receipt for it. Every device disputed the totals, and the auditor logged that they may be forged.
The price was right, devices acted, and the record was not refused. Nothing named the home. With no receipt at all, every device says that it can't tell.

**Cause.** Only the auditor can check a receipt, and it sees only their sum. To check one host's it would have to see that host's rows.

**Fix.** The auditor now checks each host's receipts without seeing its rows, before the pass is opened. One that fails is named as `false_receipt`, and the pass is repaired without its rows. No alarm is raised. [N110](N110-a-false-receipt-in-a-repair.md) has the design and its cost.
A reply with no receipt counts as none.

An earlier fix gave out the key with the record, and so named the host only after the alarm. A host was left out after its second. Both are gone.

**Failed attempt.** The auditor left the terms out when receipts failed. The false alarm went, but so did every true one, and B15's tests failed.

**What is left.**
- A host that spoils the hidden canary of [N73](N73-a-false-choice-of-rows.md) is not named. It raises no alarm, but devices can't tell. [B15](B15-forged-totals.md) says what was tried, and what it would take.
- The tree's reader can sign a false ratio, and so raise the alarm on every device. That ratio is all that a device has of its own, and it can't tell which of the two is false.
  To drop the alarm would drop the only check that does not rest on the auditor.

**Test.** `tests/findings/test_n71_forged_receipts.py`: by tree and gossip, in cells and in a repair. Tests of the two things that are left are expected to fail.

**Attacked** by an independent tester, with false receipts from homes, generators and large hosts. None raised `price_disputed`. [N110](N110-a-false-receipt-in-a-repair.md) has the runs.
