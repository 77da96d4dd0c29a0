# N94: ending a call of `act` could leave the equipment's lock taken for ever

Status: fixed

**How it showed.** In an attack on [W13](W13-old-setpoints-called-fresh.md). An `act` waited for a lock, by `acquire` or `with` a `Condition`, and newer setpoints came. Once the lock was free, no call ever got it again, so devices were told nothing more.

**Cause.** `SystemExit` arrives as soon as the wait returns. That is after the lock is taken, and before the `try` that gives it back.

**Fix.** A call that waits for a lock is not ended. It runs to its end, and the newest setpoints are told again after it.

**Test.** `test_n94_*` in `tests/services/host/test_old_setpoints.py`.

**Cost.** Such a call sends all its old setpoints, not only one, just before the newest. The wait is recognised by its line of source, so equipment that is installed without source, or hides `acquire` under another name, should use `with` a plain `Lock`, which is always safe.
