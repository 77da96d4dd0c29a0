# K69: a fresh interval can lack over 0.5% of the healthy homes

Status: open

**Found by** an independent test in the simulator. It is [N292](N292-homes-that-sit-out-add-up.md), which has the attempt that failed.

**No fix is possible while sets only shrink.** After a first opening without 15 of 3,016 homes, a crash takes the last cover of one more. The 15 can't be
let back in, or the difference of two openings would show them. The 16th can't stay, or its row would have no mask. So the record either lacks 0.53%, or is stale
for one home's crash. Promise 5 forbids both, and the first harms fewer.

**Test.** `test_nor_if_those_homes_each_have_a_host_of_their_own` is expected to fail.
