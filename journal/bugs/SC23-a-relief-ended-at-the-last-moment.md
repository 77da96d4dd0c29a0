# A relief that is ended just before its start still runs for one interval

Status: open

**Found by** an independent test of the schedule, plan and relief.

**How it showed.** It was ended in the interval before its start. It cut its homes for one interval, and used an event of the month.

**Cause.** Homes bid their first step from the record before the start. An order from that interval is first listed in the record that those bids make, so nothing can reach them in time.

**What was considered.** Not counting it would let an operator see one step at the substation's meter as often as it liked, which is what the count bounds, and the auditor refuses that. The manual and the page now give the true last moment.

**Test.** `test_a_relief_that_is_ended_in_the_interval_before_its_start_moves_no_home` is expected to fail.
