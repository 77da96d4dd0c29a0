# TD8: a car with no setpoint was cut again for each cut

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** It fell from 5.2 kW to nothing in ten seconds, while 4.5 fitted.

**Cause.** The tightest room of the last minute had its own earlier reading taken off.

**Fix.** Such devices get the tightest room apart from themselves.

**Test.** `test_a_paused_car_keeps_the_room_that_is_there_all_along` in `tests/devices/test_measured_bids.py`.

**Cost.** Nothing that was measured.
