# T4: two tests with etcd and a period of 1 s fail on a machine that is three times overloaded

Status: open, and no fault of the product was found. Neither test's period or deadline is to be eased.

**How it showed.** `test_aimed.py`'s `[quorum]` and `test_blackout.py`'s `[no quorum]` failed in two runs of four, at a load of about 90 on 32 cores. A clearing took more than the period, so the leader fell behind until a deadline passed.
Their twins on SQLite passed. No interval had stalled: in both runs of `[quorum]`, interval 1 began late because interval 0 had, and in one we saw that it had got as far as its sixth exact opening.

**Cause.** They need nearly three times the CPU of their twins. For each interval, on a machine with cores to spare:

| | etcd | SQLite |
|---|---|---|
| CPU, s | 1.47 | 0.53 |
| of which etcd itself | 0.63 | |
| gate to commit, s | 0.2 | 0.15 |

We timed every call to etcd. None failed or was repeated, and a small one takes 3 to 5 ms. There are about 110 a second, and 57 are the test's own clients, which are its workload. The one large call saves the sealed totals, and takes 46 ms.

**Forced.** Three such clusters on three cores fall behind in the same way. One cluster on one core just kept up in one run, and fell behind in another. `make test` gives each worker four cores.

**Failed attempt.** With `GOMAXPROCS` at 1 or 2, etcd takes 0.38 or 0.54 s in place of 0.63. Side by side on those three cores, all three clusters fell behind alike, so it was not kept.
