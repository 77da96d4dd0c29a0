# N560: after a price spike, homes passed their envelope and main fuse

Status: fixed

**How it showed.** An independent tester found it on real processes, with no fault. After 32 intervals at a price of 15,000 and a return to 100, panels gave 7.3 kW and a battery 5 kW through envelopes of 2 kW, marked fresh. They went on at a price of -500.
A low price cap with a fee did the same, and so did `curtail_below_price` at the floor.

**Cause.** Models place their prices by the outlook's spread, which a spike widens beyond the market's floor and cap. Whatever was given at the floor or drawn at the cap counted as a duty, and a duty passes every limit.

**Fix.** A home clips its bid as if prices had no bounds, so only what a model bids as fixed is a duty. It also moves each segment's prices, so that a device gives nothing at the floor and takes nothing at the cap but what it must. A generator keeps its owner's prices. The tester's homes then kept every limit.

**Test.** `test_n560_*` in `tests/devices/test_fuses_and_envelopes.py`, which failed before.

**Cost.** A custom model can no longer make a duty by bidding beyond the cap: it must use `p_min_kw`. After a spike, several devices may share a step at the floor, and panels still turn down only slowly between their price and the floor.

**Attacked** by an independent tester, who saw its test fail without the fix. In 2,348 random homes without a duty, with spikes, fees, low caps and a floor of zero, no bid passed a fuse or an envelope at any price.
