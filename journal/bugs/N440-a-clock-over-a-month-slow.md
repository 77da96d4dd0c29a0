# N440: an authority whose clock was over a month slow still ended a key too soon

Status: fixed

**How it showed.** An independent tester, on real processes, while attacking [N392](N392-a-slow-clock-ends-a-key-too-soon.md). The market was in interval 3, and the auditor was up.
With the authority's clock a day slow, `revoke coordinator-0` was refused. At 40 days it went through, and withdrew every record that the key had signed. It warned only that no node had answered.

**Cause.** A certificate starts 30 days before it is signed. By a slower clock the auditor's is not yet valid, so the call failed, and the auditor counted as silent.

**Fix.** That failure now counts as an answer: the auditor is at least 30 days ahead.

**Test.** `n440` in `tests/cli/test_authoritys_clock.py`, which failed before. The tester's command is now refused.

**Cost.** If it was the certificate that was signed by a wrong clock, the revocation needs `--trust-clock`. The refusal says so.
