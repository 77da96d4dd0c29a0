# N1051: a revoked coordinator that was down gets stale records signed

Status: partly fixed

**Found by** an independent test of the fix of [N1014](N1014-a-revoked-lone-coordinator-goes-on.md), on real processes.

**How it showed.** It was down at the hand-over, and the other coordinator was not running. After its restart it got 13 stale records signed in 60 s.

**Cause.** The enrolment service has shut it out of the brokers by then, so nobody tells it. The service of 0.3.0 kept answering it, which was [K41](K41-a-late-or-partial-revocation.md). The auditor waits for the other coordinator to pass its offer on, or for a day.

**Tried.** The auditor adopted at once any offer that revokes a coordinator, unless it also changed the auditor, the chain, the concentrators or the brokers. The test passed. But the board also holds back `hosts` and `move`, which that rule would have applied early, so it was taken out. Left to try: the auditor refuses the keys that its offer calls stolen, and adopts nothing.

**Fix.** The service goes on answering it, and tells no guard, until every auditor in reach uses the directory that revokes it. With no service, or an altered coordinator, the auditor still waits, as in 0.3.0.

**Test.** `test_the_service_goes_on_telling_a_revoked_coordinator_while_the_auditor_trusts_it`. `test_nor_for_one_whose_partner_is_down` is expected to fail.
