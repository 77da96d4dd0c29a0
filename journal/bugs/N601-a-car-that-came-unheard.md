# N601: a car that came while its charger's link was down was left at its least current

Status: fixed

**How it showed.** An independent tester found it on real processes, through `ocpp-rpc`. The link was down for a second as the car came. It then drew 4.14 kW at a price of 900 and a fresh setpoint of zero, in all four intervals seen. It was bid as absent, and no problem was shown.
The fix of [N562](N562-an-absent-car-was-scheduled.md) caused it.

**Cause.** An empty charger is left on, so that the next car shows itself. That status was lost, and this charger neither repeats one nor gives it when asked.

**Fix.** On a new link, a charger that was left on gets its true limit. Its answer shows whether a car has come, and if none has it is left on again. The tester's car was then bid, and drew nothing.

**Test.** `test_n601_*` in `tests/devices/test_cars_that_leave.py`. The first failed before.

**Cost.** Two more profiles for each new link. If that answer is lost too, such a charger stays at zero until its profile lapses or the agent restarts. Nobody else has attacked this fix.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
