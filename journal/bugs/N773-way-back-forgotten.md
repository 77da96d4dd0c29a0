# N773: a release that was tried again was forgotten as the way back

Status: fixed

**How it showed.** An independent test of the fixes to the board's tools and the readers found it. 90% of boxes were sent to their owners' installations.

**Cause.** A3's fix dropped any release that got a partial share from the list of those given to all.

**Fix.** Only the newest one leaves the list that way.

**Test.** `test_an_earlier_release_that_is_tried_again_is_still_the_way_back`.
