# N1021: a month that was settled anew after `zone` left an hour unpaid

Status: fixed

**How it showed.** An independent test of the fixes to pay: January was looked at in UTC, and then settled in Berlin's zone. February still began by UTC.

**Cause.** The fix of N955 let the directory's copy of the ends beat the register's.

**Fix.** The register's win. `recover` drops them if the nodes' are newer.

**Test.** `test_a_month_that_is_settled_anew_after_the_change_moves_the_next_ones_start`.
