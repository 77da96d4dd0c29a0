# U6: Priority was ignored

Status: fixed

**Found by** an independent test from OpenADR's specification.

**How it showed.** 400 kW at priority 0 lost to 100 kW at priority 10.

**Cause.** It was not read.

**Fix.** `asked_by` ranks the requests of one kind in each interval.

**Test.** `test_the_lower_number_has_priority_and_none_comes_last`, in `tests/console/test_ven.py`.
