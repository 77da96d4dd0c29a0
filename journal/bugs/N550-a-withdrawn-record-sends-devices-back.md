# N550: revoking a coordinator sent devices back an interval, and started a generator that was out

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** An independent tester, on real processes, with documented commands only. A directory ended the key of a host's newest records: by `--compromised-since`, or because it was copied two gates late.
Every device's row went back an interval, and was marked stale until the next record. A generator that was out was told its least output, 10 kW. The next record said that nobody had acted.

**Cause.** The host sets such records aside, so its head goes back while its devices keep their setpoints. Three rules took the head for what the devices had:
when a record is overdue, which generators are out, and that a record which comes a second time needs nothing done.

**Fix.** All three go by what the devices were given. No hold is due for an interval that they have acted on, also after a restart. A generator that was out in their last setpoints stays out.
If the same record comes again under a good key, and is still the newest and in time, its saved setpoints are delivered again. Another record for that interval replaces them, as before.

**Test.** `tests/findings/test_n550_a_withdrawn_record.py`, which failed before: with and without a restart, and with the leader there or away. The tester's two cases now keep every row.

**Cost.** Devices are told the same setpoints twice. Those of a withdrawn record are marked stale when the next record is overdue, like any others, and no longer at once. That changes no value, since a hold repeats them.

**What is left.** A host sets withdrawn records aside as it does damaged ones. So it logs that its disk may need replacing, and the console shows `host_disks_damaged` for a day. No setpoint is wrong.
`as_damaged_files` is expected to fail. No fix was tried. The host would have to tell an ended key from a bad signature.

**Attacked** by an independent tester, who saw its tests fail without the fix. On real processes, hosts that had followed a thief for three intervals went on with the true chain. With the auditor's key ended too, the record was still not counted as acted on: [N651](N651-a-false-alarm-after-the-auditors-key-ends.md).
