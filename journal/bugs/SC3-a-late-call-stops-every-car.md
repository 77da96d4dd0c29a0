# A relief that was called just before a gate stopped every car

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** The load went from 120 to 20 kW, with a limit of 110.

**Cause.** Readings are kept only once a relief is listed, and a missing first reading cost the whole premium.

**Fix.** For a relief that is new in its record, that reading is the first to be missing, so it holds the homes.

**Test.** `tests/protocol/simulated/test_import.py`, `test_a_relief_that_is_called_after_the_last_reading_holds_its_homes_until_the_next`.

**Cost.** Such a relief takes its first step an interval later. Keeping every substation's readings would be a signed write a minute for each.
