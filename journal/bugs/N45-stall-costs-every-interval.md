# N45: a host that keeps stalling costs its wait in every interval

Status: open

**How it showed.** Four tests had been [eased](../tests-replaced/tests-replaced.md). In the simulator, a stalled host among eight adds 2.8 s to every interval, and one home whose bid read hangs adds 3.2 s.
At 567e67d they cost under 0.5 s and 1 s from their second interval on. With a period of 2.5 s, intervals now queue, and take up to 5.6 s. No answer is wrong, and nobody else is left out.

**Cause.** Heartbeats told a stalled host from a slow one, and [the lean pass](../design/lean-pass.md) has none.

**Tried.** The leader remembered whom it had given up on, and gave those one round in place of a patience. The homes then cost 0.3 to 0.5 s, and the host of many 1.9 s, since its neighbours still wait.
But a healthy host with a 1.5 s fsync, which had paused once, was then left out of all three later intervals, and of none without the change. That is worse, so it was undone.
For the first 1.5 s, a disk that still hangs and one that is only slow look alike, and promise 5 says to wait for the second.

**Test.** Expected to fail: `test_a_stalled_host_is_waited_for_only_once` and a case of `test_a_host_that_keeps_stalling_costs_no_more_as_time_goes_on` in `tests/protocol/simulated/test_clearing.py`,
and `test_such_a_home_costs_under_a_second_from_its_second_interval_on` in `tests/findings/test_s2_s3_s5_one_bad_home.py`.
