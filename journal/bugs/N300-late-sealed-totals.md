# N300: a deposed leader's sealed totals could replace its successor's

Status: fixed

**How it showed.** It was found by reading, in [N47](N47-sealed-totals-lost.md). A developer then showed it on a real etcd: a leader that had lost its lease saved its totals over those of its successor. If that one then died after an exact opening, the interval would be stale.

**Cause.** The save was a plain put.

**Fix.** It is a transaction that names the leader's lease, as an append does. SQLite needs none, since a paused leader keeps its lock.

**Test.** `n300` in `tests/ledger/test_etcd.py`, which failed before.

**Cost.** A save now waits up to 4 s for etcd, not 1 s.

**Also tried.** The totals of 100 generators were suspected of passing etcd's limit for a request. They do not, since hushgrid's members take 10 MiB. Those of 600 were saved in 0.5 s, and those of 700 were refused, which is N47.

**An independent attack** read the fence, and saw its test fail without it. It found nothing, and did not depose a real leader during a save.
