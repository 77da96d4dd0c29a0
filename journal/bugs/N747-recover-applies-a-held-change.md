# N747: `recover` let out a change that was waiting for its steps

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The register was restored while `replace-auditor-key` waited. The service then passed it on, and the market
stopped.

**Cause.** The change came back from the auditor, but only the lost register knew of the hold.

**Fix.** The index notes the last hold. `recover` resumes one that is new to its register, and writes the auditor's key out again.

**Test.** `test_a_change_waits_though_the_service_was_stopped[True]` in `tests/authority/test_holds.py`.
