# LI2, KN33, KN30: homes that came back held up their cell until the leader dropped it

Status: fixed

**Found by** an independent test of the system's limits, with 15,000 homes on real processes.

**How it showed.** 900 homes came back from a long power cut over 55 s. After 26 s the record was fresh without the 1,600 healthy homes of their cell, and the price was 8 to 14% low.

**Cause.** Before it summed, a cell gave each host that lacked records 2 s from when it first saw it, so a trickle had no end. The leader did without any cell after 25 s.

**Fix.** With a period that wait is gone, and [doubt](../design/doubt.md) decides. A home that started after the gate is not waited for. The leader waits for every cell until the deadline.
Homes that were up at the gate and return in a wave put their cell's total in doubt again, which mends the other half of LI3.

**Tests.** `test_homes_that_start_after_the_gate_and_are_slow_to_catch_up_hold_up_nothing`, `test_a_late_cell_is_waited_for`, and `test_homes_that_return_in_a_wave_take_part_though_their_cell_had_its_total`.
