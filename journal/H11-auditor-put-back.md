# H11: an auditor that is put back within an interval opens a second set

Status: open

**How it showed.** A copy of its log from before the exact opening is restored, and the auditor restarted. A second exact total then gives one home to the watt.

**Cause.** The log is the auditor's only memory, and the copy holds the interval's token but not its set.

**Tried.** Nothing was built. A restarted auditor could refuse the rest of the interval, but each crash of a lone auditor would then cost one, and a snapshot that includes its memory would still get round that. It warns (`restarted`), which is no cure.

**Test.** `test_a_log_put_back_in_mid_interval_gives_no_home_away` in `tests/findings/test_p9_p11_p13_a_chosen_home.py`, and its twin in `tests/testbed/attack/test_active.py`, are expected to fail. Both used to assert the leak.
