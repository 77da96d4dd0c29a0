# N123: an offer just under the cap was not dispatched, and a false excess was recorded

Status: fixed

**How it showed.** An independent tester found it on real processes. A peaker offered 1,000 kW at 17,499, under a cap of 17,500. It was told 0 kW, and the record said to shed 400 kW of load.

**Cause.** The last bracket held both that offer and the grid connection's unlimited step at the cap. All that is in a bracket gets the same fill, which that step made nearly zero. The floor had the same fault.

**Fix.** The price grid has two more prices: the cap itself, and a hair above the floor. So each unlimited step has a bracket of its own. An offer exactly at a limit is still a tie.

**Test.** `tests/protocol/simulated/test_grid.py`, which failed before.

**Cost.** The grid has 1,926 prices in place of 1,924. That is part of the protocol's version 8. Old records verify as before.

An independent attack ran the first case again, and solved 30 real intervals of random bids again, some at the floor and some at the cap. It found nothing. The test fails without the fix.
