# N942: "Charge now" outlasted an unplugging that was told late

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** The next stay drew 7.4 kW at a price of 900.

**Cause.** A stay ended only if a tick saw a need of zero, and a charger does not queue its statuses.

**Fix.** The port counts the ends of stays, and a transaction that the owner stops is one. "Charge now" and a missed departure end when that count moves.

**Test.** `test_charge_now_and_a_missed_departure_end_with_an_unplugging_that_is_told_late`, in `tests/devices/test_notes.py`.
