# N301: with slow disks, no write to etcd was ever confirmed

Status: fixed

**How it showed.** It was found by reading. A developer then showed it on a real etcd of three members, with every sync delayed by 0.7 s. A write took 1.5 s, and no append was confirmed in 20 s of trying.

**Cause.** A call gave each member 0.4 s, and then 0.8 s, which used up its 4 s. The next call began at 0.4 s again.

**Fix.** A write starts with twice the time that the last one took, or with 2 s if that one timed out. With the same delay, and with one of 0.9 s, only the first write now fails.

**Test.** `n301` in `tests/ledger/test_etcd.py`, which failed before.

**Cost.** After an outage, the first write may wait 2 s for a silent member, not 0.4 s. Writes that always take over 2 s still fail, and the leader says that the ledger is unavailable. That is as long as its lease.

**An independent attack** delayed every sync of three members by 0.7 s under a running market, and then paused one. Every interval was fresh. The first took 6.9 s, and the next ones about 1 s.
