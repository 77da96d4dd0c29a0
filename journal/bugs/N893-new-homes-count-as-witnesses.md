# N893: homes that had never run stopped a restarted leader

Status: partly fixed

**Found by.** An independent test of the privacy fixes, on real processes.

**How it showed.** With two replicas, 120 running homes and 150 new ones, a restarted leader wrote no record.

**Cause.** It needs most of the enrolled agents as witnesses.

**Fix.** While the replica has traced every write since the last record, it names the sample's hosts that have never been in a set. Neither it nor the leader waits for those, if they are silent. The old leader could have gone on beside that same log with no witness at all, so a restart is no easier a way to a fork than staying up.

A lone auditor that reboots between two gates excuses them too. If the interval in which it started has its record, no later one can exist. It dates that start by its present clock, since a machine may boot with the time of its disk.

**Open.** Any other log that may be an old copy excuses nobody. The batch may have started since that copy, and may hold the only copies of later records. So after a reboot that spans a gate the leader waits for it, or for an override. To go on would risk a second record for an interval. A cell still gives the absent majority 15 s to call, which cost one interval with a deadline of 6.4 s. In a fleet that is sampled, a few dozen running homes among thousands may be too few in the sample.

**Test.** `leader_restarts_beside_two_replicas`, `lone_auditor_reboots`, whose longer reboot is expected to fail, and `old_copy_excuses_no_host`, in `tests/protocol/simulated/test_new_homes.py`.
