# K51. A power cut at the auditor in mid-clearing costs the interval

Status: partly fixed

- **Found by** the test of a crash at every step, and the outside check's `storm_brief`.
- **How it showed.** The interval was stale, as `auditor_refused`, with one replica or three.
- **Cause.** A boot voids the note by which a replica tells its log from an old copy.
- **Fix.** A restore of etcd takes a restart, or shows in its history. So a replica that boots in mid-interval vouches for the log if most members have run since the interval began, and its page has only grown.
- **Test.** `test_a_power_cut_at_every_replica_costs_no_interval`, and `test_a_replica_that_boots_in_mid_interval_traces_a_log_that_has_only_grown`.
- **An orderly reboot.** A lone auditor that gets SIGTERM in mid-clearing now serves until that interval's record, for 8 s at most. On real processes we stopped one 0.06 to 0.2 s after three gates, and voided its note. Three intervals of three were stale before, and none is now. The stop takes 0.85 s, for 0.14. See `tests/services/test_auditors_stop.py`.
- **Left.** A lone auditor's power cut, or a cut that takes most of the etcd too. No disk can tell that from a restore, as [N70](N70-lone-auditors-power-cut.md) shows with three failed attempts. Hosts could witness just the set, in one more round. But each restore would then allow 16 more exact prices of that set. That was not built.
