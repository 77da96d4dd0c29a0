# N1051: a revoked coordinator that was down gets stale records signed

Status: fixed

**Found by** an independent test of the fix of [N1014](N1014-a-revoked-lone-coordinator-goes-on.md), on real processes.

**How it showed.** It was down at the hand-over, and the other coordinator was not running. After its restart it got 13 stale records signed in 60 s.

**Cause.** The enrolment service has shut it out of the brokers by then, so nobody tells it. The service of 0.3.0 kept answering it, which was [K41](K41-a-late-or-partial-revocation.md). The auditor waits for the other coordinator to pass its offer on, or for a day.

**Tried.** The auditor adopted at once any offer that revokes a coordinator, unless it also changed the auditor, the chain, the concentrators or the brokers. The test passed. But the board also holds back `hosts` and `move`, which that rule would have applied early, so it was taken out. Next the service went on answering it until the auditor had adopted the directory. That did nothing with no service, or against an altered coordinator.

**Fix.** The auditor adopts nothing, but hears only directories from a coordinator whose key its offer calls stolen. It does not hang up, since that coordinator may be the only one that was given the directory. The service answers no revoked coordinator, and sends it only the index, on which it stands down. Sending it the charter too, so that it could adopt that index, failed: it still lacked parts.

On real processes with etcd, a revoked leader got no further record signed: with the service, without it, and when it had been down. A running standby led 4.3 and 4.4 s after `revoke`, and no interval was stale.

**Cost.** `revoke` of the leader moves the lead at once, even in mid-clearing. The service no longer reaches the auditor by way of a revoked lone coordinator, so a board that can't reach the auditor must copy the directory there, as the command says.

**Test.** `test_nor_does_it_sign_for_one_whose_partner_is_down_even_after_a_restart`, `test_the_service_tells_a_coordinator_that_it_is_revoked_and_gives_it_no_directory` and `test_the_enrolment_service_answers_no_revoked_coordinator`.
