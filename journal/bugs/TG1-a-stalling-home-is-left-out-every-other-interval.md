# TG1: a home that stalled at each gate was left out of every other interval

Status: fixed

**Found by** an independent reading of the rule of doubt, before its release.

**How it showed.** In a cell of 1,000 homes or more, a home that stalls for 3 s is left out after 1.5 s. It had 4 s in the next interval, took part, and then had 1.5 s again.

**Cause.** A bid wiped the memory that the home had been left out.

**Fix.** That memory lasts a day. Only a restart wipes it, so that homes which crash gain no time.

**Tests.** `test_it_keeps_that_time_for_a_day_though_it_takes_part_meanwhile` and `test_a_home_that_had_crashed_gains_no_time` in `tests/protocol/test_doubt.py`.
