# N1201: a car that was slower than the one before was late

Status: fixed

**Found by.** A review of the known issues.

**How it showed.** A one-phase car that came after a three-phase one waited as if it could draw 11 kW, and left 55% short on real processes. It is now ready.

**Cause.** A charger had shown its power once and for all.

**Fix.** It must show it in each stay. That costs an interval or two at any price, in a stay in which the car has not charged by the time that one of 3.7 kW would have to start.

**Test.** `test_so_is_one_that_is_slower_than_the_one_before`, in `tests/devices/test_field_reports.py`.
