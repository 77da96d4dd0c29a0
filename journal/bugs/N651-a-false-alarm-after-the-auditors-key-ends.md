# N651: after `revoke-auditor-keys --compromised-since`, hosts said that they refused a record which they had acted on

Status: fixed

**How it showed.** One independent tester suspected it, and another showed it on real processes. Hosts restarted in the interval of the revocation. Their rows were fresh, but the console said "Devices refuse the schedule", and advised stopping the leader.
If the coordinator's key was ended too, it took no restart, and the next record said that nobody had acted.

**Cause.** A host judges its newest record again when it starts, or when that record is signed again. The countersignature no longer counted.

**Fix.** The record that its devices have as fresh stays fresh, as it does for a host that runs on. Any other is still refused. The tester's two cases now raise no such alarm, and list nobody as not having acted.

**Test.** `tests/findings/test_n651_a_false_alarm_after_the_auditors_key_ends.py`. Three cases failed before.

**Cost.** A host with no devices has no setpoints to show that it refused a record. After a restart it no longer reports one under an ended key of the auditor's.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
