# A relief holds its substation further under its limit than it must

Status: open

**Found by** the relief's benchmark.

**How it showed.** In spring the load was within 2% of the limit in only 21% of the intervals in which that binds, and nearly always under it.

**Cause.** Each home gets an equal part of the room, and few of them want it.

**What was tried.** The gain of steps down now adapts, which halved the intervals over the limit. This symptom got worse with those changes: the intervals within 2% fell from 82 to 77% in winter, and from 21 to 13% in spring. A higher gain up passes the limit as soon as the price falls. See [the figures](../design/relief.md#the-gain-up-and-down).

**Test.** `test_a_relief_gives_its_room_at_once_to_the_few_homes_that_want_it` is expected to fail.
