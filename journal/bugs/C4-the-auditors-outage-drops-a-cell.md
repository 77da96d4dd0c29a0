# C4: the auditor's outage counted against a cell, which was left out whole

Status: fixed

**Found by** an independent test of the core under faults, and by simulator seeds 62000003, 62000219 and 62000528 with `--cells`.

**How it showed.** The auditor died in mid-pass, and was back 8 s before the deadline. The fresh record lacked one healthy cell.

**Cause.** A cell asked for its seals ever more rarely, up to 5 s apart, and needed two asks after the restart. Meanwhile the
leader's limit for a late cell ran on.

**Fix.** A new link to the auditor makes a cell ask at once. A cell's time starts again when the auditor is back, when the leader
wakes, when a cell moves, and while a cell says that it waits for a server (`protocol/coordinator/lateness.py`).

**Test.** `test_an_auditor_that_is_back_just_before_the_deadline_costs_no_cell`, which failed in all four cases before. The three
seeds pass, but had already come to tell other stories.
