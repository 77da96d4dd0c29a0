# W9: bids that were read by a wrong clock made a wrong price

Status: fixed

**How it showed.** A host started with its clock some periods ahead, and was set right 2 s later. It saved that moment's bids under a future interval, and used them when it came: a fresh price, 11% wrong.

**Cause.** Saved bids outlasted the clock that they were read by.

**Fix.** They go on disk only if the market has confirmed that clock, and are set aside when it is set. [Clocks](../design/clocks.md#when-a-bid-counts) has the rules and their cost.

**Test.** `tests/protocol/clocks/test_bids_by_a_wrong_clock.py`, and the outside check's lane `boot_clock`.
