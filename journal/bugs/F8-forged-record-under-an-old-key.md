# F8: an expired key and one host put a forged record into the ledger

Status: fixed

**How it showed.** A coordinator's key had been replaced, and its certificate had run out. One host showed a fresh record at 5,000 under that key, with no countersignature. The leader appended it.

**Cause.** Any key that had not been revoked was believed on one host's word, and nothing else in the record was checked.

**Fix.** One host's word is enough only under a coordinator's newest key. Any other needs several hosts with half of the agents, where a revoked key used to need two hosts.
Whatever the key, a fresh record must be countersigned, a stale one must repeat the price and schedule before it, and its gate must have closed. A record that fails these stops nothing.

**Tests.** `tests/authority/test_replaced_keys.py`, and the last part of `tests/protocol/simulated/test_lost_records.py`.

**Afterwards.** An independent attack tried a key that had expired without being replaced, which the first fix still trusted. That was worse than it had seemed: a stale record carries the operator's controls,
and every later record repeats them, so one forgery took a generator out for good. The directory now says when each coordinator's newest key expires, and after that it counts as a replaced one does.
A stale record must also repeat the whole schedule, where a part of it had been enough.

**Cost.** Records under a replaced key that only a few hosts hold are no longer restored. The leader then waits for a backup, if the auditor or most hosts know of them.
Nor are fresh records from before there was an auditor.
The directory has one more field. Renewing a coordinator makes a new directory, though not for the cells. If that is never copied, the renewed key counts as expired from its old date on.
