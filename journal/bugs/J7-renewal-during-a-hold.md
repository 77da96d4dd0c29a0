# J7: a home that renewed its certificate during a hold dropped out

Status: fixed

**Found by** an independent test of keys and the board's changes, on real processes.

**How it showed.** While `new-chain` waited, a home that renewed itself was left out of every interval.

**Cause.** Its certificate said that the auditor's key was revoked, as in the directory that it could not get. So it sealed
nothing.

**Fix.** A hold notes how many of those keys were revoked before it. Until it ends, certificates name that number, whether they
come from the service or from `renew`.

**Test.** `test_a_certificate_from_a_hold_goes_with_the_directory_that_its_host_can_get` in `tests/authority/test_holds.py`.
