# A chain's first day had shifted quarter hours

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** A peak of 900 kW from 17:00 was given as 700 from 17:05.

**Cause.** Rows were counted off in threes.

**Fix.** `EventRules.quarter_of` goes by the board's clock, for days and for events.

**Test.** `tests/console/test_days.py`, `test_a_chains_first_day_has_the_clocks_quarter_hours`.

**Cost.** Nothing.
