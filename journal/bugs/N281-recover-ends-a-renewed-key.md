# N281: `recover` ended the key of a renewed coordinator or host, unasked

Status: fixed

**How it showed.** An independent tester found it, on real processes, in attacking [N232](N232-recover-revokes-a-renewal.md). After the authority's backup, the coordinator was renewed with the same key, and its old certificate was revoked.
A plain `recover` signed a directory that ended that key for good, and said so only afterwards. No record followed. A host that had been renewed in the same way was left out of every interval.

**Cause.** Every certificate that the backup had for the key was revoked, so the key was taken to be revoked too.

**Fix.** If the nodes' directory still uses such a key, it must have another certificate. `recover` signs nothing until it is given that, or `--drop-unknown`.

**Test.** `a_renewal_that_has_superseded`, in `tests/findings/test_n190_n194_what_a_restored_authority_forgot.py`, whose two new cases failed before. The tester's cases now lose no interval and no home.

**Cost.** None.

An independent attack, on real processes, renewed a coordinator and a host twice, and gave `recover` the superseded certificates. It signed nothing. But see [N384](N384-recover-drops-a-repeated-option.md). The test fails without the fix.
