# N3: a record that devices refuse stayed fresh, and OpenADR served it unmarked

Status: fixed

**How it showed.** With a bug planted in the leader, a record with a wrong `fill` was countersigned and committed as fresh. Every device refused it and held. OpenADR served its price as any other.

**Cause.** Only devices checked whether a record agrees with itself, and by then it was in the ledger. The feed did not read the console's warnings.

**Fix.** The leader makes the devices' check before it asks for the countersignature, and writes a stale record, for `no_certificate`, if it fails. It already verified the countersignature.
If hosts refuse or dispute the newest record all the same, its OpenADR event has a `HUSHGRID_WARNING` payload.

**Test.** `tests/console/test_refused_records.py`. The tests in which devices refuse a record now turn the leader's check off, as an altered leader would.

**Limits.** An altered leader can still commit such a record, and it runs the feed too. Only the leader's console hears of refusals, and only for the newest record.

**Cost.** One more kind of payload. Any one host can cause it, as it can the warning in `/api/schedule`, so the price itself is still served.
