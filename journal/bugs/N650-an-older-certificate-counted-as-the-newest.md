# N650: an older certificate that was given to a second `recover` counted as the newest

Status: fixed by [counters and stated dates](../design/counters-and-dates.md). The rest is what came before.

**How it showed.** One independent tester suspected it, and another showed it on real processes. A host was renewed twice, and the authority was then restored. `recover` got the newer certificate, and a second `recover` the older.
`revoke --superseded` spared the older, and revoked the one in use. The host was cut off, and every interval was stale.

**Cause.** The register's order says which is the newest, and `recover` put what it learnt at the end.

**Fix.** It goes before any certificate of that node which was signed later. A date that has not yet come is a fast clock's, and does not count. In the tester's case the market now goes on.

**Test.** `tests/cli/test_newest_certificate.py`, which failed before for each of three roles.

**Cost.** None seen.

**What is left.** `recover` goes by the dates. So a certificate in the backup that a fast clock dated after a true renewal counts as the newer, once that date has passed. If you know of one, `renew` the node before `revoke --superseded`.
`a_fast_clocks_date_that_has_since_come` is expected to fail. No fix was tried. A certificate does not show which came before it, so a fix must add that, or refuse to choose.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
