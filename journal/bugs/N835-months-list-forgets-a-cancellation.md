# N835: a month's list forgot a cancellation from after its end

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** An event that was cancelled just after the month's last midnight was later listed as `over`.

**Cause.** The list fell back on the month's last record.

**Fix.** It first reads the last records that must list each event.

**Test.** `test_a_months_list_has_a_cancellation_that_came_after_its_end`.
