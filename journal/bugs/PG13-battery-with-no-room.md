# PG13: a battery with no room was said to wait for its price

Status: fixed

**Found by** an independent test of the pages, in a browser on a real deployment.

**How it showed.** The car took all the fuse, and the card said that charging did not pay.

**Cause.** The page worked a reason out again, from the bid before the home's limits.

**Fix.** The household notes a `Decision` with each fresh setpoint, from the rows that the market saw. The page only puts it into words.

**Test.** `test_a_battery_that_the_car_leaves_no_room_says_so` in `tests/pages/test_home_reasons.py`.

**Cost.** Nothing that was measured.
