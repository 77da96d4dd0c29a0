# K47: new homes, and homes that opted out, counted as missing

Status: partly fixed

**Found by.** A reading of the manual against the promise that ordinary work costs no interval.

**How it showed.** A batch of over a third of the fleet made intervals stale until it ran. So did a quarter of the homes opting out of an event.

**Cause.** `min_share` was a share of all enrolled homes.

**Fix.** A new home counts from the first set that has it, and for good. The auditor carries that list in its log, and gives it to the leader.
A share of the last set would have been simpler, but an operator could then shrink the fleet by a quarter in each interval.

A home that opts out now bids what it draws, as a paused one does. Its frozen bid has a mark, so its host does not say that it acted, even after a restart, and it is not paid.
A home of 0.3.0 still sits out. The auditor's `not_acting` no longer counts an event's intervals.

**Cost.** An operator can keep new homes out, and so hold the share's base at an earlier size. The records list them as left out.
A new log can't know who has run, so it counts all that are enrolled at its first set.
On real processes, 16 homes went on clearing beside 24 new ones that never ran, also after a restart of the auditor. A restart of the leader cost one interval there, with a deadline of 6.4 s, and none with one of 24 s.

**Why the rest stays.** All that a new log could learn of who has run comes from the operator. The newest record gives only the homes of one set, which the operator may have cut by a quarter. Counting from that would let it open sets of 56% of the running homes, and not 75%. This was not built. `outage` lets the board make that choice.

**Test.** `tests/protocol/simulated/test_new_homes.py`, and `homes_that_opt_out` in `test_events.py` beside it. On real processes, `tests/services/page/test_events.py`.
