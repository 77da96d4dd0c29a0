# N110: a false receipt in a repair now raises the alarm too

Status: open

**How it showed.** An older test, `lies_in_any_field`, found it after the second fix for [B15](B15-forged-totals.md). One home forced a repair, and gave a false receipt in it. Every device disputed a true price.
Before that fix they said that they could not tell. The market went on, and the host was named.

**Cause.** In a fleet of one cell, a record that came from a repair has no terms, and nobody checked it. Now the auditor does, and the rest is [N72](N72-a-false-receipt.md).

**Why the fix is kept.** An operator that forges totals can say that there was a repair (`as_after_a_repair`). The auditor then gets receipts that don't add up, just as here. Without an alarm for both, B15 stays open to any operator.
And the member gains nothing: it could already raise the same alarm by not forcing the repair. After its second false receipt it is left out.

**Test.** `tests/findings/test_s16_one_home_costs_one_patience.py`: `lies_in_any_field[RepairReply-tree]` has its old assertion, and is expected to fail. The test after it holds the harm to that alarm.

An independent review weighed undoing the fix, and kept it: an unseen false price is worse than a false alarm that names its host. By reading, it found no small cure. The key that shows a false receipt also lets the operator forge one, so it can't be given out before the record. No cure was run.
