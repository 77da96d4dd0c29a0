# N110: a false receipt in a repair now raises the alarm too

Status: open

**How it showed.** An older test, `lies_in_any_field`, found it after the second fix for [B15](B15-forged-totals.md). One home forced a repair, and gave a false receipt in it. Every device disputed a true price.
Before that fix they said that they could not tell. The market went on, and the host was named.

**Cause.** In a fleet of one cell, a record that came from a repair has no terms, and nobody checked it. Now the auditor does, and the rest is [N72](N72-a-false-receipt.md).

**Why the fix is kept.** An operator that forges totals can say that there was a repair (`as_after_a_repair`). The auditor then gets receipts that don't add up, just as here. Without an alarm for both, B15 stays open to any operator.
And the member gains nothing: it could already raise the same alarm by not forcing the repair. After its second false receipt it is left out.

**Test.** `tests/findings/test_s16_one_home_costs_one_patience.py`: `lies_in_any_field[RepairReply-tree]` has its old assertion, and is expected to fail. The test after it holds the harm to that alarm.

An independent review weighed undoing the fix, and kept it: an unseen false price is worse than a false alarm that names its host. By reading, it found no small cure.

**An attempt.** The key that shows a false receipt also lets the operator forge one. But it can be given out before the record, once the leader has bound itself to the pass's totals: see [B15](B15-forged-totals.md).
With that, none of the test's five false receipts raised the alarm, and each record was fresh. Each cost a second pass, which the test also forbids, so it would still fail.

**Is a fix left to try? Yes:** finish that attempt. To spare the second pass, the repair would have to evict the host and go on under a new key.
