# N7: on SQLite, a power cut in mid-clearing cost the interval

Status: fixed

**How it showed.** In the outside check's lane `storm_brief_sqlite`, the coordinator lost power just after the first exact opening. It was back with over 15 s to spare, and the interval was `auditor_refused`.

**Cause.** Only that pass may be opened, and its sealed totals had been written without a sync.

**Fix.** They are synced. Since [N47](N47-sealed-totals-lost.md), a leader waits for that however long it takes.

**Test.** `tests/ledger/test_store.py`.

**Cost.** Two fsyncs a pass, on SQLite.
