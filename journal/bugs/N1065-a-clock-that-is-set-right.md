# N1065: a host whose clock was set right held, since its neighbours were down

Status: fixed

**How it showed.** `test_a_clock_that_jumps_ahead_neither_expires_devices_nor_uses_up_the_future` failed in one full run of two. Its clock came back just before a commit, with every other host dead.

**Cause.** After any jump a host waited for a neighbour's word on the time.

**Fix.** A wall clock that comes back to the time that the host has kept needs only the cell's word and the auditor's, unless an earlier jump is still in doubt.

**Test.** `test_a_wrong_clock_that_is_set_right_costs_nothing_though_no_neighbour_answers`.
