# N570: a silent auditor stopped a revocation

Status: fixed

**How it showed.** A review of [N392](N392-a-slow-clock-ends-a-key-too-soon.md)'s second round found it, and an independent tester confirmed it with the commands. No release had it.
With the auditor down, or the authority offline, `revoke` of a coordinator exited 2 and signed nothing, although every clock was right. So did `revoke-auditor-keys`, a move of the ledger, and a `recover` that ends a key.
A script that revokes a stolen key would have left it in use. The test rigs hid that, since they had been changed to try again with `--trust-clock`.

**Cause.** The command refused unless a replica of the auditor had confirmed its clock.

**Fix.** That rule is undone. Silence gives a warning with the command's time, and only replicas that answer and disagree stop it. [N440](N440-a-clock-over-a-month-slow.md)'s rule is back, and the rigs no longer try again.

**Test.** `n570` in `tests/cli/test_authoritys_clock.py`. All three failed before.

**Cost.** N392 and N520 are open again in part. That takes a slow clock, a silent auditor, an ignored warning, and the loss of the ledger before its next record. This bug took only the silent auditor.

Another independent tester read the change, and saw its tests fail without it. Nothing was found. It was not attacked on real processes.
