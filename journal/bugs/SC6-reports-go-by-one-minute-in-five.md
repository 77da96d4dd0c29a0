# Reports went by one minute in five

Status: fixed

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** An hour whose readings came to 620 kW was reported as 500, and its cap as kept.

**Cause.** Only an interval's last reading was kept.

**Fix.** Each posted reading carries the sum and the count of those that it replaces. The next record has their mean less the last, which shows nothing of a rounded residual. A reading that is posted while a record is awaited counts too, unless its minute began before the gate: that one would put the time before an event into its first hour. The last reading still steers, since it is two minutes newer. An auditor of 0.4.0 refuses a record with that field, and the leader then asks again without it.

**Test.** `tests/console/test_days.py`, `test_the_last_reading_steers_and_each_plausible_one_counts_once_for_the_mean`, and `test_an_auditor_that_knows_no_mean_is_given_records_without_it`.

**Cost.** 16 bytes a record. Until the auditor is upgraded, one more round trip to it, and reports go by the last reading.
