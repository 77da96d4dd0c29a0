# N631: a false receipt made the console say that the auditor was blocked

Status: fixed

**How it showed.** An independent tester saw it on real processes, while one host gave false receipts. For a moment the console had `auditor_blocked`, and said that no total could be read.

**Cause.** The fix of [N110](N110-a-false-receipt-in-a-repair.md) has the auditor refuse the first opening, and the console showed that like any other refusal.

**Fix.** That refusal is no longer shown. The console still names the host.

**Test.** `test_n631_*` in `tests/findings/test_n110_false_receipts.py`, which failed before. The moment is too short to catch at will on real processes, so that run was not repeated.

**Cost.** None.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
