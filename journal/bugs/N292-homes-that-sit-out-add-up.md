# N292: homes that lack cover add up over an interval's openings, to more than 0.5%

Status: open

**How it showed.** An independent tester, in the simulator. It was not run on real processes. As in [N213](N213-one-dead-aggregator.md), a farm's 15 homes had no cover, and the first opened pass did without them.
It missed the price. One more home then lost its only neighbour, and sat out the next pass. The record was fresh, and lacked 16 of the 3,016 healthy homes: 0.53%. Without the second fault it lacked 15, which is allowed.

**Cause.** Since [N37](N37-auditor-allows-more-than-promised.md), a home that an opened pass lacks stays out. Each later pass has the whole allowance again, and does not count those.

**Failed attempt.** The leader counted those that had sat out earlier openings against the allowance. The same interval was then stale with `too_little_cover`, after 20 passes.
That leaves out every home to spare one, and lets one home make an interval stale, so it was left out. The price and the setpoints are right for those that take part.

**Test.** `tests/findings/test_n292_homes_that_sit_out_add_up.py`. The case with the second fault is expected to fail.

**Since [N214](N214-no-cover-in-cell-0.md) was fixed,** the authority no longer puts a farm where this test does. The bug now needs other homes that lack cover, such as the last that are up in a cell.

**No fix is possible.** When the second home loses its cover, the leader has two choices, since neither it nor the 15 may be in a total. A fresh record lacks over 0.5%. A stale one lets one home's crash cost the interval.
Promise 5 forbids both. Keeping part of the allowance back for later passes does not help: the first pass, with 15 out, is then refused, and the interval is stale with no second fault at all.
