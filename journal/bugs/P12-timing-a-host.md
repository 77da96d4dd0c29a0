# P12: an altered operator timed a home's host

Status: fixed

**How it showed.** It told whether the car was at home 25 times of 26.

**Cause.** A host worked longer when more of its rows overlapped the ladder, and took any prices, a thousand times an interval.

**Fix.** A one-home host does the same work however its bid meets the ladder. It takes only prices on the grid, and 20 passes an interval. A home with more devices still takes a few microseconds longer: see [outlook.md](../design/outlook.md#timing-a-home).

**The first attack, run again** against real homes at c96a34d, on a busy machine. It can no longer be played: six homes refused all 18 ladders of 8,192 prices, each joined 20 of 30 passes on the grid, and the heartbeat that it timed is gone.
Its successor, `benchmarks.chosen_home.timing car`, then guessed right 14 times of 26, where a coin gets 13. With rows skipped again, as a control, it got 20. That is one game each.
The control had stopped skipping wherever the loop in C was built, and is mended.

**Test.** `test_a_home_does_the_same_work_however_its_bid_meets_the_ladder` and `test_a_home_can_be_timed_only_on_the_grid_and_twenty_times_an_interval`, in `tests/findings/test_p10_p12_p14_chosen_home.py`. The first watches only the loop in NumPy. The one in C has no test of its work, and by reading it skips no row.

**Cost.** A home computes rows that it could have skipped.
