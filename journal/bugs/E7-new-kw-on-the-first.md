# E7: a kW that was changed on the 1st, east of UTC, changed last month's pay (also U5)

Status: fixed

**Found by** two independent tests, of pay and of time zones.

**How it showed.** At 09:00 on 1 February in Sydney, 5 kW became 8. January's credit went from 50.00 to 80.00.

**Cause.** The change got the month of UTC, which `settle` read as a month of its `--zone`.

**Fix.** The figure keeps its moment, and `settle` turns that into a month by the calendar that it pays by. See [the
design](../design/time-zone.md).

**Test.** `test_a_change_near_a_months_end_falls_in_the_month_of_the_zone_that_pays` in `tests/authority/test_enrolled_kw.py`.
