# H11: an auditor that is put back within an interval opens a second set

Status: partly fixed

**How it showed.** A copy of its log from before the exact opening was restored, and the auditor restarted. A second exact total then gave one home to the watt.

**Cause.** The log was the auditor's only memory, and the copy holds the interval's token but not its set.

**Fix.** Before it answers, a replica notes how many entries the interval's log has, and their digest (`protocol/auditor/recall.py`). The note is in a private folder in memory, and counts for one boot.
So a restore of the folder leaves it, and a restore of the disk voids it. The replica allows nothing new on a log that lacks what it noted, or whose interval began before the note did.
With replicas, the leader then asks the others.

**Set aside.** To refuse after every restart would make each crash of a lone auditor cost an interval.

**Test.** `tests/findings/test_h11_auditor_put_back.py`, `test_a_log_put_back_in_mid_interval_gives_no_home_away` in `tests/findings/test_p9_p11_p13_a_chosen_home.py`, and its twin in `tests/testbed/attack/test_active.py`.

An independent attack put back an empty log many times, so that new tokens pushed the interval's own out of the note, and then opened a second set. The note now forgets by interval.
It was also in the temporary folder, where another user could block it, and a container's snapshot would hold it.

**What is left.** A replica knows only what it has seen itself, so one that was never asked accepts a copy of the shared log. A test that is expected to fail shows that.
A snapshot with the machine's memory is, to the auditor, the same as the moment at which it was taken. Whoever can set its clock at a boot can make the interval look newer than the note.

**Cost.** A lone auditor whose machine reboots between a gate and its record loses that interval: [N70](N70-lone-auditors-power-cut.md). A small write, with no sync, for each entry of the log.
