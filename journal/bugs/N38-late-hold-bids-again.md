# N38: a late hold makes a home show a bid that it did not make

Status: fixed

**How it showed.** In the outside check's `storm` and `storm_sqlite`, with seed 90210, in three intervals that began an hour. A battery was told 0.214 kW, where the bid in its home's status gave 0.298.
The setpoint fitted a bid from the new hour's outlook. The status showed one from the last hour's, for the whole interval.

**Cause.** No record had come for the interval before, and its hold came just after the next gate. `Store._bids_now` then hands the equipment that older interval and its outlook, and the home bids again.
The market keeps the bid that was frozen at the gate. But the home shows the new one, and cuts its commands to that one's limits.

**Fix.** For equipment that takes the outlook, the limits that were read at the later gate serve the hold, with no new reading.

**Failed attempt.** At first that went for all equipment, and `test_blackout.py` failed: a file of bids has rows for each interval, and a late hold must keep to its own.

**Test.** `tests/services/host/test_holding.py`, which failed before.

**Cost.** Such a hold goes by limits from that gate, and not from the moment itself.

An independent attack put a late pass for the older interval between the gate and the hold, as a deadline longer than the period allows. That got past the fix, which now goes by the newest gate. The test has this case, and it failed before.
