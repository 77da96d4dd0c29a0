# G5: after a restore, the API gave the backup's schedule as the one in force

Status: fixed

**Found by** an independent test of the ledger's tools, on real processes.

**How it showed.** Interval 4 was fresh at 300. A coordinator was restored from an older backup while the auditor was paused. `/api/schedule` gave interval 4 as stale, at 100.

**Cause.** The console reissued its store's newest record, without knowing whether the ledger was whole.

**Fix.** One rule, in `console/catching_up.py`. Until the console has had the present interval's record, or its own leader has found nothing newer, every route about the present answers 424. The stream waits, and the page's verdict is "doubtful". The same holds after a rollback or a pause.

**Test.** `tests/console/test_catching_up.py`.

**Cost.** A console that starts during an auditor's outage reissues nothing, since it can't tell its disk from an old one. A follower's that starts during a clearing answers 424 until that record.
