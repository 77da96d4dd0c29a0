# N133: a setpoint that was cut after a restart was called fresh

Status: fixed by [limits and measured bids](../design/limits-and-measured-bids.md). The rest is what came before.

**How it showed.** The outside check found it on real processes. An agent was killed just after a record, and was back in 2 s. Its car was scheduled 4.0 kW, and was told 3.77 kW, marked fresh.

**Cause.** A saved setpoint is cut to what the device can do in the rest of the interval. That is right, since the device ran on its own meanwhile. But the command kept the record's mark.

**Fix.** While a setpoint that was taken up has to be cut by over 1 W, its command is stale, and so is the home's status. The other devices' commands stay fresh.
A fresh setpoint is no longer cut because a car needs less by now, or panels have less sun. Those stop short by themselves, as they do with no restart. The lane `restarted_car`, which has the first case, is now kept.

**Test.** `tests/devices/test_restarts.py`: `has_to_be_cut`, `same_setpoint_or_none` and `less_sun`, which failed before.

**What is left.** Promise D3 says "the same setpoint, or none". One that is cut to an owner's limit is neither: to a reserve, a comfort band, a departure, a ramp, the envelope or the fuse. `has_run_down_meanwhile` shows that, and is expected to fail.

**Failed attempts.** Both were run, and both do more harm than a cut that says so.
- The same setpoint, uncut. A battery that had reached its reserve meanwhile was told -5 kW, which breaks D29.
- None, in place of a cut. A car that was scheduled 3.86 kW, and now needed 3.87, got no command. Its default is to charge flat out, whatever its envelope and fuse.

**Cost.** A home shows as stale more often after a restart, and a car that ran on its default meanwhile can get that much more than it needed. Until the next gate, the status shows the limits for the rest of the interval as the device's bid.

An independent review of the first fix read it for solar, cars and switched pumps, and found nothing new. The test fails without the fix.

**No fix is left to try.** D3 allows two answers, and both were run. Take a car that was told 7 kW on an envelope of 2, because the battery gave 5, and a battery that has since reached its reserve.
The same setpoints break the reserve. With none, the car charges flat out and breaks the envelope. Only a cut keeps both, so no rule can keep D3 and the owner's limits together.

An independent review of the second fix, by reading, found no limit that a restart lets a device pass. The tests fail without the fix.
