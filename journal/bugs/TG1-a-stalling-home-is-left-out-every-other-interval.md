# TG1: a home that stalled at each gate was left out again and again

Status: fixed

**Found by** an independent test of the rule of doubt, before its release.

**How it showed.** In a cell of 1,000 homes or more, a home that stalls for 3 s is left out after 1.5 s. It should have had 4 s from then on. On real processes it was out of 7 intervals of 8.

**Cause.** Its row aged while the cell was idle, so it seemed to have failed the longest wait. And a bid wiped the memory that it had been left out.

**Fix.** A miss is graded as the home is left out, and is remembered for a day. Only a restart wipes it, so that homes which crash gain no time.

**Tests.** `test_a_home_that_stalls_in_every_pass_is_left_out_once_at_most`, and `test_it_keeps_that_time_for_a_day_though_it_takes_part_meanwhile` and `test_a_home_that_had_crashed_gains_no_time` in `tests/protocol/test_doubt.py`.
