# An amended period forgot what it owed at the next post

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** The rest of a period had a mean of 556 kW, with 500 nominated.

**Cause.** Once a past amendment was forgotten, the period seemed to start earlier, and was taken for a new one.

**Fix.** A period goes on if it has the last record's figures and covers its start.

**Test.** `tests/console/test_nominations.py`, `test_an_amended_period_keeps_what_it_owes_when_the_amendment_is_forgotten`.

**Cost.** Nothing.
