# A relief let its substation reach 150% of its limit

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** When the price fell, the load went 120, 120, 53, 53, 98 with a limit of 80 kW.

**Cause.** Each home got the gap over 0.6 of the homes, which hands out 167% of the room.

**Fix.** A step up hands out only the room that there is. A step down goes by the share that took the last ones. See [the design](../design/relief.md#the-gain-up-and-down).

**Test.** `tests/protocol/simulated/test_import.py`, `test_a_relief_keeps_its_limit_whatever_share_of_its_homes_responds`.

**Cost.** Where few homes want more, the load comes up to the limit more slowly.
