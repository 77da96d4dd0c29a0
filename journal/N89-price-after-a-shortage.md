# N89: the price that ends a shortage can be far from that of the whole offers

Status: open

**How it showed.** In the simulator, demand stood at 325 kW. A cheap generator gave 100 kW and could add 20 an interval, and a peaker at 10,000 per MWh could add 200.
The first fresh price was 65, though the peaker gave 200 kW. With the whole of their offers, from the same outputs, it is 10,000.

**Cause.** By [N10](N10-shortage-of-ramp.md)'s fix a generator bids only from half a ramp above its output. That least is taken at any price, so the peaker's own price does not count.
The record is right for the bids that were made, and supply meets demand. The next interval has whole bids again.

**Why the fix stays.** Without it the shortage never ends, and there is no price at all.

**Left to try.** Narrowing only in every second interval, and never beyond the reach that was too little, so that steady demand is met by whole bids. A generator with nothing to hold would fall back in between, and falling demand would still meet a narrowed bid.
Or whole bids always, and generators sent to their power at the cap by a shortage's record. That gives true prices, but promise 4 says that a stale device holds.

**Test.** `tests/findings/test_shortage_of_ramp.py`: `price_that_ends_a_shortage`, expected to fail.
