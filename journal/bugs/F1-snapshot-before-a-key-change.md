# F1: a coordinator from before its key change committed other records

Status: fixed

**How it showed.** A coordinator was put back to a snapshot from before `renew --new-key`. Every host showed it the lost records. It could not verify them, and committed different ones.
The first reproduction had stopped failing, since the auditor now passes on its newer directory. With the auditor put back too, it failed as before.

**Cause.** A record that could not be verified was dropped, and its host then counted as one that had nothing to add.

**Fix.** A host that says it is ahead no longer vouches for the ledger: see [F2](F2-silence-taken-for-proof.md). If it also has a newer directory, the leader sends it its own, which
the host answers with the newer one. The records are then weighed again. Hosts in a fleet of several cells have only their cell's directory. There the auditor or a concentrator
passes on the whole one, or else the leader waits and says to copy it.

**Tests.** `tests/services/test_coordinator_on_an_old_directory.py`, and `test_hosts_whose_records_it_cannot_verify_do_not_vouch_for_the_ledger`.

**Cost.** A host that falsely claims to be ahead with a newer directory delays a new leader by `takeover_s` (2 s), once.

An independent attack tried other snapshots and orders of restart. What it found is under [F2](F2-silence-taken-for-proof.md).
