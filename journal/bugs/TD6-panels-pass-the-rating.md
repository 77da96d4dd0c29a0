# TD6: panels gave more than the rating that they were cut to

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** The record had -6.0 kW, and the meter -9.5.

**Cause.** The rating cut the bid, but not how far panels may rise with their sun.

**Fix.** It now limits that too.

**Test.** `test_they_rise_no_further_than_their_homes_rating` in `tests/devices/test_panels_over_mqtt.py`.

**Cost.** Nothing that was measured.
