# TG4: a generator that missed the last record got no wait

Status: fixed

**Found by** an independent test of the rule of doubt on real processes, before its release.

**How it showed.** A generator missed one interval, came back, and was out of reach around the next gate. The fresh price was 122 for 105.

**Cause.** The cell took every generator that the last record left out to be down, though it had heard it since.

**Fix.** That holds only at a node which did not run the last interval, and for a host that is not connected.

**Test.** `test_or_that_has_come_back_since_and_is_out_of_reach_again`, and the test before it.
