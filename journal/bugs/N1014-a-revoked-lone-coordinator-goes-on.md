# N1014: a revoked lone coordinator went on getting records signed

Status: fixed

**Found by** an independent test of the fixes to revocation, on real processes. No release had it.

**How it showed.** Its records were still signed 90 s after `revoke`.

**Cause.** The enrolment service no longer told it, and the auditor waited for a leader to pass the offer on.

**Fix.** The service hands it that index, and shuts it out an interval later. The auditor adopts at once an offer that revokes every coordinator. It does not for just one of several, since the offer may carry a change that the board holds back.

**Test.** `test_the_auditor_does_not_wait_for_a_revoked_lone_coordinator_to_bring_the_news`.
