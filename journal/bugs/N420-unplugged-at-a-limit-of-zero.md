# N420: a car that was unplugged at a limit of zero was held there when it came back

Status: fixed

**How it showed.** An independent tester found it on real processes, through `ocpp-rpc`, in attacking [N372](N372-a-transaction-that-outlives-the-stay.md). A charger kept its transaction, and its car had had its energy.
When that was unplugged it said `SuspendedEVSE`, with the note "EV side disconnected". The second stay got none of its energy, with no warning. One that said `SuspendedEV` got all of it.

**Cause.** The note counted only with `SuspendedEV`. But in OCPP `SuspendedEVSE` comes first if both apply, and our limit of zero makes it apply.

**Fix.** With that note, `SuspendedEVSE` starts the count afresh. The car is not taken to be gone, since the next may bring no new status. The tester's second stay then got its energy.

**Test.** `test_n420_*` in `tests/devices/test_cars_that_leave.py`, which failed before.

**Cost.** The home bids for a car that is not there, until a limit above zero makes the charger say `SuspendedEV`. That came back in every other interval: [N562](N562-an-absent-car-was-scheduled.md). A charger that stays at `SuspendedEVSE` and gives no note says nothing of the swap, as in N372.
