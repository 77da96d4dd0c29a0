# N89: the price that ends a shortage can be far from that of the whole offers

Status: fixed

**How it showed.** In the simulator, demand stood at 325 kW. A cheap generator gave 100 kW and could add 20 an interval, and a peaker at 10,000 per MWh could add 200.
The first fresh price was 65, though the peaker gave 200 kW. With the whole of their offers, from the same outputs, it is 10,000.

After four shortages, demand that fell back gave the opposite: 9,954 where the whole offers give 63.

**Cause.** By [N10](N10-shortage-of-ramp.md)'s first fix a generator bid only from half a ramp above its output. That least was taken at any price, so its own price did not count.

**Fix.** A generator always bids its whole offer. Only the limits that it holds within are narrowed. They travel with the bid, in `physical_kw`, which already told a device's own limits from its
clipped rows. The host cuts stale setpoints to them, and never fresh ones. The judge holds stale rows against them too.

**Why the two must differ.** A whole offer always includes the present output. So a generator that holds anywhere within its offer never moves, which is N10. And no generator knows the demand at the gate,
so any narrower offer sets a wrong price for some demand.

**Test.** `tests/protocol/simulated/test_shortage_of_ramp.py`: `price_that_ends_a_shortage`, `every_price_when_demand_comes_back` and `met_at_once`, all with the judge.

**Not chosen.** Narrowing the offer in every second interval, which is still wrong when demand falls. Bidding the forced part back as a second device, whose two setpoints would no longer add up to the last output once it is gone.

**Cost.** A generator's limits for holding are no longer always the ends of its offer, and [the promises](../../docs/promises.md) say so. It moves no further in a stale interval than before.
One with a setpoint to hold now moves when the stale record comes, and not at the gate. A bid file can't state such limits, so a gateway cuts its stale setpoint itself, where the judge can't see it.

An independent attack tried limits for holding that are too wide, a home's, or no numbers, and a missing record after two shortages. It found [N91](N91-limits-for-holding.md).
