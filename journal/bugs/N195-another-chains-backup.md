# N195: `ledger restore` accepted another chain's backup

Status: fixed

**How it showed.** An independent tester suspected it, and a test confirmed it. The backup filled an empty ledger, and the command reported success. The right backup was then refused, since the histories differed.

**Cause.** Only the coordinator held the ledger against the timetable, when it started.

**Fix.** `restore` makes the same check first, with the `[timetable]` of the config that `--into` names. Two chains of one deployment never have the same first gate.

**Test.** `test_a_backup_of_another_chain_is_not_restored` in `tests/ledger/test_command.py`, on both stores, which failed before.

**Cost.** None. A target that is a bare file, or a config with no `[timetable]`, is not checked. Nor can this tell another deployment that has the very same gates. Neither breaks a promise, since an empty ledger has no history to differ from.

**An independent attack** read the change, and saw its test fail without it. It found nothing, and ran no real deployment for it.
