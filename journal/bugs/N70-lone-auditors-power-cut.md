# N70: a lone auditor's power cut in mid-clearing costs the interval

Status: partly fixed

**How it showed.** With the fix for [H11](H11-auditor-put-back.md), the test of a crash at every step failed: the interval was stale, with `auditor_refused`. That is at 50 of the auditor's steps in one market, and 11 in the other.
The test was first changed to excuse that. Its assertion is back.

**Cause.** After a boot the auditor can't tell that its log is whole, so it allows nothing new until the next gate.

**Fix, in part.** If such a log shows no opening, a lone auditor begins the interval again with a new token when it is next asked how far it has come. That is safe even on a copy: hosts that have used the old token refuse the new one.
It saves the interval only if no leader is at work with the old token, as when the cut took the auditor's first answer. A leader that has the token and is waiting for hosts does not ask again. Replicas keep the token, since another may vouch for it.

**Failed attempts.**
- *Go on if the log already shows its exact set.* Only 2 steps still failed in each market. But each restore then allows 16 more exact prices and another countersigned record, and H11's tests failed.
- *Keep the note through a power cut.* No step failed. But such a note is on a disk, so a restore of the disk puts it back too, and H11 is as it was.
- *Ask the hosts.* They know the token and their passes, and hear of no opening. A power cut just before the exact opening, and a restore just after it, leave the same log and the same bytes on every host's disk.
  `test_no_disk_can_tell_a_power_cut_before_the_exact_opening_from_a_restore_after_it` shows that. Only the operator knows which it was, and it is the one who gains by lying.

So somebody else must hear of each entry before the auditor answers. A second replica does. Hosts could, but every interval would then wait for a quorum of them up to 26 more times. That has not been built.

**Which is worse.** H11 gives a chosen home's bid away to the watt, for good. This costs one interval, in which devices hold, and the ledger says why. It takes a power cut between a gate and its record, and no second replica. So H11's fix stays.

**Test.** In `tests/protocol/simulated/test_crashes.py`, `test_a_lone_auditors_power_loss_before_it_has_logged_the_record` has exactly those steps, and is expected to fail. The test after it holds the cost to that one interval.
`test_a_lone_auditors_power_cut_costs_nothing_if_no_host_has_used_its_token`, in `tests/findings/test_h11_auditor_put_back.py`, shows the part that is fixed, and the test after it that a copy gains nothing.

An independent attack restarted a lone auditor without its note nine times, on real processes. Just before the gate that cost nothing. Just after it, it cost that interval and no other. By reading, a new token gives a copy no more than an empty log does.
