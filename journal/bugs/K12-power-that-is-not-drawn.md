# K12: the ledger counted power that a home did not draw

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** A device that does not follow was wrong again after each restart, and one inside a meter with no `includes` counts twice.

**Cause.** What was learnt was only in memory. What a meter includes is not known until a device moves.

**Fix.** It is saved with the device's notes. The agent asks for `includes` by name as it starts. Requiring it would refuse files that the docs allow, so the double count is left, with a test that is expected to fail. So are the interval of each retry, and the probe's energy.

**Test.** `test_what_was_learnt_of_a_device_outlasts_a_restart_unless_its_rating_changes` in `tests/devices/test_measured_limits.py`.
