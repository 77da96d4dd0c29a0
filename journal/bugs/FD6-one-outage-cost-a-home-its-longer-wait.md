# FD6. One outage cost a home its longer wait

Status: fixed

**Found by** an independent test of the faster waits, on real processes, at bb538cf4. By reading, 34d21b08 has it too.

**How it showed.** 60 of 2,000 homes lost their lines for 18 s. One of them then stalled for 3.5 s at each gate, and was left out of all four later intervals.

**Cause.** A home that had failed the long wait counted as unhealthy at once, and so had only the shortest wait from then on.

**Fix.** A silence counts as one miss, however long it was. Only a host that answers and does not pay for the long wait is unhealthy at once.

**Test.** `test_one_long_outage_that_it_has_shared_does_not_cost_it_that`.
