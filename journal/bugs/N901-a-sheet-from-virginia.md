# N901: a sheet with a state of VA was refused

Status: fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** It was taken for a unit of power. No release had that.

**Cause.** Any column could count as units.

**Fix.** Its title must say so.

**Test.** `test_kilowatts_and_a_flats_letter_are_not`.
