# N372: a car that came back was held at 0 A, if its charger kept the transaction

Status: fixed

**How it showed.** An independent tester found it on real processes. With `StopTransactionOnEVSideDisconnect` false, an OCPP charger says only `SuspendedEV` when the car is unplugged. The second stay got none of its energy, with no warning.

**Cause.** Only a new transaction, a status between transactions or a reconnection started the count afresh ([W14](W14-new-car-held-at-zero.md)).

**Fix.** `SuspendedEV` with the note "EV side disconnected" means that there is no car. A charger need not give that note. So the count also starts afresh when `SuspendedEV` ends,
if the departure has passed, or if it lasted a minute and the car has had all its energy.

**Test.** `tests/devices/test_cars_that_leave.py`: `keeps_its_transaction` and `car_that_stirs`, which failed before.

**Not chosen.** Setting that key ourselves. It is the owner's guard against somebody who pulls the plug to end a charge.

**Cost.** A car that has had its energy gets it again if it wakes by itself. With no note, a car that leaves short before its departure, and is back before it too, gets only the rest.
As in W14, a swap can't be seen if the charger says nothing at all of it.

An independent attack ran the first case through `ocpp-rpc`, which held. It then changed the status to `SuspendedEVSE`, and found [N420](N420-unplugged-at-a-limit-of-zero.md). Its tests fail without the fix.
