# N375: a car below its least current had its share of the time again with each command

Status: fixed

**How it showed.** An independent tester found it on real processes. A clearing took 21 s of a period of 40. A car whose setpoint and envelope were 2 kW averaged 2.72 kW.

**Cause.** Such a car runs first, for its share of the time that is left. It did so for the hold, and again for the record.

**Fix.** `TimeShare` counts the time that the commands of an interval have allowed, and the time that the car has run. Each command gives only the difference. The count outlasts a reconnection.

**Test.** `tests/devices/test_least_current.py`: `share_of_an_interval_once`, which failed before.

The tester's car then averaged 1.80 kW. It still waits between the gate and the interval's first command, which there took 4 s.

**Cost.** What a car has had in advance can't be taken back if the record gives it less than its hold. A restart hands the car back to its own default, and the count starts again.

An independent attack ran the first case again, and the car averaged 1.78 kW, and 2.00 with a prompt record. It read the fix for reconnections, refused profiles and a clock that is set, and found nothing new. Its tests fail without the fix.
