# F8: an expired key and one host put a forged record into the ledger

Status: partly fixed

**How it showed.** A coordinator's key had been replaced, and its certificate had run out. One host showed a fresh record at 5,000 under that key, with no countersignature. The leader appended it.

**Cause.** Any key that had not been revoked was believed on one host's word, and nothing else in the record was checked.

**Fix.** One host's word is enough only under a coordinator's newest key. Any other needs several hosts with half of the agents, where a revoked key used to need two hosts.
Whatever the key, a fresh record must be countersigned, a stale one must repeat the price and schedule before it, and its gate must have closed. A record that fails these stops nothing.

**Tests.** `tests/findings/test_f8_replaced_key.py`, and the last part of `tests/protocol/simulated/test_lost_records.py`.

**What is left.** The directory does not say when a certificate ends, so a coordinator's newest key is trusted until it is replaced or revoked, even once it has expired. Its thief and a host can make intervals stale,
but can't set a price or a schedule. A test that is expected to fail shows it. Not tried: listing the date in the directory. Every renewal would then need a new directory, or genuine records would stop being believed.

**Cost.** Records under a replaced key that only a few hosts hold are no longer restored. The leader then waits for a backup, if the auditor or most hosts know of them.
Nor are fresh records from before there was an auditor.
