# Q11: a car was forgotten if its charger was slow to stop

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** It got nothing in five cheap intervals.

**Cause.** The limit of zero had been lifted by the time that the transaction ended. `Preparing` also counted as another car.

**Fix.** A limit of zero counts for a minute more. `Preparing` keeps a car that was cut off, and after a reconnection its count starts afresh.

**Test.** `test_so_is_one_that_takes_a_while_to_end_whatever_the_charger_then_says` in `tests/devices/test_field_reports.py`.
