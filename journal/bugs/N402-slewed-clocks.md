# N402: after NTP slewed a clock, right clocks were called wrong for hours

Status: fixed

**How it showed.** An independent tester found it, on real processes. The leader's clock was 15 s behind, and was slewed right at chrony's rate. Every host then sat out, and every interval was stale.
A host that was slewed right stayed out too. The same after a suspension is [N342](N342-left-out-after-a-suspension.md).

**Cause.** A leader keeps the quickest reading of each other node's monotonic clock, and allowed for a drift of a thousandth. But NTP slews that clock too, by up to a twelfth.
Every later message then seemed 15 s old, so its sender's wall clock seemed 15 s ahead.

**Fix.** A message that seems old may be, so the leader alone can't tell. But each `Commit`, and now each `Orders`, says what the receiver's monotonic clock has at least reached.
If it has not, the receiver says so in its next word, and the reading starts again from that. A reading that starts again errs to the past, like any other.

Hosts spoke only once an interval, and a slew can use up the slack in less. So a host is sent an empty `Commit`, which it answers, once the market's time has moved by half of the slack against the monotonic clock of whoever runs its cell.
One whose clock seems wrong is sent one every half period.

**Test.** `tests/protocol/clocks/test_slewed_clocks.py`. The tester's cases were run again: after the slew, all 10 intervals had everyone.

**Cost.** A field each in `Acted`, `Orders` and `CellStates`. While the leader or a concentrator is slewed, its hosts get a message and send one every minute at the default period.

An independent review read the fix, and saw its tests fail without it. It found nothing, but ran no new case.
