# TT4: one kind of box's wheels reached every box

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** A package that only ARM boxes need made x86 boxes refuse the release. Adding a folder for a new kind of box started a trial on every settled box, with no plan.

**Cause.** All of a release's wheels were one pool, and a box needed every package in it.

**Fix.** The plan keeps each folder as a set, and a box takes the first that fits. A box outside the share falls back on the newest earlier release that has wheels for it.

**Test.** `tests/upgrades/test_plans.py`: `test_the_wheels_of_one_kind_of_box_reach_no_other`.

**Cost.** A box never updates its updater, so one that was installed with 0.4.0 still goes by the pool. A package that was forgotten needs a new version.
