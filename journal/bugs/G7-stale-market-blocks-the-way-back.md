# G7: a bad release could not be taken back while the market was stale

Status: fixed

**How it showed.** An independent test of boxes' updates found it. All boxes kept a release that ignored passes, for all 15 intervals watched after `--share 0`.

**Cause.** A box switched only within 0.8 periods of a record's gate, or if it got no records. Stale records come at 0.8.

**Fix.** A restart is free for any host that has taken no part for three intervals, whether or not records come. The window is by the market's time, which the host now reports: by reading, a box with a wrong clock never switched. That part has not been run with a wrong clock.

**Cost.** The updater never replaces itself, so a box gets this and G4's fix only when its own installation is upgraded.

**Test.** `test_a_release_is_taken_back_while_every_record_is_stale_at_its_deadline`.
