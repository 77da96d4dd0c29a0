# Eased tests of slow hosts and clocks, and what became of them

| id | the test, and its earlier limit | now |
|---|---|---|
| X1 | A lone stall of 3 s leaves nobody out, once a third of the hosts have stalled | Put back, and passes |
| X4 | A step of a host's clock costs no setpoint, and no judge excuses one | Put back, in the test and in all three judges. A step in the moment of the act is a strict xfail. So is a step forward of all hosts after their bids, which looks like a suspension of all |
| X5 | Hosts that stay stalled give a stale record within 90 s | A strict xfail. At 90 s they look like hosts that are back at 180 s, for which `test_the_interval_clears_once_they_answer_again` asks a fresh record. The present test pins the stale record to 0.1 s, and asks a fresh one until 2 s before |
| X6 | A home that never pays costs under 3.6 s | It had been put back. The two xfails beside it pass now too |
| X7 | A reply that comes too late costs under 1.5 s | Put back, and passes |
| X7 | After stalls, a dead host costs under 1.5 s | `…win_a_dead_one_no_time` contradicted X1, since a stall of 3 s and one of 30 s look alike at 2 s. The two tests of 2374d0c replace it. `…extra_time_only_once` has its 4 s and 1.5 s. `…win_a_third_no_time` keeps 2 s, and not 1.5: a first stall of 1.4 s must now be waited for, which 2374d0c failed. The limits of 1.5 s and 2 s are back as strict xfails |
| X8 | A generator's host that always stalls costs under 3.2 s | A strict xfail, from the second interval on. The first has its grace. The stalls of 2 s and 8 s run on the four seeds again |
| X9 | The stalled host may carry generators | Put back as cases of their own. With 3.2 s it is a strict xfail, and so are the period of 2.5 s and the host that recovers |
| X12 | A stall of 2 s through the preparation costs under 0.5 s, and the host is left out | Put back, and passes. The test that allowed either outcome is gone |
| X14 | `STALLED_HOST_S` 2.0, and the xfail that such a host is waited for only once | 2.2, where 2374d0c had 3.2: a stall of 2 s that is waited for can't take under 2.0. The xfail is back, with a generator. At 2.5 s it passes. The limit of 2.0 is a strict xfail too |
| X15 | A pause of 26 s, and a job of 28 s | Put back. The deadline is 32.3 s, and not 30, since a tenth of the period is now kept for the delivery. The record is still due within 30 s |
| X16 | An ordinary home on 360 kbit/s | Put back, beside its successor, and passes |
| X18 | The home stays dead | Put back, beside its successor. The judge's only finding must be that this home has no row |
| X31 | Devices hold after a boot with nobody in reach | A strict xfail. The tests that nothing old is fresh after a suspension pass unchanged |

## Tests whose subject went with those fixes

| the old test | what guards that now |
|---|---|
| `test_a_hosts_clock_that_is_set_in_mid_clearing_costs_it_that_interval_alone` | The same assertions, for a host that the auditor or its neighbours don't answer |
| `test_a_host_that_sees_the_jump_in_time_leaves_the_pass_so_that_the_others_balance` | It stays and follows the record, so all balance: X4 |
| `test_setpoints_that_were_fresh_stay_stale_although_the_clock_is_set_right…` | The same assertions, with the auditor away. The restart comes 6 s later |
| Seed 7200107, as an xfail | It passed for a while, and is a strict xfail again for another cause: see [K49](../bugs/K49-a-change-just-before-a-gate.md) |
| The judge's rule for a generator that hears late that it was taken out. It was wrong: seed 63000078 | Beside its last setpoint and zero, it may hold exactly the cut that its own bid made. `tests/testbed/check/test_memory.py` has controls |
| Seed 300684, as an xfail. It now tells another story, which must pass | `tests/protocol/device/test_generator_lines.py` has its generator of 1.6 W, as a strict xfail |
