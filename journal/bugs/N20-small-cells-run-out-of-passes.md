# N20: a very small cell under heavy faults runs out of time for its passes

Status: fixed

**How it showed.** The simulator's seed 201873, in cells, failed once leaders sent two more messages. It has cells of five homes, of which 30% crash in each interval, 20% loss, a home that cuts itself off, and a deadline of 15 s.
Interval 3 was stale with `too_little_cover`, although the healthy homes could have covered each other. With the same faults and other delays it failed 9 times in 40 before that change, and 8 times in 40 after it.

**Cause.** In the run that was traced, two of a cell's five hosts fell silent, and its first two passes took 7 s and 4 s to call the roll. Both lacked cover, and the third met the deadline.

**Tried.** Two copies of each secret message from the second pass on, and not the third. It still failed 5 times in 40, so that was not kept.

**Test.** In `tests/protocol/simulated/test_thin_passes.py` the seed keeps its first assertion, of no finding at all, and passes with the present delays. `test_and_it_clears_however_its_messages_are_timed` is expected to fail.
`does_so_in_no_other_way` holds that story to every other promise. Any change of the protocol draws other delays, and the seed may then fail again.

**Cost.** One stale interval. No answer is wrong.

**Fix.** With the prepared pass, 1 timing in 30 still failed, and not for want of time. The home that cut itself off outlived the rest of its cell. A later plan then took it for an honest home without cover.
The cell now remembers it for the interval, and all 68 timings pass. `outliving_the_rest_of_its_cell`, in `tests/protocol/timing/test_cover.py`, scripts it.
