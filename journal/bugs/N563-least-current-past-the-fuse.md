# N563: a car's least current passed the main fuse for part of each interval

Status: fixed by [limits and measured bids](../design/limits-and-measured-bids.md). The rest is what came before.

**How it showed.** An independent tester found it on real processes, through `ocpp-rpc`. With 2.5 kW of room under a fuse of 17 kW, a three-phase car that could wait took the house to 18.6 kW for 60% of each interval.

**Cause.** The fuse cut the step of the car's least current. A car that gets a part of that step draws all of it for a part of the time.

**Fix.** A car with no duty bids nothing if the fuse would cut that step. The tester's house then stayed at 14.5 kW.

**Test.** `test_n563_*` in `tests/devices/test_least_current.py`, which failed before.

**Cost.** That car waits. If room never comes, its charge becomes a duty, which passes the fuse.

**Failed attempt.** At first it also bid nothing where the fuse took the whole step. That took away a held setpoint for which there was room.

**What is left.** An envelope, "Charge now" and a hold that is cut still keep their limits only on average. A test that is expected to fail shows the first two. The rule was not tried on those: under an envelope below its least current, a car would never charge before it had to, and would then pass it by more.

**Attacked** by an independent tester, who saw its test fail without the fix. A second car broke it: [N600](N600-a-car-behind-another.md).

Since changed: see [limits and measured bids](../design/limits-and-measured-bids.md).
