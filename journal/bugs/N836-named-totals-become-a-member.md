# N836: a row of totals with a name was entered as a member

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** `Total,3,9` raised account 3's credit from 50.00 to 90.00. `5000` beside a unit of `W` was paid as kW.

**Cause.** Any row with a name passed, and nothing read a column of units.

**Fix.** A first or last row with the others' sum is refused if its name says so, or its account is their count. A column of another unit of power is refused, for envelopes and ratings too.

**Test.** `tests/authority/test_member_sheets.py`.
