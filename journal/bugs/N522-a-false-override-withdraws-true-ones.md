# N522: a thief's false override withdraws the true ones

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** An independent tester suspected it from [N22](N22-false-word-of-an-override.md)'s fix, and the simulator confirmed it. The operator had overridden a leader at interval 1, and one large host still held the records that were given up.
A thief of a coordinator's key then named a false override in a claim, and the key was revoked. The ledger was put back to before interval 1, while only that host was up. The leader restored the records that had been given up, in place of those that devices had acted on.

**Cause.** There are two. The auditor keeps one date for all overrides, so a revocation withdraws the true ones with a false one that was added.
And it drops those of later intervals than a claim names, as it must after a second true override. So a thief that names interval 0 erases them all.

**Test.** `a_true_override_outlasts` in `tests/protocol/simulated/test_claims.py`. It has a case for each cause, which is marked as expected to fail.

**Failed attempt.** The leader went on believing withdrawn overrides unless every host had answered, and all agreed. That mended the first case, and not the second.
It also brought N22 back: two of its tests failed, and with one host away the ledger was not healed. That takes only a theft and a loss, and this bug also takes an earlier override. So it was left out.

**Not built.** A date for each override changes the protocol and the auditor's log, and mends only the first case. The thief would choose the second.
To mend both, the auditor must keep every earlier list for a revocation to go back to, and a thief must not be able to crowd those out.
