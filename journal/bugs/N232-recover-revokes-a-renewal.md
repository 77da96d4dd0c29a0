# N232: `recover` revoked the running auditor's certificate, unasked

Status: fixed

**How it showed.** An independent tester found it, on real processes, in attacking [N190](N190-revoke-misses-a-new-key.md), whose fix caused it. After the authority's backup, the auditor was renewed with the same key, and its old certificate was revoked.
A plain `recover` then revoked the new one too. Every later interval was stale, with `no_auditor`.

**Cause.** `recover` asked for a certificate only if its key was unknown. But it revoked each listed one whose serial number was unknown.

**Fix.** It asks by serial number too. So it revokes no certificate of a replica or a concentrator unless it is given `--drop-unknown`.

**Test.** The last in `tests/findings/test_n190_n194_what_a_restored_authority_forgot.py`, which failed before.

**Cost.** If a node was renewed twice, and the first of those was never revoked, `recover` asks for that one too. Give the newest, and add `--drop-unknown`.

**An independent attack** ran the first case again, which held. The same steps still cut off a coordinator or a host: [N281](N281-recover-ends-a-renewed-key.md).
