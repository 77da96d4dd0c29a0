# S23: one damaged old record kept a new host out for good

Status: fixed

**How it showed.** With one damaged record in the ledger, a new host never caught up, and every interval waited 17 s for it. So did a host that had been away since before that record.

**Cause.** Hosts are sent records in order, a page at a time. The page with the damage could never be read, and each gate waited as it does for a ledger that is briefly away.

**Fix.** The leader sends the intact records up to the damage, and then those after it, marked so that a host may pass over the gap. The record just before a damaged one may go too, since only its successor vouches for it.

**Test.** `tests/services/host/test_damaged_old_record.py`.

**Cost.** `Commit` and `Deliver` have one more field each. A host that passes over a gap has only the leader's signature to show that it is still on the same chain, as a new host has.

An independent review read the change and found nothing more. It ran no attack on it.
