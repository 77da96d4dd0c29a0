# K6: older records of a SQLite ledger were on one disk

Status: fixed

**Found by** a review of the project's own documents.

**How it showed.** If the coordinator lost its disk, nobody could give back records from before an upgrade, from before a loss of the auditor's log, or from over five weeks ago. Without a backup the market stopped.

**Cause.** The auditor had only the records that it had signed itself, and hosts keep a day.

**Fix.** Each replica keeps a mirror, which the coordinator fills backwards from its newest record. See [the design](../design/a-mirror-at-the-auditor.md).

**Test.** `tests/ledger/test_mirror.py`.
